"""A client that has lost, abandoned or been deprived of its connection never writes over its successor's data."""

import contextlib
import signal
import socket
import subprocess
import time

import nbd
import pytest

from bench.fault_injection import kill_and_restart, partition_network, pause_processes
from bench.local_cluster import BLOCK_BYTES, KIB, MIB, wait_until
from support import assert_refused, connect_nbd, run_in_background

ROLLBACK = ("snapshot", "rollback", "volume", "empty")
PROMPT = b"qemu-io> "


@contextlib.contextmanager
def attach_qemu(cluster, gateway, reconnect_delay_seconds):
    """Yields a function that runs a command in QEMU's block layer and returns its output."""
    address = next(entry["nbd_address"] for entry in cluster.api.get("/v1/gateways") if entry["name"] == gateway)
    export_name = cluster.query_object("volume", "show", "volume")["export_name"]
    options = (f"driver=nbd,server.type=unix,server.path={address.removeprefix('unix:')},export={export_name},"
               f"reconnect-delay={reconnect_delay_seconds}")
    with run_in_background("qemu-io", "--image-opts", options, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                           stderr=subprocess.STDOUT, bufsize=0) as process:
        def read_until_prompt():
            output = b""
            while not output.endswith(PROMPT):
                piece = process.stdout.read(4096)
                assert piece, f"qemu-io exited: {output}"
                output += piece
            return output.decode()

        def run_command(command):
            process.stdin.write(f"{command}\n".encode())
            return read_until_prompt()

        read_until_prompt()
        yield run_command


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(gateway_count=2, settings=("local.nbd_transport=unix",))
    cluster.create_volume("volume", 8 * MIB)
    cluster.run_command("snapshot", "create", "volume", "empty")
    return cluster


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_qemu_that_waits_to_reconnect_blocks_rollback_and_delete_until_it_exits(cluster, signal_number):
    uri = cluster.get_uri("volume", "gateway0")
    with attach_qemu(cluster, "gateway0", 120) as run_qemu_command:
        assert "wrote 4096/4096" in run_qemu_command("write -P 1 0 4k")
        cluster.end_processes(["gateway0"], signal_number)
        wait_until(lambda: cluster.query_object("volume", "show", "volume")["connection_count"] == 0,
                   "the controller has noticed the stop")
        assert_refused(cluster, "may reconnect", *ROLLBACK)
        cluster.start_processes(["gateway0"])
        connect_nbd(uri).shutdown()  # Another process is not taken for QEMU.
        assert_refused(cluster, "on gateway gateway0", "volume", "delete", "volume")
        output = run_qemu_command("read -P 1 0 4k")
        assert "read 4096/4096" in output and "failed" not in output
    cluster.run_command(*ROLLBACK)
    assert connect_nbd(uri).pread(BLOCK_BYTES, 0) == bytes(BLOCK_BYTES)


def test_qemu_cannot_reconnect_after_a_forced_rollback(cluster):
    with attach_qemu(cluster, "gateway0", 2) as run_qemu_command:
        assert "wrote 4096/4096" in run_qemu_command("write -P 1 0 4k")
        cluster.end_processes(["gateway0"], signal.SIGTERM)
        cluster.run_command(*ROLLBACK, "--force")
        cluster.start_processes(["gateway0"])
        handle = connect_nbd(cluster.get_uri("volume", "gateway0"))
        assert "write failed" in run_qemu_command("write -P 2 0 4k")
    assert handle.pread(BLOCK_BYTES, 0) == bytes(BLOCK_BYTES)


def test_qemu_that_no_controller_knew_is_remembered_across_a_restart_of_its_gateway(cluster):
    handle = connect_nbd(cluster.get_uri("volume", "gateway0"))
    handle.pwrite(b"a" * BLOCK_BYTES, 0)
    handle.shutdown()
    wait_until(lambda: cluster.query_object("volume", "show", "volume")["clients"] == [], "the close is recorded")
    with contextlib.ExitStack() as stack:
        nodes = list(cluster.get_pids("node"))
        with partition_network(cluster, ["gateway0", *nodes], list(cluster.get_pids("controller"))):
            run_qemu_command = stack.enter_context(attach_qemu(cluster, "gateway0", 120))
            assert "wrote 4096/4096" in run_qemu_command("write -P 1 0 4k")
            cluster.kill_processes(["gateway0", *nodes])
        cluster.start_processes(nodes)
        wait_until(lambda: cluster.try_command("gateway", "remove", "gateway0").returncode == 0, "gateway0 is removed")
        assert_refused(cluster, "may reconnect", *ROLLBACK)
        cluster.start_processes(["gateway0"])
        output = run_qemu_command("read -P 1 0 4k")
        assert "read 4096/4096" in output and "failed" not in output
        assert "wrote 4096/4096" in run_qemu_command("write -P 2 0 4k")
    cluster.run_command(*ROLLBACK, "--force")


def test_gateway_refuses_a_name_that_would_be_taken_for_a_thread(cluster):
    assert_refused(cluster, "reserved for the gateway's threads", "gateway", "--name", "rack/host",
                   "--listen", "127.0.0.1:1", "--nbd-listen", "127.0.0.1:1")


@pytest.mark.parametrize("has_disconnect_request", [False, True])
def test_writes_abandoned_on_a_paused_forwarder_do_not_replace_a_newer_one(cluster, has_disconnect_request):
    uris = [cluster.get_uri("volume", gateway) for gateway in ("gateway0", "gateway1")]
    owner = connect_nbd(uris[0])
    abandoned = connect_nbd(uris[1])
    data = nbd.Buffer.from_bytearray(bytearray(b"o" * 64 * KIB))
    owner.pwrite(b"a" * BLOCK_BYTES, 0)
    abandoned.pwrite(b"a" * BLOCK_BYTES, 0)
    with pause_processes(cluster, ["gateway1"]):
        with socket.fromfd(abandoned.aio_get_fd(), socket.AF_UNIX, socket.SOCK_STREAM) as transport:
            transport.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4 * MIB)
            for _ in range(15):
                abandoned.aio_pwrite(data, 0)
            if has_disconnect_request:
                abandoned.aio_disconnect()
            transport.shutdown(socket.SHUT_RDWR)
        successor = connect_nbd(uris[0])
        time.sleep(2)
        successor.pwrite(b"n" * BLOCK_BYTES, 0)
    wait_until(lambda: cluster.query_object("volume", "show", "volume")["connection_count"] == 2,
               "gateway1 has closed the connection")
    assert successor.pread(BLOCK_BYTES, 0) == b"n" * BLOCK_BYTES


@pytest.mark.parametrize("inject_fault", [pause_processes, kill_and_restart])
def test_fence_excludes_the_client_of_an_unresponsive_gateway(cluster, inject_fault):
    old_uri = cluster.get_uri("volume", "gateway0")
    old_client = connect_nbd(old_uri)
    old_client.pwrite(b"a" * BLOCK_BYTES, 0)
    with inject_fault(cluster, ["gateway0"]):
        cluster.run_command("volume", "fence", "volume")
        new_client = connect_nbd(cluster.get_uri("volume", "gateway1"))
        assert new_client.pread(BLOCK_BYTES, 0) == b"a" * BLOCK_BYTES
        new_client.pwrite(b"n" * BLOCK_BYTES, 0)
    with pytest.raises(nbd.Error):
        old_client.pwrite(b"o" * BLOCK_BYTES, 0)
    assert connect_nbd(cluster.get_uri("volume", "gateway0")).pread(BLOCK_BYTES, 0) == b"n" * BLOCK_BYTES
    with pytest.raises(nbd.Error):
        connect_nbd(old_uri)


def test_volume_follows_its_client_from_a_gateway_that_cannot_write(cluster):
    connect_nbd(cluster.get_uri("volume", "gateway0")).pwrite(b"a" * 2 * BLOCK_BYTES, 0)
    with partition_network(cluster, ["gateway0"], ["node0", "node1", "node2"]):
        uri = cluster.get_uri("volume", "gateway1")
        with contextlib.suppress(nbd.Error):  # The takeover closes a connection whose write is in progress.
            connect_nbd(uri).pwrite(b"n" * BLOCK_BYTES, 0)
        handle = connect_nbd(uri)
        handle.pwrite(b"n" * BLOCK_BYTES, 0)
        assert handle.pread(2 * BLOCK_BYTES, 0) == b"n" * BLOCK_BYTES + b"a" * BLOCK_BYTES


def test_volume_that_is_deleted_during_a_read_only_takeover_is_no_longer_served(start_cluster):
    cluster = start_cluster(gateway_count=2)
    handle = connect_nbd(cluster.create_volume("volume", MIB, "gateway0"))
    handle.pwrite(b"a" * BLOCK_BYTES, 0)
    uri = cluster.get_uri("volume", "gateway1")
    cluster.kill_processes(["node0", "node1", "node2", "gateway0"])
    handle = connect_nbd(uri)
    assert handle.pread(BLOCK_BYTES, 0) == b"a" * BLOCK_BYTES

    cluster.run_command("volume", "delete", "volume", "--force")
    with pytest.raises(nbd.Error):
        handle.pread(BLOCK_BYTES, 0)
    cluster.kill_processes(list(cluster.get_pids("controller")))
    with pytest.raises(nbd.Error, match="no export named"):
        connect_nbd(uri.rpartition("/")[0] + "/volume")
