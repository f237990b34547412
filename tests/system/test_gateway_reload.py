"""SIGHUP replaces a gateway's program, and its NBD and vhost-user clients keep their connections."""

import contextlib
import errno
import os
import signal
import socket
import threading
import time
from pathlib import Path

import nbd
import pytest

from bench.fault_injection import kill_and_restart, pause_processes
from bench.load_generator import MIXED_LOAD, LoadGenerator
from bench.local_cluster import BLOCK_BYTES, KIB, MIB, wait_until
from cluster_control import CONTROLLERS, get_volume, list_nodes, send_signal
from guest_steps import boot_guest, finish_migration, get_disk_bytes, start_destination, start_migration, try_write
from history import HistoryRecorder, find_violations
from raw_nbd import DISCONNECT, READ, WRITE, RawNbdClient, encode_request
from reload_steps import (count_log_lines, install_binary, reload_gateway, request_reload,
                          restart_from_installed_binary)
from support import assert_fully_redundant, assert_refused, connect_nbd, run_tool, wait_for_command
from volume_io import make_data, read_with_retries, write_volume


@pytest.mark.parametrize("transport", ["tcp", "unix"])
def test_no_request_fails_and_no_connection_closes(start_cluster, transport):
    cluster = start_cluster(gateway_count=2, nbd_transport=transport, settings=("gateway.threads=2",))
    uris = [cluster.create_volume(name, 32 * MIB, "gateway0") for name in ("nbd", "vhost", "shared")]
    uris[1] = cluster.get_vhost_uri("vhost")
    uris[2] += f",{cluster.get_uri('shared', 'gateway1')},{cluster.get_vhost_uri('shared', 'gateway1')}"
    load = LoadGenerator(uris, cluster.directory.parent / "load")
    contended_uris = [cluster.create_volume("contended", 256 * BLOCK_BYTES, "gateway0"),
                      cluster.get_uri("contended", "gateway1")]
    pids = cluster.get_pids("gateway")
    recorder = HistoryRecorder(contended_uris, 256, 1)
    with load.start(*MIXED_LOAD, "--depth", 4) as run, recorder:  # Without --reconnect, a close is an error.
        for name in ("gateway0", "gateway1", "gateway0", "gateway0"):
            run.wait_for_increase("write_count")
            reload_gateway(cluster, name)
        run.wait_for_increase("write_count")
        run.stop()
    assert cluster.get_pids("gateway") == pids
    recorder.read_all_blocks(contended_uris[0])
    assert {operation.error for operation in recorder.operations} == {""}
    assert find_violations(recorder.operations) == []
    load.verify_volumes()
    assert_fully_redundant(cluster)


def test_client_that_stops_within_a_request_or_a_reply_continues(cluster):
    uri = cluster.create_volume("disk", 64 * MIB)
    stored, written = make_data("stored", 16 * MIB), make_data("written", 3 * MIB + 512)
    write_volume(cluster, "disk", stored)
    request = encode_request(WRITE, 7, 32 * MIB, len(written)) + written
    split_offsets = [10, 28, 100, 100 * KIB, 2 * MIB + 5, len(request) - 1]
    with contextlib.ExitStack() as stack:
        reader, *writers = [stack.enter_context(contextlib.closing(RawNbdClient(uri)))
                            for _ in range(1 + len(split_offsets))]
        for writer, split_offset in zip(writers, split_offsets):
            writer.socket.sendall(request[:split_offset])
        invalid_writer = stack.enter_context(contextlib.closing(RawNbdClient(uri)))
        invalid_writer.send_request(WRITE, 64 * MIB, 8 * KIB, bytes(4 * KIB))
        reader.send_request(READ, 0, len(stored))
        reader.socket.recv(1, socket.MSG_PEEK)
        reload_gateway(cluster)
        cluster.run_command("volume", "resize", "disk", "--size", 65 * MIB)
        reload_gateway(cluster)
        invalid_writer.socket.sendall(bytes(4 * KIB))
        assert invalid_writer.receive_reply() == (1, errno.ENOSPC)
        invalid_writer.send_request(READ, 0, BLOCK_BYTES)
        assert invalid_writer.receive_reply() == (2, 0)
        replies = stack.enter_context(reader.socket.makefile("rb"))
        assert replies.read(16 + len(stored))[16:] == stored
        for writer, split_offset in zip(writers, split_offsets):
            write_volume(cluster, "disk", bytes(len(written)), 32 * MIB)
            writer.socket.sendall(request[split_offset:])
            assert stack.enter_context(writer.socket.makefile("rb")).read(16)[4:] == bytes(4) + (7).to_bytes(8)
            assert read_with_retries(uri, len(written), 32 * MIB) == written


def test_client_whose_write_waits_for_itself_does_not_block_a_reload(cluster):
    uri = cluster.create_volume("disk", 64 * MIB)
    with contextlib.closing(RawNbdClient(uri)) as client:
        client.send_request(READ, 0, 32 * MIB)
        client.socket.recv(1, socket.MSG_PEEK)
        write_volume(cluster, "disk", make_data("foreign"))
        time.sleep(0.2)  # A connection that is younger than kMaxConfirmationAge (100 ms) is not probed.
        client.send_write(MIB, make_data("probed"))
        wait_until(lambda: get_volume(cluster, "disk")["writes"]["longest_wait_seconds"] > 0.5, "the write waits")
        reload_gateway(cluster)


def test_client_that_has_asked_to_disconnect_gets_its_replies(cluster):
    with contextlib.closing(RawNbdClient(cluster.create_volume("disk", 64 * MIB))) as client:
        cookie = client.send_request(READ, 0, 32 * MIB)
        client.send_request(DISCONNECT, 0, 0)
        client.socket.recv(1, socket.MSG_PEEK)
        reload_gateway(cluster)
        assert client.receive_reply() == (cookie, 0)
        assert client.socket.recv(1) == b""
    wait_until(lambda: get_volume(cluster, "disk")["clients"] == [], "the volume has no client")


def test_connection_keeps_its_content_its_options_and_its_record(cluster):
    cluster.create_volume("disk", MIB)
    handle = connect_nbd(f"nbd://{cluster.get_nbd_addresses()['gateway0']}/disk")
    handle.pwrite(make_data("old"), 0)
    cluster.run_command("snapshot", "create", "disk", "first")
    snapshot = connect_nbd(cluster.run_command("snapshot", "uri", "disk", "first").strip())
    handle.pwrite(make_data("new"), 0)
    cluster.run_command("volume", "rename", "disk", "renamed")
    cluster.create_volume("disk", MIB)
    reload_gateway(cluster)

    assert handle.pread(BLOCK_BYTES, 0) == make_data("new")
    assert snapshot.pread(BLOCK_BYTES, 0) == make_data("old")
    with pytest.raises(nbd.Error):
        snapshot.set_strict_mode(0)
        snapshot.pwrite(make_data("refused"), 0)
    extents = []
    handle.block_status(MIB, 0, lambda context, offset, entries, error: extents.extend(entries))
    assert extents[:2] == [BLOCK_BYTES, 0]
    assert_refused(cluster, "--force", "snapshot", "rollback", "renamed", "first")
    handle.shutdown()
    # After a restart, a TCP client would stay listed.
    wait_until(lambda: not get_volume(cluster, "renamed")["clients"], "the client is no longer listed")


def test_new_connections_wait_for_the_successor(cluster):
    uri = cluster.create_volume("disk", MIB)
    errors, is_stopping = [], threading.Event()

    def connect_repeatedly():
        while not is_stopping.is_set():
            try:
                connect_nbd(uri).shutdown()
            except nbd.Error as error:
                errors.append(error)

    thread = threading.Thread(target=connect_repeatedly)
    thread.start()
    try:
        for _ in range(3):
            reload_gateway(cluster)
    finally:
        is_stopping.set()
        thread.join()
    assert errors == []


def test_installed_program_starts_unless_it_could_not_serve(cluster):
    path = restart_from_installed_binary(cluster, "gateway0")
    handle = connect_nbd(cluster.create_volume("disk", MIB))
    configuration = cluster.config_path.read_text()

    def assert_reload_refused(expected_cause):
        assert expected_cause in request_reload(cluster)
        handle.pread(BLOCK_BYTES, 0)

    path.unlink()
    assert_reload_refused("No such file")
    install_binary(path, b"#!/bin/sh\necho unknown option; exit 2\n")
    assert_reload_refused("unknown option")
    install_binary(path, cluster.binary.with_name("strew_next_release"))
    pid = cluster.get_pids()["gateway0"]
    cluster.config_path.write_text(configuration + "\n[misspelled]\nsetting = 1\n")
    os.kill(pid, signal.SIGHUP)
    wait_until(lambda: count_log_lines(cluster, "gateway0", "misspelled"), "the configuration is refused")
    cluster.config_path.write_text(configuration)
    with pause_processes(cluster, CONTROLLERS):
        assert_reload_refused("no controller answers")

    cluster.wait_for_health("ok")
    reload_gateway(cluster)
    handle.pwrite(make_data("upgraded"), 0)
    assert Path(f"/proc/{pid}/exe").samefile(path)
    wait_until(lambda: [group["max_cluster_version"] for group in cluster.api.get("/v1/upgrade")["processes"]
                        if group["role"] == "gateway"] == [3], "the gateway reports the new release")


@pytest.mark.slow
def test_reload_is_refused_while_writes_wait_for_a_quorum(cluster):
    handle = connect_nbd(cluster.create_volume("disk", MIB))
    cluster.run_command("volume", "limit", "disk", "--wait-without-limit")
    handle.pwrite(make_data("first"), 0)
    with kill_and_restart(cluster, list_nodes(3)):
        cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(make_data("waiting"))), BLOCK_BYTES)
        assert request_reload(cluster)
        assert handle.pread(BLOCK_BYTES, 0) == make_data("first")
        assert read_with_retries(cluster.get_uri("disk"), BLOCK_BYTES) == make_data("first")
    wait_for_command(handle, cookie)


def test_termination_during_a_reload_stops_the_gateway(cluster):
    send_signal(cluster, ["gateway0"], signal.SIGHUP)
    wait_until(lambda: count_log_lines(cluster, "gateway0", "gateway_reload_requested"), "the reload has begun")
    send_signal(cluster, ["gateway0"], signal.SIGTERM)
    wait_until(lambda: "gateway0" not in cluster.get_pids(), "the gateway has exited")
    assert count_log_lines(cluster, "gateway0", "process_stopping") == 1


def test_tls_and_nvme_clients_reconnect(start_cluster):
    cluster = start_cluster(settings=("local.nbd_transport=tls",))
    uris = [cluster.create_volume(name, 16 * MIB) for name in ("tls", "nvme")]
    uris[1] = cluster.get_nvme_uris("nvme", ["gateway0"])[0]
    load = LoadGenerator(uris, cluster.directory.parent / "load")
    with load.start("--reconnect", *MIXED_LOAD, allow_errors=True) as run:
        run.wait_for_increase("write_count")
        reload_gateway(cluster)
        run.wait_for_increase("write_count")
        assert run.stop()["total"]["errors"].keys() <= {"read disconnected", "write disconnected"}
    load.verify_volumes()


@pytest.mark.slow
def test_vhost_guest_stays_connected_while_it_runs_is_paused_and_migrates(start_cluster, start_guest):
    cluster = start_cluster(gateway_count=2)
    uri = cluster.create_volume("vm", 16 * MIB, "gateway0")
    write_volume(cluster, "vm", os.urandom(16 * MIB), gateway="gateway0")
    source = boot_guest(start_guest, cluster.get_vhost_uri("vm"))
    reload_gateway(cluster)
    assert try_write(source)
    source.run_command("stop")
    reload_gateway(cluster)
    source.run_command("cont")
    cluster.run_command("volume", "resize", "vm", "--size", 17 * MIB)
    wait_until(lambda: get_disk_bytes(source) == 17 * MIB, "the guest sees the new size")

    destination = start_destination(cluster, start_guest, cluster.get_vhost_uri("vm", "gateway1"))
    start_migration(source, destination, {"max-bandwidth": 12 * MIB, "downtime-limit": 0})
    source.wait_for_migration("active")
    wait_until(lambda: source.run_command("query-migrate")["ram"]["remaining"] < 32 * MIB, "most pages have been sent")
    source.run_command("migrate-set-parameters", {"max-bandwidth": 64 * KIB})
    for name in ("gateway0", "gateway1"):
        reload_gateway(cluster, name)
    # The open device keeps its page cache, which only the successor's marks in the dirty log bring to the destination.
    expected_digest = source.run_shell("exec 3</dev/vda; md5sum /dev/vda").split()[0]
    finish_migration(source, destination)
    assert destination.run_shell("md5sum /dev/vda").split()[0] == expected_digest
    run_tool("nbdcopy", uri, cluster.directory.parent / "vm.raw")
    assert run_tool("md5sum", cluster.directory.parent / "vm.raw").split()[0] == expected_digest
    assert try_write(destination)
    # Each connection that `volume socket` makes closes too.
    assert [count_log_lines(cluster, name, "vhost_connection_closed") for name in ("gateway0", "gateway1")] == [1, 1]
