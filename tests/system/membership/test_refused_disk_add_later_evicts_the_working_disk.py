"""A copy of another machine's disk that `disk add` has refused does not replace that disk when its node restarts."""

import signal
import time

from bench.local_cluster import MIB
from cluster_control import poll_until, wait_for_stable_health
from disk_damage import copy_disk
from inspection import find_disk
from known_defect import assert_promise
from volume_io import write_extents


def test_refused_copy_of_a_disk_does_not_replace_it_after_a_restart(start_cluster):
    def is_disk_back():
        current = cluster.get_disks()[disk["id"]]
        return (current["path"], current["state"]) == (disk["path"], "up")

    cluster = start_cluster(machine_count=13)
    uri = cluster.create_volume("db", 32 * MIB)
    cluster.wait_for_health("ok")
    disk, copy_path = find_disk(cluster, "node0"), cluster.directory / "copy"
    copy_disk(disk["path"], copy_path)
    assert cluster.try_command("disk", "add", "node1", copy_path).returncode == 1
    write_extents(uri, 8)
    wait_for_stable_health(cluster, 3)

    cluster.run_command("machine", "maintain", "node0", "--force")
    cluster.end_processes(["node0"], signal.SIGTERM)
    time.sleep(8)  # node1 offers the copy again.
    cluster.start_processes(["node0"])
    assert_promise(poll_until(is_disk_back, 20), f"the disk is now {cluster.get_disks()[disk['id']]}")
