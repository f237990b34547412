"""The loss of a rack stops no write, also if its rebuild cannot fit. Status warns of that beforehand."""

import os
import random

import pytest

from bench.local_cluster import BLOCK_BYTES, KIB, MIB, wait_until
from inspection import wait_for_problem
from known_defect import assert_promise
from support import connect_nbd
from volume_io import try_request

NOTICE = "free space does not cover the rebuild of rack"
OVERWRITE_BYTES = 128 * KIB


def test_overwrites_succeed_after_the_loss_of_a_rack_that_cannot_be_rebuilt(start_cluster):
    cluster = start_cluster(machine_count=14, disk_size_bytes=192 * MIB,
                            settings=("local.racks=7", "controller.machine_grace_period=10s"))
    assert NOTICE not in cluster.run_command("status")
    mib_count = int(cluster.get_status()["capacity_bytes"] * 0.86 / 1.5) // MIB
    handle = connect_nbd(cluster.create_volume("vm", mib_count * MIB))
    data = os.urandom(MIB)
    for index in range(mib_count):
        handle.pwrite(data, index * MIB)
    wait_for_problem(cluster, NOTICE)

    cluster.kill_processes(["node0", "node7"])
    wait_for_problem(cluster, "repair is short of space")
    generator = random.Random(1)

    def overwrite_block():
        offset = generator.randrange(mib_count) * MIB
        assert_promise(try_request(handle.pwrite, data[:BLOCK_BYTES], offset), "an overwrite failed")

    def has_repair_filled_the_disks():
        overwrite_block()
        repair, status = cluster.api.get("/v1/repair"), cluster.get_status()
        is_idle = repair["running_ranges"] + repair["queued_ranges"] == 0
        return is_idle and status["used_bytes"] > 0.9 * status["capacity_bytes"]

    wait_until(has_repair_filled_the_disks, "repair has taken the space that it may")
    for _ in range(500):
        overwrite_block()
    assert_promise(not cluster.get_status()["is_full"], "the cluster is full")
    assert all(handle.pread(MIB, index * MIB) == data for index in range(mib_count))


@pytest.mark.long
def test_sustained_overwrites_succeed_after_the_loss_of_a_rack_that_cannot_be_rebuilt(start_cluster):
    cluster = start_cluster(machine_count=14, disk_size_bytes=192 * MIB,
                            settings=("local.racks=7", "controller.machine_grace_period=10s"))
    mib_count = int(cluster.get_status()["capacity_bytes"] * 0.8 / 1.5) // MIB
    handle = connect_nbd(cluster.create_volume("vm", mib_count * MIB))
    data, generator = os.urandom(MIB), random.Random(1)
    for index in range(mib_count):
        handle.pwrite(data, index * MIB)

    cluster.kill_processes(["node0", "node7"])
    wait_for_problem(cluster, "repair is short of space")
    for index in range(3000):
        offset = generator.randrange(mib_count * MIB // OVERWRITE_BYTES) * OVERWRITE_BYTES
        assert_promise(try_request(handle.pwrite, data[:OVERWRITE_BYTES], offset), f"overwrite {index} failed")
