"""Snapshot exports, their dirty bitmaps, and the commands of docs/backup.md."""

import os
import random
import re
import shutil

import nbd
import pytest

from bench.local_cluster import BLOCK_BYTES, MIB
from manual import read_shell_block, run_shell_block
from support import assert_refused, connect_nbd, run_tool
from volume_content import hash_volume, open_volume, read_volume


def get_snapshot_uri(cluster, snapshot_name, *options):
    return cluster.run_command("snapshot", "uri", "vm1", snapshot_name, *options).strip()


def list_dirty_blocks(uri, older_name, flags=0):
    context = f"qemu:dirty-bitmap:{older_name}"
    handle = nbd.NBD()
    handle.set_uri_allow_local_file(True)
    handle.add_meta_context("base:allocation")
    handle.add_meta_context(context)
    handle.connect_uri(uri)
    blocks, offset = set(), 0
    while offset < handle.get_size():
        replies = {}
        handle.block_status(handle.get_size() - offset, offset,
                            lambda name, _offset, entries, _error: replies.update({name: entries}), flags)
        assert replies.keys() == {"base:allocation", context}
        for size_bytes, state in zip(replies[context][::2], replies[context][1::2]):
            if state == 1:
                blocks.update(range(offset // BLOCK_BYTES, (offset + size_bytes) // BLOCK_BYTES))
            offset += size_bytes
    handle.shutdown()
    return blocks


def run_backup_step(cluster, heading, working_directory, replaced_tools=None):
    return run_shell_block(cluster, read_shell_block("backup.md", heading), working_directory, replaced_tools)


def assert_step_succeeds(cluster, heading, working_directory):
    result = run_backup_step(cluster, heading, working_directory)
    assert result.returncode == 0, result.stderr


def list_snapshot_names(cluster):
    return [snapshot["name"] for snapshot in cluster.query_list("snapshot", "list", "vm1")]


def test_manual_backs_up_only_the_change_and_restores_into_another_cluster(start_cluster, data_directory):
    source, target = start_cluster(), start_cluster()
    source.create_volume("vm1", 5120 * MIB)
    with open_volume(source, "vm1") as handle:
        for offset in range(0, 64 * MIB, 4 * MIB):
            handle.pwrite(os.urandom(4 * MIB), offset)
        assert_step_succeeds(source, "The first backup", data_directory)
        handle.pwrite(os.urandom(MIB), 4999 * MIB)
        handle.pwrite(b"unaligned", 12345)
        handle.trim(40 * MIB, 8 * MIB)
        source.run_command("volume", "resize", "vm1", "--size", "6G")
        assert_step_succeeds(source, "Each night", data_directory)
    assert (data_directory / "monday.qcow2").stat().st_size > 64 * MIB
    assert (data_directory / "tuesday.qcow2").stat().st_size < 2 * MIB
    assert_step_succeeds(target, "Restoring", data_directory)
    assert target.query_object("volume", "show", "vm1")["size_bytes"] == 6144 * MIB
    run_tool("qemu-img", "compare", "-f", "raw", "-F", "raw", source.get_uri("vm1"), target.get_uri("vm1"))


def test_manual_overwrites_no_volume_and_no_backup(cluster, data_directory):
    cluster.create_volume("vm1", 2 * MIB)
    with open_volume(cluster, "vm1") as handle:
        handle.pwrite(b"A" * MIB, 0)
        assert_step_succeeds(cluster, "The first backup", data_directory)
        assert_step_succeeds(cluster, "Each night", data_directory)
        handle.pwrite(b"B" * 2 * MIB, 0)
    assert run_backup_step(cluster, "Restoring", data_directory).returncode != 0
    assert read_volume(cluster, "vm1") == b"B" * 2 * MIB

    # A week later the snapshot names are free again, but the files are still needed.
    backups = {path: path.read_bytes() for path in data_directory.glob("*.qcow2")}
    cluster.run_command("snapshot", "delete", "vm1", "tuesday")
    assert run_backup_step(cluster, "The first backup", data_directory).returncode != 0
    cluster.run_command("snapshot", "create", "vm1", "monday")
    assert run_backup_step(cluster, "Each night", data_directory).returncode != 0
    assert len(backups) == 2 and backups == {path: path.read_bytes() for path in backups}


def test_truncated_backup_is_neither_continued_nor_restored(cluster, data_directory):
    cluster.create_volume("vm1", 2 * MIB)
    with open_volume(cluster, "vm1") as handle:
        handle.pwrite(b"A" * 2 * MIB, 0)
    assert_step_succeeds(cluster, "The first backup", data_directory)
    base_path = data_directory / "monday.qcow2"
    base = base_path.read_bytes()
    base_path.write_bytes(base[:MIB])
    assert run_backup_step(cluster, "Each night", data_directory).returncode != 0
    assert list_snapshot_names(cluster) == ["monday"]

    base_path.write_bytes(base)
    assert_step_succeeds(cluster, "Each night", data_directory)
    base_path.write_bytes(base[:MIB])
    cluster.run_command("volume", "rename", "vm1", "original")
    assert "monday.qcow2 is truncated" in run_backup_step(cluster, "Restoring", data_directory).stderr


def test_failed_nightly_copy_keeps_the_previous_snapshot_and_can_be_repeated(cluster, data_directory):
    cluster.create_volume("vm1", 2 * MIB)
    assert_step_succeeds(cluster, "The first backup", data_directory)
    with open_volume(cluster, "vm1") as handle:
        handle.pwrite(b"A" * MIB, 0)
    # The real qemu-io gets a read beyond the end, which fails, and then the reads of the block.
    failing_copy = f'(echo "read -q 4M 4k"; cat) | {shutil.which("qemu-io")} "$@"'
    # A file system may report a failed write only to the next sync.
    failing_sync = f'strace -f -o /dev/null -e inject=fdatasync:error=ENOSPC {shutil.which("qemu-io")} "$@"'
    for tools in ({"qemu-io": failing_copy}, {"qemu-io": failing_sync}, {"nbdinfo": "exit 1"}):
        assert run_backup_step(cluster, "Each night", data_directory, tools).returncode != 0
        assert list_snapshot_names(cluster) == ["monday", "tuesday"]
        assert not (data_directory / "tuesday.qcow2").exists()
        cluster.run_command("snapshot", "delete", "vm1", "tuesday")
    assert_step_succeeds(cluster, "Each night", data_directory)
    run_tool("qemu-img", "compare", "-F", "raw", data_directory / "tuesday.qcow2", cluster.get_uri("vm1"))


def test_bitmap_has_exactly_the_changed_blocks_across_a_crash_and_a_rollback(start_cluster):
    cluster = start_cluster(gateway_count=2, settings=("gateway.threads=2",))
    cluster.create_volume("vm1", 32 * MIB)
    generator = random.Random(1)
    changes = {}
    for name in ("first", "second", "third"):
        changes[name] = set(generator.sample(range(32 * MIB // BLOCK_BYTES), 300))
        with open_volume(cluster, "vm1", "gateway0") as handle:
            for block in changes[name]:
                handle.pwrite(generator.randbytes(BLOCK_BYTES), block * BLOCK_BYTES)
        cluster.run_command("snapshot", "create", "vm1", name)
        if name == "second":
            cluster.restart_processes(["gateway0"])
            cluster.run_command("snapshot", "rollback", "vm1", "first", "--force")
    uri = get_snapshot_uri(cluster, "third", "--gateway", "gateway1")
    assert list_dirty_blocks(uri, "first") == changes["third"]
    assert list_dirty_blocks(uri, "second", nbd.CMD_FLAG_REQ_ONE) == changes["second"] | changes["third"]
    assert re.findall(r"dirty-bitmap:(\w+)", run_tool("nbdinfo", get_snapshot_uri(cluster, "second"))) == ["first"]


def test_export_is_read_only_and_needs_the_credentials_of_its_volume(start_cluster):
    cluster = start_cluster(settings=("local.nbd_transport=tls",))
    other_uri = cluster.create_volume("other", MIB)
    cluster.create_volume("vm1", MIB)
    cluster.run_command("snapshot", "create", "vm1", "empty")
    with open_volume(cluster, "vm1") as handle:
        handle.pwrite(b"data", BLOCK_BYTES)
    cluster.run_command("snapshot", "create", "vm1", "daily")
    expected_hash = hash_volume(cluster, "vm1")
    uri = get_snapshot_uri(cluster, "daily", "--credentials", cluster.write_credentials("vm1"))
    assert list_dirty_blocks(uri, "empty") == {1}
    handle = connect_nbd(uri)
    assert handle.is_read_only() and handle.pread(MIB, 0) == read_volume(cluster, "vm1")
    handle.set_strict_mode(0)
    for send_request, argument in ((handle.pwrite, b"x"), (handle.trim, MIB), (handle.zero, MIB)):
        with pytest.raises(nbd.Error, match="EPERM"):
            send_request(argument, 0)
    assert hash_volume(cluster, "vm1") == expected_hash
    with pytest.raises(nbd.Error, match="policy"):
        connect_nbd(re.sub(r"/other~[^?]*", "/vm1@daily", other_uri))

    cluster.run_command("snapshot", "delete", "vm1", "daily")
    assert_refused(cluster, "has no snapshot", "snapshot", "uri", "vm1", "daily")
    cluster.run_command("snapshot", "create", "vm1", "daily")
    with pytest.raises(nbd.Error, match="no export named"):
        connect_nbd(uri)
