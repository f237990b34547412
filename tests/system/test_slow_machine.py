"""Status names a slow machine or disk with the cause, and a rebuild does not wait for it."""

import pytest

from bench.fault_injection import degrade_node, inject_disk_fault
from bench.load_generator import MIXED_LOAD
from bench.local_cluster import MIB, wait_until
from bench.rebuild_measurement import read_settled_disks
from bench.slow_machine import time_rebuild
from inspection import wait_for_problem
from support import assert_fully_redundant, create_filled_load


def find_disk(cluster, machine):
    return next(disk for disk in cluster.get_disks().values() if disk["machine"] == machine)


@pytest.mark.parametrize("option, value, expected_cause", [
    ("--link-bandwidth", "200K", "network link"),
    ("--max-packet-size", 1500, "MTU"),
    pytest.param("--loss-percent", 50, "network link", marks=pytest.mark.long),
    pytest.param("--processor-percent", 2, "processor", marks=pytest.mark.long),
])
def test_rebuild_leaves_out_a_slow_machine(start_cluster, option, value, expected_cause):
    cluster = start_cluster(machine_count=16)
    load = create_filled_load(cluster, 1, 64 * MIB)
    with degrade_node(cluster, "node5", option, value):
        wait_for_problem(cluster, f"machine node5 is slow.*{expected_cause}")
        time_rebuild(cluster, find_disk(cluster, "node0"), timeout_seconds=120)
    read_settled_disks(cluster)
    slow_disk = find_disk(cluster, "node5")
    assert slow_disk["repair_read_bytes"] == slow_disk["repair_written_bytes"] == 0
    wait_until(lambda: not find_disk(cluster, "node5")["is_slow"], "node5 is used again")
    assert_fully_redundant(cluster)
    load.verify_volumes()


def test_moderately_slow_disk_is_named_and_stays_up(start_cluster):
    cluster = start_cluster()
    load = create_filled_load(cluster, 1, 32 * MIB)
    disk = find_disk(cluster, "node5")
    with load.start("--rate", 300, *MIXED_LOAD) as run:
        with inject_disk_fault(cluster, disk["path"], "slow", "--delay", "100ms"):
            wait_for_problem(cluster, rf"disk {disk['id']} \(.*\) is slow and is avoided.*check the device")
            assert find_disk(cluster, "node5")["state"] == "up"
        wait_until(lambda: not find_disk(cluster, "node5")["is_slow"], "the disk is used again")
        run.stop()
    assert_fully_redundant(cluster)
