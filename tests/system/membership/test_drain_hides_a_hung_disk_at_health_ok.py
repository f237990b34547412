"""Health is not `ok` while a disk with needed fragments is hung, also if it is draining."""

import pytest

from bench.local_cluster import KIB, MIB
from cluster_control import poll_until, run_local_command, wait_for_stable_health
from inspection import wait_for_disk_state
from known_defect import assert_promise
from volume_io import write_extents


@pytest.mark.parametrize("fault", [("pause",), ("slow", "--delay", "3s")], ids=["pause", "slow"])
def test_health_is_not_ok_while_a_hung_disk_is_draining(start_cluster, fault):
    def is_hung_disk_hidden():
        return cluster.get_health() == "ok" and cluster.get_disks()[1]["is_needed"]

    cluster = start_cluster(machine_count=13)
    write_extents(cluster.create_volume("vm", 128 * MIB), 32)
    wait_for_stable_health(cluster, 2)
    cluster.set_throttle(512 * KIB, 0)
    run_local_command(cluster, "fault", 1, *fault)
    wait_for_disk_state(cluster, 1, "suspect")

    cluster.try_command("disk", "drain", 1)
    assert_promise(not poll_until(is_hung_disk_hidden, 10),
                   f"health is ok although the hung disk is needed: {cluster.get_disks()[1]}")
