"""Disks return as copies from just before a write, and the write's gateway dies."""

import contextlib
import subprocess
import time
from pathlib import Path

import pytest

from bench.fault_injection import kill_and_restart, pause_processes
from bench.local_cluster import BLOCK_BYTES, MIB
from inspection import find_disk
from support import connect_nbd

OLD_BLOCK = b"a" * BLOCK_BYTES
NEW_BLOCK = b"b" * BLOCK_BYTES
# Lets the last 2 slices of an acknowledged write reach their disks.
STRAGGLER_SECONDS = 1


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(disk_size_bytes=64 * MIB)


def create_written_volume(cluster):
    handle = connect_nbd(cluster.create_volume("volume", 8 * MIB))
    handle.pwrite(OLD_BLOCK, 0)
    return handle


def copy_disks(cluster, machines):
    paths = [Path(find_disk(cluster, machine)["path"]) for machine in machines]
    with pause_processes(cluster, machines):
        for path in paths:
            subprocess.run(["cp", "--sparse=always", path, path.with_suffix(".old")], check=True)
    return paths


def restore_disks(paths):
    for path in paths:
        path.with_suffix(".old").replace(path)


@pytest.mark.parametrize("has_controllers, write_count", [(True, 1), (False, 50)])
def test_four_old_disks_do_not_discard_acknowledged_writes(cluster, has_controllers, write_count):
    handle = create_written_volume(cluster)
    machines = ["node0", "node1", "node2", "node3"]
    paths = copy_disks(cluster, machines)
    controllers = list(cluster.get_pids("controller"))
    with contextlib.nullcontext() if has_controllers else kill_and_restart(cluster, controllers):
        for index in range(write_count):
            handle.pwrite(NEW_BLOCK, index * BLOCK_BYTES)
        time.sleep(STRAGGLER_SECONDS)
        cluster.kill_processes(["gateway0", *machines])
        restore_disks(paths)
    cluster.start_processes(["gateway0", *machines])
    assert connect_nbd(cluster.get_uri("volume")).pread(write_count * BLOCK_BYTES, 0) == NEW_BLOCK * write_count
    cluster.wait_for_health("ok")


def test_one_old_disk_and_two_paused_nodes_do_not_discard_a_write_with_ten_slices(cluster):
    handle = create_written_volume(cluster)
    paths = copy_disks(cluster, ["node2"])
    cluster.kill_processes(["node0", "node1"])
    handle.pwrite(NEW_BLOCK, 0)
    cluster.kill_processes(["gateway0", "node2"])
    restore_disks(paths)
    cluster.start_processes(["node0", "node1", "node2"])
    with pause_processes(cluster, ["node3", "node4"]):
        cluster.start_processes(["gateway0"])
        time.sleep(8)
    assert connect_nbd(cluster.get_uri("volume")).pread(BLOCK_BYTES, 0) == NEW_BLOCK
    cluster.wait_for_health("ok")
