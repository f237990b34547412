"""A machine keeps its added device when its only `--disk` moves to a new machine that starts first."""

import os
import signal
from pathlib import Path

from bench.local_cluster import MIB, reserve_ports
from cluster_control import poll_until, run_local_command, wait_for_stable_health
from disk_damage import get_disk_path, list_machine_disks
from known_defect import assert_promise
from test_new_machine_with_moved_disk_evicts_the_old_machine import run_node


def test_machine_opens_its_added_device_after_its_other_disk_has_moved(cluster):
    def is_added_disk_up():
        disk = cluster.get_disks()[added_disk["id"]]
        return (disk["machine"], disk["state"]) == ("node0", "up")

    run_local_command(cluster, "add-disk", "node0")
    wait_for_stable_health(cluster)
    address, added_disk = cluster.api.get("/v1/machines/node0")["address"], list_machine_disks(cluster, ["node0"])[1]
    cluster.end_processes(["node0"], signal.SIGTERM)
    first_path = get_disk_path(cluster, "node0")
    moved_path = first_path.rename(cluster.directory / "moved")
    first_path.touch()
    os.truncate(first_path, 256 * MIB)
    hidden_path = Path(added_disk["path"]).rename(cluster.directory / "hidden")  # Another machine cannot open it.

    with reserve_ports(1) as port, run_node(cluster, "new", f"127.0.0.1:{port}", moved_path) as new_node:
        poll_until(lambda: list_machine_disks(cluster, ["new"]), 15)
        new_node.send_signal(signal.SIGSTOP)
        hidden_path.rename(added_disk["path"])
        with run_node(cluster, "node0", address, first_path):
            assert_promise(poll_until(is_added_disk_up, 15), "node0 does not open its added device")
