"""Neither a drain nor a rebuild within a rack makes a cluster with free space read-only."""

import time

import pytest

from bench.local_cluster import GIB, MIB
from cluster_control import wait_for_stable_health
from inspection import wait_for_disk_state, wait_for_problem
from volume_io import write_extents


def start_filled_cluster(start_cluster, machine_count, *settings, extent_count=263):
    cluster = start_cluster(machine_count=machine_count, disk_size_bytes=128 * MIB, settings=settings)
    write_extents(cluster.create_volume("filler", 2 * GIB), extent_count)
    wait_for_stable_health(cluster, 2)
    return cluster


def test_drain_that_does_not_fit_beside_a_rebuild_is_refused(start_cluster):
    cluster = start_filled_cluster(start_cluster, 15)
    cluster.set_throttle(MIB, 0)
    cluster.inject_fault(4, "fail")
    wait_for_disk_state(cluster, 4, "failed")
    cluster.wait_for_health("degraded")
    assert "bytes are usable" in cluster.try_command("disk", "drain", 3).stderr


@pytest.mark.parametrize("extent_count", [222, 263])  # The first would leave clients no space in that rack.
def test_drain_that_does_not_fit_in_its_rack_is_refused(start_cluster, extent_count):
    cluster = start_filled_cluster(start_cluster, 18, "local.racks=6", extent_count=extent_count)
    assert "within the rack limit" in cluster.try_command("disk", "drain", 3).stderr


def test_writes_work_after_a_rebuild_that_does_not_fit_in_its_rack(start_cluster):
    cluster = start_filled_cluster(start_cluster, 18, "local.racks=6")
    cluster.inject_fault(3, "fail")
    wait_for_problem(cluster, "it holds no data")
    time.sleep(12)  # The rebalance for the rack limit has tried to move the ranges back.
    write_extents(cluster.create_volume("vm", GIB), 4)
