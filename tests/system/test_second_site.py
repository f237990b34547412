"""`snapshot send` and `receive`, `volume import` and `export`, and the commands of docs/second-site.md."""

import contextlib
import dataclasses
import itertools
import json
import os
import random
import shlex
import shutil
import signal
import struct
import subprocess
import time

import pytest

from bench.local_cluster import (BINARY_DIRECTORY, BLOCK_BYTES, KIB, MIB, REPOSITORY_ROOT, ClusterShape, open_processes,
                                 run_local_cluster, wait_until)
from manual import read_shell_block, run_shell_block
from support import assert_refused, connect_nbd, run_in_background, run_tool
from test_upgrade import PREVIOUS_RELEASE
from volume_content import open_volume, read_volume
from volume_io import write_volume

MAGIC_BYTES = 8
FRAME_FIELDS = struct.Struct("<QQQ")
CHECKSUM_BYTES = 8


def make_command(cluster, *arguments):
    return [cluster.binary, "--config", cluster.config_path, *arguments]


def write_randomly(cluster, name, generator):
    with open_volume(cluster, name) as handle:
        for _ in range(12):
            size_bytes = generator.choice([512, 4 * KIB, 68 * KIB, MIB])
            offset = generator.randrange(0, handle.get_size() - size_bytes + 1, 512)
            if generator.random() < 0.3:
                handle.zero(size_bytes, offset)
            else:
                handle.pwrite(generator.randbytes(size_bytes), offset)


def send_snapshot(cluster, name, snapshot_name, base_name=None):
    options = ["--from", base_name] if base_name else []
    return subprocess.check_output(make_command(cluster, "snapshot", "send", f"{name}@{snapshot_name}", *options))


def take_and_send_snapshot(cluster, name, snapshot_name, base_name=None):
    cluster.run_command("snapshot", "create", name, snapshot_name)
    return send_snapshot(cluster, name, snapshot_name, base_name)


def try_receive(cluster, name, stream, *options, wrapper=()):
    command = [*wrapper, *make_command(cluster, "snapshot", "receive", name, *options)]
    return subprocess.run(command, input=stream, capture_output=True)


def receive_stream(cluster, name, stream, *options):
    result = try_receive(cluster, name, stream, *options)
    assert result.returncode == 0, result.stderr


def list_snapshot_names(cluster, name):
    return [snapshot["name"] for snapshot in cluster.api.get(f"/v1/snapshots/{name}")]


def list_volume_names(cluster):
    return [volume["name"] for volume in cluster.api.get("/v1/volumes")]


def get_state(cluster, name):
    return list_volume_names(cluster), list_snapshot_names(cluster, name), read_volume(cluster, name)


def split_frames(stream):
    frames, position = [], MAGIC_BYTES
    while position < len(stream):
        frame_type, _, size_bytes = FRAME_FIELDS.unpack_from(stream, position)
        end = position + FRAME_FIELDS.size + (size_bytes if frame_type <= 2 else 0) + CHECKSUM_BYTES
        frames.append(stream[position:end])
        position = end
    return frames


def prepare_increment(cluster):
    """Copies volume source to volume copy, and returns an incremental stream that also grows it."""
    generator = random.Random(2)
    cluster.create_volume("source", 4 * MIB + 512)
    write_randomly(cluster, "source", generator)
    write_volume(cluster, "source", b"x" * 512, 4 * MIB)
    receive_stream(cluster, "copy", take_and_send_snapshot(cluster, "source", "first"))
    cluster.run_command("volume", "resize", "source", "--size", "8M")
    write_randomly(cluster, "source", generator)
    write_volume(cluster, "source", generator.randbytes(2 * MIB), 3 * MIB)
    return take_and_send_snapshot(cluster, "source", "second", "first")


@contextlib.contextmanager
def run_stalled_receiver(cluster, name, stream, *options):
    """The receiver gets all of the stream except for its last byte."""
    command = make_command(cluster, "snapshot", "receive", name, *options)
    with run_in_background(*command, stdin=subprocess.PIPE, stderr=subprocess.PIPE) as receiver:
        receiver.stdin.write(stream[:-1])
        receiver.stdin.flush()
        yield receiver


def wait_until_writing(cluster, name):
    def is_writing():
        return any(volume["name"].startswith(f"{name}.receiving") and volume["clients"]
                   for volume in cluster.api.get("/v1/volumes"))

    wait_until(is_writing, f"the receiver of {name} writes")


def compute_stream_checksum(data):
    checksum = 2**64 - 1
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0xC96C5795D7870F42 if checksum & 1 else 0)
    return checksum ^ 2**64 - 1


def make_stream_without_extents(**header):
    payload, covered_bytes, stream = json.dumps(header).encode(), b"STREWSND", b"STREWSND"
    for frame in (FRAME_FIELDS.pack(1, 1, len(payload)) + payload, FRAME_FIELDS.pack(4, 0, 0)):
        covered_bytes += frame
        stream += frame + struct.pack("<Q", compute_stream_checksum(covered_bytes))
    return stream


def test_second_cluster_follows_trims_resizes_and_rollbacks_and_sends_back(start_cluster, tmp_path):
    source, remote = start_cluster(), start_cluster(settings=("local.nbd_transport=tls",))
    generator = random.Random(1)
    source.create_volume("vm1", 16 * MIB)
    for heading in ("The first copy", "Each later copy"):
        write_randomly(source, "vm1", generator)
        block = f"REMOTE={remote.config_path}\n" + read_shell_block("second-site.md", heading)
        result = run_shell_block(source, block, tmp_path)
        assert result.returncode == 0, result.stderr
        assert read_volume(remote, "vm1") == read_volume(source, "vm1")

    base_name = "tuesday"
    for name, change in {"resized": ("volume", "resize", "vm1", "--size", "24M"),
                         "reverted": ("snapshot", "rollback", "vm1", "tuesday")}.items():
        source.run_command(*change)
        write_randomly(source, "vm1", generator)
        receive_stream(remote, "vm1", take_and_send_snapshot(source, "vm1", name, base_name))
        assert get_state(remote, "vm1") == get_state(source, "vm1")
        base_name = name
    assert len(take_and_send_snapshot(source, "vm1", "unchanged", base_name)) < MIB

    write_randomly(remote, "vm1", generator)
    write_randomly(source, "vm1", generator)
    stream, state = take_and_send_snapshot(remote, "vm1", "returned", base_name), get_state(source, "vm1")
    assert b"has changed since snapshot reverted" in try_receive(source, "vm1", stream).stderr
    assert b"truncated" in try_receive(source, "vm1", stream[:-1], "--force").stderr
    assert get_state(source, "vm1") == state
    receive_stream(source, "vm1", stream, "--force")
    assert read_volume(source, "vm1") == read_volume(remote, "vm1")


def test_truncated_damaged_or_mismatched_stream_changes_nothing(cluster):
    stream = prepare_increment(cluster)
    frames, state = split_frames(stream), get_state(cluster, "copy")
    assert len(frames) > 4

    def assert_stream_refused(expected_text, bad_stream, name="copy"):
        result = try_receive(cluster, name, bad_stream)
        assert result.returncode == 1 and expected_text in result.stderr, result.stderr
        assert get_state(cluster, "copy") == state

    for size_bytes in (0, 20, len(stream) // 2, len(stream) - len(frames[-1])):
        assert_stream_refused(b"truncated", stream[:size_bytes])
    for index in (50, len(stream) // 2, len(stream) - 1):
        assert_stream_refused(b"damaged", stream[:index] + bytes([stream[index] ^ 1]) + stream[index + 1:])
    assert_stream_refused(b"damaged", b"".join([stream[:MAGIC_BYTES], *frames[:2], *frames[3:]]))
    assert_stream_refused(b"one at a time", stream + stream)
    assert_stream_refused(b"not a stream", b"QFI\xfb" + bytes(100))
    assert_stream_refused(b"does not have the stream's base", stream, "other")
    full_stream = send_snapshot(cluster, "source", "second")
    assert_stream_refused(b"exists", full_stream)
    assert_stream_refused(b"truncated", full_stream[:-1], "other")
    with open_volume(cluster, "copy"):
        assert_stream_refused(b"client", stream)
    cluster.run_command("snapshot", "delete", "source", "first")
    assert_refused(cluster, "first", "snapshot", "send", "source", "second", "--from", "first")
    cluster.run_command("snapshot", "create", "source", "first")
    assert_refused(cluster, "not an older snapshot", "snapshot", "send", "source", "second", "--from", "first")
    assert_stream_refused(b"does not have the stream's base", take_and_send_snapshot(cluster, "source", "x", "first"))

    for _ in range(2):
        receive_stream(cluster, "copy", stream)
        assert read_volume(cluster, "copy") == read_volume(cluster, "source")
    assert list_snapshot_names(cluster, "copy") == ["first", "second"]


def test_receiver_that_is_killed_at_each_step_leaves_the_old_or_the_new_content(cluster):
    stream = prepare_increment(cluster)
    old_content, new_content = read_volume(cluster, "copy"), read_volume(cluster, "source")
    full_stream, seen_states = send_snapshot(cluster, "source", "first"), set()
    # A request to the API takes two calls, with its ping, and each NBD message at least one.
    for call_number in itertools.count(2, 4):
        wrapper = ["strace", "-o", os.devnull, "-e", f"inject=sendto:signal=KILL:when={call_number}"]
        result = try_receive(cluster, "copy", stream, wrapper=wrapper)
        assert result.returncode in (0, -signal.SIGKILL), result.stderr
        was_staged = "copy" not in list_volume_names(cluster)
        receive_stream(cluster, "copy", b"", "--abort")
        names, snapshot_names, content = get_state(cluster, "copy")
        assert names == ["copy", "source"]
        seen_states.add((was_staged, *snapshot_names))
        if snapshot_names == ["first"]:
            assert content == old_content
            continue
        assert snapshot_names == ["first", "second"] and content == new_content
        if result.returncode == 0:
            break
        cluster.run_command("volume", "delete", "copy", "--force", "--permanent")
        receive_stream(cluster, "copy", full_stream)
    assert seen_states >= {(False, "first"), (True, "first"), (False, "first", "second")}


def test_later_receiver_undoes_and_stops_an_earlier_one(cluster):
    stream, old_content = prepare_increment(cluster), read_volume(cluster, "copy")
    with subprocess.Popen(make_command(cluster, "snapshot", "receive", "copy"), stdin=subprocess.PIPE) as earlier:
        earlier.stdin.write(stream[:-1])
        earlier.stdin.flush()
        wait_until_writing(cluster, "copy")
        write_volume(cluster, "copy.receiving", b"partial content".ljust(512))
        assert_refused(cluster, "is receiving", "snapshot", "create", "copy.receiving", "nightly")
        receive_stream(cluster, "copy", b"", "--abort")
        assert read_volume(cluster, "copy") == old_content
        write_randomly(cluster, "copy", random.Random(3))
        state = get_state(cluster, "copy")
        earlier.communicate(stream[-1:])
    assert earlier.returncode == 1
    assert get_state(cluster, "copy") == state


def test_abort_keeps_a_first_copy_that_completes_meanwhile(cluster, tmp_path):
    cluster.create_volume("source", 4 * MIB)
    write_randomly(cluster, "source", random.Random(6))
    stream, trace_path = take_and_send_snapshot(cluster, "source", "first"), tmp_path / "trace"
    trace_path.touch()
    # The third call is the ping that precedes the request to abort.
    abort_command = ["strace", "-o", trace_path, "-e", "inject=sendto:signal=STOP:when=3",
                     *make_command(cluster, "snapshot", "receive", "copy", "--abort")]
    with subprocess.Popen(make_command(cluster, "snapshot", "receive", "copy"), stdin=subprocess.PIPE) as receiver:
        receiver.stdin.write(stream[:-1])
        receiver.stdin.flush()
        wait_until(lambda: "copy.receiving.new" in list_volume_names(cluster), "the receiver writes")
        with subprocess.Popen(abort_command, start_new_session=True) as aborter:
            try:
                wait_until(lambda: "stopped by SIGSTOP" in trace_path.read_text(), "the abort is about to be sent")
                receiver.communicate(stream[-1:])
            finally:
                os.killpg(aborter.pid, signal.SIGCONT)
    assert (receiver.returncode, aborter.returncode) == (0, 0)
    assert list_volume_names(cluster) == ["copy", "source"]
    assert read_volume(cluster, "copy") == read_volume(cluster, "source")


def test_increment_that_does_not_identify_its_base_is_refused(cluster):
    """The controllers of 0.2.0 report no origins."""
    header = {"snapshot": "second", "origin": "", "size_bytes": MIB, "base_origin": ""}
    result = try_receive(cluster, "copy", make_stream_without_extents(**header, base="first"))
    assert result.returncode == 1 and b"does not identify its base" in result.stderr, result.stderr
    assert list_volume_names(cluster) == []
    receive_stream(cluster, "copy", make_stream_without_extents(**header, base=""))


@pytest.mark.parametrize("suffix", [".receiving", ".receiving.new"])
def test_receive_leaves_a_volume_that_only_has_its_temporary_name(cluster, suffix):
    stream = prepare_increment(cluster)
    full_stream = send_snapshot(cluster, "source", "first")
    handles = [connect_nbd(cluster.create_volume(name + suffix, MIB)) for name in ("copy", "new")]
    for name, name_stream, needed_suffix in (("copy", stream, ".receiving"), ("new", full_stream, ".receiving.new")):
        receive_stream(cluster, name, b"", "--abort")
        result = try_receive(cluster, name, name_stream)
        assert (b"needs the name" in result.stderr) if suffix == needed_suffix else result.returncode == 0
    for handle in handles:
        handle.pwrite(b"x" * BLOCK_BYTES, 0)
    assert {"copy" + suffix, "new" + suffix} <= set(list_volume_names(cluster))


def test_receive_does_not_fence_a_client_that_connected_in_a_control_outage(cluster):
    stream, uri = prepare_increment(cluster), cluster.get_uri("copy")
    cluster.run_command("local", "partition", cluster.directory, "--from", "gateway0",
                        "--to", ",".join(cluster.get_pids("controller")))
    handle = connect_nbd(uri)
    handle.pwrite(b"v" * BLOCK_BYTES, 0)
    assert b"client" in try_receive(cluster, "copy", stream, "--force").stderr
    cluster.run_command("local", "heal", cluster.directory)
    assert handle.pread(BLOCK_BYTES, 0) == b"v" * BLOCK_BYTES and cluster.get_uri("copy", "gateway0") == uri


def test_abort_ends_a_receive_that_waits_for_a_paused_gateway(cluster):
    cluster.create_volume("source", MIB)
    receive_stream(cluster, "copy", take_and_send_snapshot(cluster, "source", "first"))
    write_volume(cluster, "source", b"n" * BLOCK_BYTES)
    stream = take_and_send_snapshot(cluster, "source", "second", "first")
    with open_processes(["gateway0"], cluster.get_pids) as gateway, contextlib.ExitStack() as stack:
        gateway.send_signal(signal.SIGSTOP)
        try:
            receiver = stack.enter_context(run_stalled_receiver(cluster, "copy", stream, "--force"))
            time.sleep(1)
            aborter = stack.enter_context(
                run_in_background(*make_command(cluster, "snapshot", "receive", "copy", "--abort")))
            time.sleep(1)
        finally:
            gateway.send_signal(signal.SIGCONT)
        assert aborter.wait() == 0
        write_volume(cluster, "copy", b"v" * BLOCK_BYTES, BLOCK_BYTES)
        receiver.communicate(stream[-1:])
    assert receiver.returncode == 1
    expected_content = (bytes(BLOCK_BYTES) + b"v" * BLOCK_BYTES).ljust(MIB, b"\0")
    assert get_state(cluster, "copy") == (["copy", "source"], ["first"], expected_content)


def test_undone_growth_is_also_undone_at_a_forwarding_gateway(start_cluster):
    cluster = start_cluster(gateway_count=2)
    stream, old_content = prepare_increment(cluster), read_volume(cluster, "copy")
    with run_stalled_receiver(cluster, "copy", stream, "--gateway", "gateway0"):
        wait_until_writing(cluster, "copy")
        assert len(read_volume(cluster, "copy.receiving", "gateway1")) == 8 * MIB
        receive_stream(cluster, "copy", b"", "--abort")
    assert read_volume(cluster, "copy", "gateway0") == read_volume(cluster, "copy", "gateway1") == old_content


def test_receiver_probes_a_silent_gateway(cluster):
    """Without keepalive probes, a command that awaits a reply never notices a restart of the gateway's machine."""
    with run_stalled_receiver(cluster, "copy", prepare_increment(cluster), "--force") as receiver:
        wait_until_writing(cluster, "copy")
        port = cluster.get_nbd_addresses()["gateway0"].rsplit(":", 1)[1]
        wait_until(lambda: any(f"pid={receiver.pid}," in line and "keepalive" in line
                               for line in run_tool("ss", "-Htnop", f"dport = :{port}").splitlines()),
                   "the receiver's connection has a keepalive timer", 10)


@pytest.mark.parametrize("last_step", ["rename", "write", "snapshot"])
def test_receive_that_release_0_3_0_left_unfinished_is_undone(cluster, last_step):
    stream, expected_content = prepare_increment(cluster), read_volume(cluster, "copy")
    origin = cluster.api.get("/v1/snapshots/source/second")["origin"]
    cluster.run_command("volume", "rename", "copy", "copy.receiving")
    if last_step != "rename":
        cluster.api.post("/v1/snapshots/copy.receiving", {"name": "before-receive", "origin": f"undo:{origin}"})
        cluster.create_volume("copy.receiving.new", 8 * MIB)
        write_volume(cluster, "copy.receiving", b"n" * BLOCK_BYTES)
    if last_step == "snapshot":
        cluster.api.post("/v1/snapshots/copy.receiving", {"name": "second", "origin": origin})
        expected_content = read_volume(cluster, "copy.receiving")
    wait_until(lambda: not cluster.api.get("/v1/volumes/copy.receiving")["clients"], "the volume has no clients")
    assert cluster.query_object("snapshot", "receive", "copy", "--abort")["was_interrupted"]
    snapshot_names = ["first", "second"] if last_step == "snapshot" else ["first"]
    assert get_state(cluster, "copy") == (["copy", "source"], snapshot_names, expected_content)
    receive_stream(cluster, "copy", stream)


@pytest.mark.parametrize("transport", ["tcp", "tls"])
def test_images_are_imported_and_exported(start_cluster, tmp_path, transport):
    cluster = start_cluster(settings=(f"local.nbd_transport={transport}",))
    raw_path, content = tmp_path / "a b:c.img", bytes(8 * MIB) + random.Random(4).randbytes(MIB + 512)
    raw_path.write_bytes(content)
    run_tool("qemu-img", "convert", "-f", "raw", "-O", "qcow2", raw_path, tmp_path / "debian.qcow2")
    result = run_shell_block(cluster, read_shell_block("second-site.md", "Image files"), tmp_path)
    assert result.returncode == 0, result.stderr
    run_tool("qemu-img", "compare", "-f", "qcow2", "-F", "raw", tmp_path / "vm2.qcow2", raw_path)
    assert list_snapshot_names(cluster, "vm2") == []

    cluster.run_command("volume", "import", "vm3", raw_path)
    cluster.run_command("snapshot", "create", "vm3", "first")
    write_randomly(cluster, "vm3", random.Random(5))
    cluster.run_command("volume", "export", "vm3@first", tmp_path / "vm3.raw")
    assert (tmp_path / "vm3.raw").read_bytes() == content
    assert (tmp_path / "vm3.raw").stat().st_blocks * 512 < 4 * MIB

    run_tool("qemu-img", "create", "-f", "qcow2", "-F", "qcow2", "-b", "vm2.qcow2", tmp_path / "overlay.qcow2")
    assert_refused(cluster, "refers to another file", "volume", "import", "vm4", tmp_path / "overlay.qcow2")
    assert_refused(cluster, "No such file", "volume", "import", "vm4", tmp_path / "missing")
    assert_refused(cluster, "exists", "volume", "import", "vm3", raw_path)
    assert_refused(cluster, "exists", "volume", "export", "vm3", raw_path)
    cluster.run_command("volume", "import", "vm4", tmp_path / "overlay.qcow2", "--format", "qcow2")
    assert read_volume(cluster, "vm4") == read_volume(cluster, "vm2")
    assert list_volume_names(cluster) == ["vm2", "vm3", "vm4"] and raw_path.read_bytes() == content


@pytest.mark.parametrize("disturbance", ["fence", "interrupt"])
def test_disturbed_export_leaves_no_snapshot_and_no_partial_file(cluster, tmp_path, disturbance):
    cluster.create_volume("vm1", MIB)
    write_volume(cluster, "vm1", b"x" * MIB)
    output_directory, wrapper_path = tmp_path / "output", tmp_path / "nbdcopy"
    output_directory.mkdir()
    fence_command = shlex.join(map(str, make_command(cluster, "volume", "fence", "vm1")))
    wrapper_path.write_text(f'#!/bin/sh\n{shutil.which("nbdcopy")} "$@" && {fence_command}\n')
    wrapper_path.chmod(0o755)
    command = make_command(cluster, "volume", "export", "vm1", output_directory / "vm1.raw")
    if disturbance == "fence":
        run_tool(*command, env=os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}"})
        assert (output_directory / "vm1.raw").read_bytes() == b"x" * MIB
    else:
        # The fifth call is the ping that follows the creation of the snapshot.
        result = subprocess.run(["env", "--default-signal=INT", "strace", "-o", os.devnull,
                                 "-e", "inject=sendto:signal=INT:when=5", *command], capture_output=True)
        assert result.returncode != 0 and list(output_directory.iterdir()) == []
    assert list_snapshot_names(cluster, "vm1") == []


def test_import_under_the_name_of_a_foreign_volume_leaves_nothing(cluster, tmp_path):
    cluster.run_command("tenant", "create", "acme")
    token = cluster.api.post("/v1/tokens", {"name": "acme", "role": "volumes", "tenant": "acme"})["token"]
    cluster.create_volume("vm1", MIB)
    (tmp_path / "image.raw").write_bytes(b"x" * MIB)
    result = subprocess.run(make_command(cluster, "volume", "import", "vm1", tmp_path / "image.raw"),
                            env=os.environ | {"STREW_TOKEN": token}, capture_output=True)
    assert result.returncode == 1 and b"already exists" in result.stderr, result.stderr
    assert list_volume_names(cluster) == ["vm1"]


@pytest.mark.long
@pytest.mark.timeout(3600)
def test_killed_receive_of_the_previous_release_is_undone_during_the_upgrade(strew_binary, data_directory):
    release_directory = BINARY_DIRECTORY.parent / PREVIOUS_RELEASE
    run_tool(REPOSITORY_ROOT / "scripts/build_release.sh", PREVIOUS_RELEASE, release_directory)
    with run_local_cluster(release_directory / "strew", data_directory / "cluster", ClusterShape()) as old:
        new = dataclasses.replace(old, binary=strew_binary)
        stream, state = prepare_increment(old), get_state(old, "copy")
        for role in ("controller", "node", "gateway"):
            with run_stalled_receiver(old, "copy", stream):
                wait_until(lambda: "copy.receiving.new" in list_volume_names(old), "the receiver writes")
            assert new.query_object("snapshot", "receive", "copy", "--abort")["was_interrupted"]
            assert b"upgrade finalize" in try_receive(new, "copy", stream).stderr
            assert get_state(new, "copy") == state
            new.restart_processes(list(old.get_pids(role)), signal.SIGTERM)
            new.wait_for_health("ok")
        with run_stalled_receiver(old, "copy", stream):
            wait_until(lambda: "copy.receiving.new" in list_volume_names(old), "the receiver writes")
        wait_until(lambda: new.try_command("upgrade", "finalize").returncode == 0, "the upgrade is finalized")
        receive_stream(new, "copy", stream)
        assert get_state(new, "copy") == get_state(new, "source")
