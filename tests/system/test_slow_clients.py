"""A client or a log reader that is slow, stalled or dead delays nobody else."""

import contextlib
import ctypes
import fcntl
import os
import re
import signal
import socket
import struct
import time
from pathlib import Path
from urllib.parse import unquote, urlsplit

import nbd
import pytest

from bench.local_cluster import KIB, MIB, wait_until
from inspection import find_log_events
from support import assert_refused, connect_nbd, create_filled_load, run_in_background, run_tool

READ, WRITE = 0, 1
MAX_REQUEST_BYTES = 32 * MIB
SO_ATTACH_FILTER = 26
HUGE_PAGE_HEAP_BYTES = 160 * MIB


def has_huge_page_heap(pid):
    return " hg" in Path(f"/proc/{pid}/smaps").read_text()


def open_raw_connection(uri):
    address = urlsplit(uri)
    name = unquote(address.path[1:]).encode()
    connection = socket.create_connection((address.hostname, address.port))
    connection.recv(18, socket.MSG_WAITALL)
    connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name)
    assert len(connection.recv(10, socket.MSG_WAITALL)) == 10
    return connection


def encode_large_request(command):
    return struct.pack(">IHHQQI", 0x25609513, 0, command, 1, 0, MAX_REQUEST_BYTES)


def write_with_timeout(handle, size_bytes, timeout_seconds=15):
    cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(size_bytes)), 0)
    while not handle.aio_command_completed(cookie):
        assert handle.poll(timeout_seconds * 1000) == 1, f"a write made no progress for {timeout_seconds} s"


def read_memory_bytes(pid, field):
    return int(re.search(rf"{field}:\s*(\d+)", Path(f"/proc/{pid}/status").read_text()).group(1)) * KIB


def test_clients_that_stop_inside_a_payload_block_no_other_volume(cluster):
    stalled_uri = cluster.create_volume("stalled", MAX_REQUEST_BYTES)
    handle = connect_nbd(cluster.create_volume("other", MAX_REQUEST_BYTES))
    with contextlib.ExitStack() as stack:
        for _ in range(20):
            stack.enter_context(open_raw_connection(stalled_uri)).sendall(encode_large_request(WRITE) + bytes(KIB))
        for size_bytes in (4 * KIB, MIB, MAX_REQUEST_BYTES):
            write_with_timeout(handle, size_bytes)
        assert find_log_events(cluster, "gateway", "nbd_stalled_client_evicted") == []


def test_lightly_loaded_gateway_keeps_little_memory_resident(cluster):
    handle = connect_nbd(cluster.create_volume("volume", 4 * MIB))
    for offset in range(0, 4 * MIB, MIB):
        handle.pwrite(os.urandom(MIB), offset)
    assert read_memory_bytes(cluster.get_pids()["gateway0"], "RssAnon") < 80 * MIB


def test_memory_of_unread_replies_is_bounded_and_returned(cluster):
    uri = cluster.create_volume("volume", MAX_REQUEST_BYTES)
    handle = connect_nbd(uri)
    data = os.urandom(MAX_REQUEST_BYTES)
    handle.pwrite(data, 0)
    pid = cluster.get_pids()["gateway0"]
    initial_bytes = read_memory_bytes(pid, "VmRSS")
    with contextlib.ExitStack() as stack:
        for _ in range(80):
            stack.enter_context(open_raw_connection(uri)).sendall(3 * encode_large_request(READ))
        is_equal = handle.pread(MAX_REQUEST_BYTES, 0) == data
        assert is_equal
    print("initial bytes", initial_bytes, "peak bytes", read_memory_bytes(pid, "VmHWM"))
    assert read_memory_bytes(pid, "VmHWM") < 2048 * MIB
    wait_until(lambda: find_log_events(cluster, "gateway", "nbd_request_waits_for_memory"), "the wait is logged", 10)
    # The peak may make the gateway count as busy, and initial_bytes lacks the huge pages that it then keeps.
    wait_until(lambda: read_memory_bytes(pid, "VmRSS") - has_huge_page_heap(pid) * HUGE_PAGE_HEAP_BYTES
               < initial_bytes + 256 * MIB, "the gateway returns memory", 30)
    print("final bytes", read_memory_bytes(pid, "VmRSS"))


@pytest.mark.long
def test_gateway_that_turns_busy_gets_huge_pages_but_not_its_released_pages(cluster):
    uri = cluster.create_volume("volume", MAX_REQUEST_BYTES)
    connect_nbd(uri).pwrite(os.urandom(MAX_REQUEST_BYTES), 0)
    pid = cluster.get_pids()["gateway0"]
    with contextlib.ExitStack() as stack:
        for _ in range(24):
            stack.enter_context(open_raw_connection(uri)).sendall(encode_large_request(READ))
            time.sleep(0.5)  # The gateway must not count as busy yet.
    assert read_memory_bytes(pid, "VmHWM") > 700 * MIB
    wait_until(lambda: read_memory_bytes(pid, "RssAnon") < 384 * MIB, "the gateway returns memory", 30)
    assert not has_huge_page_heap(pid)
    load = create_filled_load(cluster, 1, 64 * MIB)
    with load.start("--sizes", "1M", "--depth", 4) as run:
        wait_until(lambda: has_huge_page_heap(pid), "the busy gateway's heap has huge pages")
        run.wait_for_increase("read_count", 2000)
        run.stop()
    wait_until(lambda: read_memory_bytes(pid, "RssAnon") < 640 * MIB, "the released pages are not resident", 15)


def test_gateway_stays_within_its_memory_setting_under_local_and_forwarded_requests(start_cluster):
    cluster = start_cluster(gateway_count=2, settings=("gateway.memory=1300M", "gateway.index_memory=16M"))
    uris = [cluster.create_volume("volume", MAX_REQUEST_BYTES, "gateway0"), cluster.get_uri("volume", "gateway1")]
    handle = connect_nbd(uris[0])
    write_with_timeout(handle, MAX_REQUEST_BYTES)
    with contextlib.ExitStack() as stack:
        for uri in 10 * uris:
            stack.enter_context(open_raw_connection(uri)).sendall(3 * encode_large_request(READ))
        wait_until(lambda: handle.pread(KIB, 0) and find_log_events(cluster, "gateway0", "nbd_stalled_client_evicted"),
                   "the owner has reached its bound")
    assert max(read_memory_bytes(pid, "VmHWM") for pid in cluster.get_pids("gateway").values()) < 1300 * MIB
    cluster.kill_processes(["gateway0"])
    assert_refused(cluster, "need 1296 MiB", "local", "up", cluster.directory, "--set=gateway.memory=1G")


def test_gateway_notifies_systemd_and_serves_while_its_log_pipe_is_full(cluster, data_directory):
    uri = cluster.create_volume("volume", MIB)
    arguments = Path(f"/proc/{cluster.get_pids()['gateway0']}/cmdline").read_text().split("\0")[:-1]
    cluster.end_processes(["gateway0"], signal.SIGTERM)
    with contextlib.ExitStack() as stack:
        notifications = stack.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
        notifications.bind(str(data_directory / "notify"))
        notifications.settimeout(60)
        log_reader, log_writer = (stack.enter_context(open(descriptor, mode, buffering=0))
                                  for descriptor, mode in zip(os.pipe(), ("rb", "wb")))
        capacity_bytes = log_writer.write(bytes(fcntl.fcntl(log_writer, fcntl.F_GETPIPE_SZ)))
        gateway = stack.enter_context(run_in_background(
            *arguments, stderr=log_writer, env=os.environ | {"NOTIFY_SOCKET": notifications.getsockname()}))
        assert notifications.recv(KIB) == b"READY=1"
        write_with_timeout(connect_nbd(uri), 4 * KIB)
        log_reader.read(capacity_bytes)
        assert b"process_started" in log_reader.readline()
        gateway.send_signal(signal.SIGHUP)
        assert [notifications.recv(KIB) for _ in range(2)] == [b"RELOADING=1\nSTATUS=", b"READY=1"]


@pytest.mark.parametrize("encryption", ["never", "always"])
def test_status_works_beside_idle_api_connections(start_cluster, encryption):
    cluster = start_cluster(settings=(f"cluster.encryption={encryption}",))
    with contextlib.ExitStack() as stack:
        for address in cluster.cluster_settings["api_addresses"]:
            for _ in range(200):
                stack.enter_context(socket.create_connection(address.split(":"))).sendall(b"GET")
        run_tool(cluster.binary, "--config", cluster.config_path, "volume", "list", timeout=8)
        cluster.wait_for_health("ok")


def test_api_accepts_a_post_without_a_body_and_refuses_query_parameters(cluster):
    def send_request(path, *options):
        return run_tool("curl", "--silent", "--noproxy", "*", "--write-out", "%{http_code}", *options, "--header",
                        f"Authorization: Bearer {cluster.api_token}",
                        f"http://{cluster.cluster_settings['api_addresses'][0]}{path}")

    assert send_request("/v1/rebalance", "-X", "POST").endswith("200")
    assert re.search("unknown query parameter 'force'.*400", send_request("/v1/volumes?force=true"), re.DOTALL)
    assert send_request("/v1/volumes", "--header", "Expect: 100-continue", "--expect100-timeout", 60,
                        "--data", '{"name": "volume", "size_bytes": 4096}').endswith("200")


@pytest.mark.long
def test_client_that_dies_during_a_reply_does_not_block_volume_delete(cluster):
    def get_connection_count():
        return cluster.query_object("volume", "show", "volume")["connection_count"]

    with open_raw_connection(cluster.create_volume("volume", MAX_REQUEST_BYTES)) as connection:
        wait_until(get_connection_count, "the connection is reported")
        # The filter `ret 0` drops every packet to this socket, as a machine without power does.
        instruction = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
        connection.sendall(encode_large_request(READ))
        connection.recv(1)
        connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(instruction)))
        assert_refused(cluster, "has client connections", "volume", "delete", "volume")
        cluster.run_command("snapshot", "create", "volume", "snapshot")
        wait_until(lambda: get_connection_count() == 0, "the connection times out", 45)
        assert_refused(cluster, "may reconnect", "snapshot", "rollback", "volume", "snapshot")
        cluster.run_command("volume", "delete", "volume")
