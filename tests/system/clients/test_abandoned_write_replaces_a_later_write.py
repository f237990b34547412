"""A write whose client has closed its connection to a paused gateway does not replace a later write."""

import contextlib
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import nbd
import pytest

from bench.fault_injection import pause_processes
from bench.local_cluster import KIB, MIB
from known_defect import mark_known_defect
from raw_nbd import WRITE, RawNbdClient, encode_request
from support import connect_nbd, run_in_background
from volume_io import assert_content, make_data, run_requests, write_volume

SO_MAX_PACING_RATE = 47


def close_behind_unsent_data(client):
    client.socket.settimeout(0.3)
    with contextlib.suppress(TimeoutError):
        while True:
            client.send_write(MIB, make_data("filler", 64 * KIB))
    client.close()


def test_abandoned_write_behind_a_full_socket_does_not_replace_a_later_write(start_cluster):
    cluster = start_cluster(gateway_count=2)
    uri = cluster.create_volume("volume", 16 * MIB, "gateway1")
    owner_handle = connect_nbd(uri)
    owner_handle.pwrite(make_data("first"), 0)
    client = RawNbdClient(cluster.get_uri("volume", "gateway0"))
    data = make_data("acknowledged")

    with pause_processes(cluster, ["gateway0"]):
        time.sleep(0.1)
        client.send_write(0, make_data("abandoned"))
        close_behind_unsent_data(client)
        write_volume(cluster, "volume", data, gateway="gateway1")
    time.sleep(3)  # gateway0 executes what it has received.
    assert_content(uri, [data])


@pytest.mark.parametrize("gateway", ["gateway0", "gateway1"], ids=["owner", "forwarder"])
def test_write_that_a_closed_socket_delivers_late_does_not_replace_a_later_write(start_cluster, gateway):
    cluster = start_cluster(gateway_count=2)
    uri, data = cluster.create_volume("volume", 16 * MIB, "gateway0"), make_data("acknowledged")
    handle, client = connect_nbd(uri), RawNbdClient(cluster.get_uri("volume", gateway))
    for _ in range(12):  # Linux does not pace the first 10 segments.
        client.send_write(MIB, make_data("filler"))
        client.receive_reply()
    # Each write leaves 2 s after the previous one, and the FIN with the last, as in the recovery from a partition.
    client.socket.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, 2 * KIB)
    with client.cork_socket():
        client.send_write(MIB, make_data("filler"))
    client.receive_reply()
    for offset in (0, MIB):
        client.socket.send(encode_request(WRITE, 0, offset, len(data)) + make_data("abandoned"), socket.MSG_EOR)
    client.close()
    handle.pwrite(data, 0)
    time.sleep(6)
    assert_content(uri, [data])


@pytest.mark.parametrize("is_fenced", [
    pytest.param(False, marks=mark_known_defect("a proxy's connection looks like that of a live client")), True])
def test_write_that_a_proxy_delivers_late_does_not_replace_a_later_write(cluster, is_fenced):
    proxy, data = RawNbdClient(cluster.create_volume("volume", 16 * MIB)), make_data("acknowledged")
    client_socket, proxy_input = socket.socketpair()
    with client_socket:
        client_socket.sendall(encode_request(WRITE, 0, 0, len(data)) + make_data("abandoned"))
    if is_fenced:
        cluster.run_command("volume", "fence", "volume")
    write_volume(cluster, "volume", data)
    with proxy_input, contextlib.suppress(ConnectionError):
        proxy.socket.sendall(proxy_input.recv(MIB))
        proxy.socket.recv(16, socket.MSG_WAITALL)
    time.sleep(1)
    assert_content(cluster.get_uri("volume"), [data])


@pytest.mark.parametrize("older_gateway", ["gateway0", "gateway1"], ids=["owner", "forwarder"])
def test_late_write_of_a_guest_does_not_replace_a_write_after_its_reconnect(start_cluster, older_gateway):
    def get_guest_uri(gateway):
        return urlsplit(cluster.get_uri("volume", gateway))._replace(path=f"/{guest_export_name}").geturl()

    cluster, data = start_cluster(gateway_count=2), make_data("acknowledged")
    uri = cluster.create_volume("volume", 16 * MIB, "gateway0")
    guest_export_name = cluster.query_object("volume", "show", "volume")["guest_export_name"]
    assert connect_nbd(uri).can_multi_conn()
    with contextlib.closing(RawNbdClient(get_guest_uri(older_gateway))) as proxy:
        reconnected = connect_nbd(get_guest_uri("gateway0"))
        assert not reconnected.can_multi_conn()
        reconnected.pwrite(data, 0)
        proxy.send_write(0, make_data("abandoned"))
        with pytest.raises(ConnectionError):
            proxy.receive_reply()
    assert_content(uri, [data])


@pytest.mark.parametrize("transport, has_structured_replies", [("tcp", False), ("tcp", True), ("tls", True)])
def test_probes_leave_the_replies_of_live_clients_intact(start_cluster, transport, has_structured_replies):
    cluster = start_cluster(gateway_count=2, settings=(f"local.nbd_transport={transport}",))
    cluster.create_volume("volume", 24 * MIB)
    uris = [cluster.get_uri("volume", gateway) for gateway in ("gateway0", "gateway0", "gateway1")]
    data = make_data("volume", 24 * MIB)

    def write_part(index):
        handle = nbd.NBD()
        handle.set_request_structured_replies(has_structured_replies)
        handle.set_uri_allow_local_file(True)
        handle.connect_uri(uris[index])
        barrier.wait()
        return run_requests(handle, lambda offset: handle.aio_pwrite(data[offset:offset + 16 * KIB], offset),
                            range(index * 8 * MIB, (index + 1) * 8 * MIB, 16 * KIB), queue_depth=16)

    barrier = threading.Barrier(len(uris), timeout=60)
    with ThreadPoolExecutor(len(uris)) as executor:
        assert all(executor.map(write_part, range(len(uris))))
    assert_content(uris[0], [data])
    cluster.end_processes(["gateway0"], signal.SIGTERM)
    assert "nbd.client_probed" in cluster.get_log_path("gateway0").read_text()


def test_new_connections_fail_no_write_of_a_probed_client(cluster):
    uri = cluster.create_volume("volume", 64 * MIB)
    with run_in_background("fio", "--name=writer", "--ioengine=nbd", f"--uri={uri}", "--rw=randwrite", "--bs=64k",
                           "--iodepth=2", "--numjobs=3", "--size=32M", "--io_size=128M", "--runtime=10") as writer:
        while writer.poll() is None:
            connect_nbd(uri).shutdown()
    assert writer.returncode == 0
