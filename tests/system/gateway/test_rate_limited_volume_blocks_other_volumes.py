"""Requests that wait for one volume's bandwidth limit block no other volume, also after their clients have left."""

import contextlib
import select
import time

import nbd

from bench.local_cluster import GIB, KIB, MIB
from known_defect import assert_promise
from raw_nbd import READ, RawNbdClient
from support import connect_nbd
from volume_io import make_data, poll_for_reply


def test_reads_at_a_bandwidth_limit_block_no_other_volume(cluster):
    limited_uri, other_uri = cluster.create_volume("limited", GIB), cluster.create_volume("other", 64 * MIB)
    cluster.run_command("volume", "limit", "limited", "--bandwidth", MIB)
    for _ in range(40):
        with contextlib.closing(RawNbdClient(limited_uri)) as client:
            for index in range(3):
                client.send_request(READ, index * 32 * MIB, 32 * MIB)
            time.sleep(0.05)
    time.sleep(6)  # Small requests bypass a waiting large one only for 4 s.

    handle = connect_nbd(other_uri)
    assert_promise(poll_for_reply(handle, handle.aio_pwrite(make_data("other", 256 * KIB), 0), 20),
                   "a write of another volume gets no reply")


def test_many_limited_volumes_hold_neither_the_memory_nor_the_permits_of_another(cluster):
    other_uri = cluster.create_volume("other", 64 * MIB)
    sockets = []
    with contextlib.ExitStack() as stack:
        for index in range(40):
            volume = cluster.api.post("/v1/volumes", {"name": f"limited{index}", "size_bytes": 64 * MIB,
                                                      "bandwidth_limit_bytes": MIB})
            uri = f"{other_uri.rpartition('/')[0]}/{volume['export_name']}"
            client = stack.enter_context(contextlib.closing(RawNbdClient(uri)))
            # The first read starts at once, and the limit then delays the second for 32 s.
            for _ in range(2):
                client.send_request(READ, 0, 32 * MIB)
            client.receive_reply()
            sockets.append(client.socket)

        handle = connect_nbd(other_uri)
        cookies = [handle.aio_pread(nbd.Buffer(32 * MIB), 0) for _ in range(2)]
        assert all(poll_for_reply(handle, cookie, 60) for cookie in cookies)
        assert select.select(sockets, [], [], 0)[0] == [], "the other volume has waited for a limited read"
