"""Large writes that wait for a write quorum block no read of another volume."""

import contextlib
import socket
import threading
import time

import nbd

from bench.local_cluster import KIB, MIB
from cluster_control import list_nodes
from known_defect import assert_promise
from raw_nbd import RawNbdClient
from support import connect_nbd
from volume_io import EXTENT_BYTES, make_data, poll_for_reply, write_volume

WRITER_COUNT = 40


@contextlib.contextmanager
def send_in_background(client, payload):
    def send_write():
        with contextlib.suppress(OSError):
            client.send_write(0, payload)

    thread = threading.Thread(target=send_write)
    thread.start()
    try:
        yield
    finally:
        with contextlib.suppress(OSError):
            client.socket.shutdown(socket.SHUT_RDWR)
        thread.join()
        client.close()


def test_writes_without_a_quorum_block_no_degraded_read(cluster):
    uri, data = cluster.create_volume("reader", 64 * MIB), make_data("acknowledged", EXTENT_BYTES)
    write_volume(cluster, "reader", data)
    clients = []
    for index in range(WRITER_COUNT):
        cluster.run_command("volume", "create", f"writer{index}", "--size", 64 * MIB, "--wait-without-limit")
        clients.append(RawNbdClient(cluster.get_uri(f"writer{index}")))
    cluster.wait_for_health("ok")
    cluster.kill_processes(list_nodes(3))
    cluster.wait_for_health("read_only")

    payload = make_data("blocked", 32 * MIB)
    with contextlib.ExitStack() as stack:
        for client in clients:
            stack.enter_context(send_in_background(client, payload))
            time.sleep(0.1)
        time.sleep(6)  # Small requests bypass a waiting large one only for 4 s.
        handle, buffer = connect_nbd(uri), nbd.Buffer(256 * KIB)
        assert_promise(poll_for_reply(handle, handle.aio_pread(buffer, 0), 20), "a degraded read gets no reply")
        large_buffer = nbd.Buffer(32 * MIB)
        assert_promise(poll_for_reply(handle, handle.aio_pread(large_buffer, 0), 20), "a read of 32 MiB gets no reply")
    assert large_buffer.to_bytearray() == data.ljust(32 * MIB, b"\0")
    assert buffer.to_bytearray() == data[:256 * KIB]
