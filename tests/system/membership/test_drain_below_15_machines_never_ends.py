"""A cluster of 17 machines can retire 3 of them, although it then has fewer machines than holders."""

import pytest

from bench.local_cluster import MIB
from cluster_control import poll_until, run_until_success
from disk_damage import list_machine_disks
from known_defect import assert_promise


@pytest.mark.parametrize("drain_count", [2, 3], ids=["control", "three"])
def test_accepted_drains_end(start_cluster, drain_count):
    def list_states():
        return [disk["state"] for disk in list_machine_disks(cluster, machines)]

    cluster = start_cluster(machine_count=17, disk_size_bytes=128 * MIB)
    cluster.wait_for_health("ok")
    machines = [f"node{index}" for index in range(drain_count)]
    for machine in machines:
        cluster.run_command("machine", "drain", machine)
    is_drained = poll_until(lambda: list_states() == ["drained"] * drain_count, 40)
    assert_promise(is_drained, f"the disks' states are {list_states()}")


def test_one_drain_ends_while_two_machines_have_failed(start_cluster):
    cluster = start_cluster(machine_count=17, disk_size_bytes=128 * MIB)
    cluster.wait_for_health("ok")
    cluster.kill_processes(["node1", "node2"])
    for machine in ("node1", "node2"):
        run_until_success(cluster, "machine", "fail", machine)
    cluster.wait_for_health("ok")
    cluster.run_command("machine", "drain", "node0")
    assert_promise(poll_until(lambda: list_machine_disks(cluster, ["node0"])[0]["state"] == "drained", 40),
                   "the disk of node0 is still draining")
