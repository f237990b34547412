"""A deleted volume can be restored whole, and the trash gives its space to writes."""

import os
import re
import shutil

import nbd
import pytest

from bench.fault_injection import kill_and_restart
from bench.local_cluster import MIB, wait_until
from cluster_control import poll_until
from inspection import find_log_events, wait_for_free_disks
from support import assert_fully_redundant, assert_refused, connect_nbd, wait_for_command, write_until_full
from volume_content import open_volume, read_volume


def create_written_volume(cluster, name, data, size_bytes):
    cluster.create_volume(name, size_bytes)
    with open_volume(cluster, name) as handle:
        for offset in range(0, size_bytes, len(data)):
            handle.pwrite(data, offset)


def list_trash_names(cluster):
    return [entry["name"] for entry in cluster.query_list("trash", "list")]


def test_volume_returns_with_its_snapshot_after_name_reuse_a_rebuild_and_a_recovery(start_cluster):
    cluster = start_cluster(machine_count=14, gateway_count=2)
    old_data, new_block, successor_data = os.urandom(4 * MIB), os.urandom(4096), os.urandom(MIB)
    create_written_volume(cluster, "vm", old_data, 4 * MIB)
    cluster.run_command("snapshot", "create", "vm", "nightly")
    old_uri = cluster.get_uri("vm")
    old_client = connect_nbd(old_uri)
    old_client.pwrite(new_block, 0)
    assert cluster.query_object("volume", "delete", "vm", "--force") == {"deleted": "vm", "trash_entry": "vm~1"}
    with pytest.raises(nbd.Error):
        old_client.pwrite(bytes(4096), 0)
    create_written_volume(cluster, "vm", successor_data, MIB)
    assert "23h59m" in cluster.run_command("trash", "list")

    with kill_and_restart(cluster, list(cluster.get_pids())):
        for name in ("etcd0", "etcd1", "etcd2"):
            shutil.rmtree(cluster.directory / name)
    cluster.run_command("recover")
    for disk_id in list(cluster.get_disks())[:2]:
        cluster.inject_fault(disk_id, "fail")
    wait_until(lambda: cluster.get_status()["disk_counts"]["failed"] == 2, "both disks have failed")
    assert_fully_redundant(cluster)
    assert cluster.query_object("verify")["deleted_volumes"] == 1
    status = cluster.get_status()
    assert (status["volume_count"], status["trash_volume_count"]) == (1, 1)
    assert 6 * MIB <= status["trash_bytes"] < 7 * MIB

    assert_refused(cluster, "give another name with --as", "trash", "restore", "vm")
    assert cluster.query_object("trash", "restore", "vm", "--as", "restored")["snapshot_count"] == 1
    with pytest.raises(nbd.Error):
        connect_nbd(old_uri)
    assert read_volume(cluster, "restored") == new_block + old_data[4096:]
    snapshot_uri = cluster.run_command("snapshot", "uri", "restored", "nightly").strip()
    assert connect_nbd(snapshot_uri).pread(4 * MIB, 0) == old_data
    assert read_volume(cluster, "vm") == successor_data
    assert list_trash_names(cluster) == []


def test_writes_take_the_space_of_the_oldest_entry_and_a_purge_frees_the_rest(start_cluster):
    cluster = start_cluster(disk_size_bytes=64 * MIB)
    data = os.urandom(MIB)
    for name, size_bytes in (("oldest", 200 * MIB), ("newer", 60 * MIB), ("newest", MIB)):
        create_written_volume(cluster, name, data, size_bytes)
        wait_until(lambda: cluster.query_object("volume", "show", name)["stored_bytes"] >= size_bytes,
                   "its usage is known")
        cluster.run_command("volume", "delete", name)
    create_written_volume(cluster, "writer", data, 260 * MIB)
    assert list_trash_names(cluster) == ["newer", "newest"]
    [line] = find_log_events(cluster, "controller", "trash_purged")
    assert "entry=oldest~1" in line and "cause=cluster_full" in line

    assert_refused(cluster, "either NAME or --all", "trash", "purge")
    assert_refused(cluster, "not in the trash", "trash", "restore", "oldest")
    cluster.run_command("trash", "purge", "newest")
    cluster.run_command("volume", "delete", "writer")
    assert cluster.query_object("trash", "purge", "--all") == {"purged_count": 2}
    wait_for_free_disks(cluster)


@pytest.mark.long
@pytest.mark.parametrize("write_bytes", [MIB, 0], ids=["write", "probe_of_a_paused_guest"])
def test_deletion_on_a_full_cluster_restores_health_and_the_next_write_purges(start_cluster, write_bytes):
    cluster = start_cluster(disk_size_bytes=32 * MIB)
    handle = connect_nbd(cluster.create_volume("vm", MIB))
    handle.set_strict_mode(0)
    filler_uri, filled_bytes = cluster.create_volume("filler", 512 * MIB), 0

    def fill_cluster():
        """GC may free space after an ENOSPC. The next call then fills that space."""
        nonlocal filled_bytes
        filled_bytes = write_until_full([filler_uri], os.urandom(MIB), filled_bytes)
        return poll_until(lambda: cluster.get_health() == "read_only", 10)

    wait_until(fill_cluster, "health is read_only")
    cluster.run_command("volume", "delete", "filler", "--force")
    cluster.wait_for_health("ok")
    status = cluster.get_status()
    assert (status["is_writable"], status["is_full"], status["trash_volume_count"]) == (True, False, 1)
    assert any("strew trash purge" in problem for problem in status["problems"])
    wait_for_command(handle, handle.aio_pwrite(nbd.Buffer(write_bytes), 0))
    assert list_trash_names(cluster) == []


def test_df_counts_each_block_once_by_its_use(cluster):
    data = os.urandom(4 * MIB)
    for name, size_bytes in (("image", 16 * MIB), ("deleted", 8 * MIB), ("purged", 12 * MIB)):
        create_written_volume(cluster, name, data, size_bytes)
        cluster.run_command("volume", "clone", name, f"{name}-clone")
    with open_volume(cluster, "image") as handle:
        handle.pwrite(data, 0)
    cluster.run_command("volume", "delete", "deleted")
    cluster.run_command("volume", "delete", "purged", "--permanent")
    expected = {"live_bytes": 16 * MIB, "snapshot_bytes": 4 * MIB, "garbage_bytes": 0, "trash_bytes": 8 * MIB,
                "retained_for_clones_bytes": 12 * MIB, "provisioned_bytes": 52 * MIB, "outdated_volume_count": 0}
    wait_until(lambda: cluster.query_object("df").items() >= expected.items(), f"df shows {expected}")
    wait_until(lambda: 40 * MIB <= cluster.query_object("df")["used_bytes"] < 48 * MIB, "the disks report their usage")
    space = cluster.query_object("df")
    assert 0.6 < space["usable_bytes"] / space["raw_capacity_bytes"] < 2 / 3
    assert re.search(r"^  live +16.0 MiB +0.8%$", cluster.run_command("df"), re.MULTILINE)


@pytest.mark.parametrize("retention", ["0", "2s"])
def test_entry_expires_and_frees_its_space(start_cluster, retention):
    cluster = start_cluster(settings=[f"controller.trash_retention={retention}"])
    create_written_volume(cluster, "vm", os.urandom(MIB), 32 * MIB)
    wait_until(lambda: max(disk["used_bytes"] for disk in cluster.get_disks().values()) >= MIB,
               "a heartbeat has reported the volume's chunks")
    assert ("trash_entry" in cluster.query_object("volume", "delete", "vm")) == (retention != "0")
    wait_for_free_disks(cluster)
    assert list_trash_names(cluster) == []
