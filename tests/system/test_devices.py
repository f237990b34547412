"""Devices have unreadable sectors, lose their paths, grow and run out of space, and nodes change their names."""

import errno
import os
import shutil
import subprocess
from pathlib import Path

import nbd
import pytest

from bench.fault_injection import kill_and_restart, pause_processes
from bench.local_cluster import KIB, MIB, wait_until
from disk_decryption import read_decrypted_disk
from inspection import find_disk, find_log_events, wait_for_disk_state, wait_for_problem
from support import assert_fully_redundant, assert_refused, connect_nbd, run_in_background, run_tool


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(disk_size_bytes=64 * MIB)


def write_random_data(cluster, size_bytes=8 * MIB):
    handle = connect_nbd(cluster.create_volume("volume", 256 * MIB))
    data = os.urandom(size_bytes)
    handle.pwrite(data, 0)
    return handle, data


def assert_no_disk_has_failed(cluster):
    assert find_log_events(cluster, "controller", "disk_failed") == []


def test_unreadable_sectors_on_five_disks_are_repaired_and_fail_no_disk(cluster):
    handle, data = write_random_data(cluster, 20 * MIB)
    assert_fully_redundant(cluster)
    images = {disk["path"]: read_decrypted_disk(disk["path"]) for disk in cluster.get_disks().values()}
    for chunk_offset in range(0, len(data), 4 * MIB):
        prefixes = [data[offset:offset + 64] for offset in range(chunk_offset, chunk_offset + 4 * MIB, 512 * KIB)]
        path, prefix = next((path, prefix) for path in images for prefix in prefixes if prefix in images[path])
        offset = images.pop(path).find(prefix)
        cluster.run_command("local", "fault", cluster.directory, path, "unreadable", "--offset", offset)
    cluster.try_command("verify")
    assert handle.pread(len(data), 0) == data
    wait_until(lambda: sum(disk["repair_written_bytes"] > 0 for disk in cluster.get_disks().values()) == 5,
               "five fragments are rebuilt", 30)
    assert sum(disk["checksum_error_count"] > 0 for disk in cluster.get_disks().values()) == 5
    assert_fully_redundant(cluster)
    assert_no_disk_has_failed(cluster)


def test_disk_copy_from_just_before_large_writes_catches_up(cluster):
    handle, data = write_random_data(cluster, 16 * MIB)
    path = find_disk(cluster, "node3")["path"]
    with pause_processes(cluster, ["node3"]):
        shutil.copy(path, path + ".old")
    handle.pwrite(data, len(data))
    with kill_and_restart(cluster, ["node3"]):
        os.rename(path + ".old", path)
    wait_until(lambda: len(find_log_events(cluster, "controller", "node_registered machine=node3")) == 2,
               "the node registers again")
    assert_fully_redundant(cluster)


def test_open_disk_outlives_its_path_and_a_late_device_is_awaited(cluster):
    handle, data = write_random_data(cluster)
    disk = cluster.query_object("local", "add-disk", cluster.directory, "node3")
    moved_path = cluster.directory / "moved"
    os.rename(disk["path"], moved_path)
    os.truncate(moved_path, 96 * MIB)
    wait_until(lambda: cluster.get_disks()[disk["id"]]["capacity_bytes"] == disk["capacity_bytes"] + 32 * MIB,
               "the node has seen the growth of the renamed file", 10)
    cluster.restart_processes(["node3"])
    wait_for_problem(cluster, "node3 cannot use")
    os.rename(moved_path, disk["path"])
    wait_for_disk_state(cluster, disk["id"], "up")
    assert_fully_redundant(cluster)
    assert handle.pread(len(data), 0) == data
    assert_no_disk_has_failed(cluster)


def test_refused_device_can_be_erased_and_added_without_a_restart(cluster):
    path = cluster.directory / "foreign"
    path.write_bytes(b"a file system")
    os.truncate(path, 64 * MIB)
    assert_refused(cluster, "write zeros to its first and last 128 KiB\n", "disk", "add", "node3", path)
    with path.open("r+b") as file:
        file.write(bytes(128 * KIB))
    assert cluster.query_object("disk", "add", "node3", path)["state"] == "up"


def test_node_that_restarts_at_once_with_a_new_name_keeps_its_machine_and_disk(cluster):
    write_random_data(cluster)
    disk = find_disk(cluster, "node3")
    arguments = Path(f"/proc/{cluster.get_pids()['node3']}/cmdline").read_text().split("\0")[1:-1]
    arguments[arguments.index("--name") + 1] = "renamed"
    cluster.kill_processes(["node3"])
    with run_in_background(cluster.binary, *arguments):
        wait_until(lambda: cluster.get_disks()[disk["id"]]["machine"] == "renamed", "the disk registers", 20)
        assert cluster.get_disks()[disk["id"]]["machine_id"] == disk["machine_id"]
        cluster.wait_for_health("ok")
        cluster.run_command("verify")
    assert_no_disk_has_failed(cluster)


def test_sparse_disks_on_a_full_file_system_count_as_full(cluster):
    mount_point = cluster.directory / "small"
    mount_point.mkdir()
    with run_in_background("unshare", "--user", "--map-root-user", "--mount", "sh", "-c",
                           'mount -t tmpfs -o size=96M tmpfs "$0" && echo mounted && exec cat', mount_point,
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout.readline() == b"mounted\n"
        file_system = Path(f"/proc/{holder.pid}/root{mount_point}")
        disks = cluster.get_disks()
        with kill_and_restart(cluster, list(cluster.get_pids("node"))):
            for disk_id, disk in disks.items():
                run_tool("cp", "--sparse=always", disk["path"], file_system / str(disk_id))
                os.unlink(disk["path"])
                os.symlink(file_system / str(disk_id), disk["path"])
        handle, data = write_random_data(cluster)
        with pytest.raises(OSError, match="No space left"):
            (file_system / "filler").write_bytes(bytes(96 * MIB))
        with pytest.raises(nbd.Error) as refusal:
            handle.pwrite(data, len(data))
        assert refusal.value.errnum == errno.ENOSPC
        assert_no_disk_has_failed(cluster)
        assert handle.pread(len(data), 0) == data
        wait_for_problem(cluster, "file system")

        (file_system / "filler").unlink()
        cluster.wait_for_health("ok")
        handle.pwrite(data, len(data))
        assert_fully_redundant(cluster)
