"""A new I/O limit applies within seconds to an idle forwarded connection, also if its gateway has many of them."""

import time

import pytest

from bench.local_cluster import BLOCK_BYTES, MIB
from known_defect import assert_promise
from raw_nbd import READ, RawNbdClient

REQUEST_COUNT = 100
REQUESTS_PER_SECOND = 10


@pytest.mark.long
@pytest.mark.parametrize("volume_count", [pytest.param(200, id="many"), pytest.param(4, id="control")])
def test_new_limit_applies_to_each_idle_connection(start_cluster, volume_count):
    cluster = start_cluster(gateway_count=2)
    owner_clients, clients = [], []
    for index in range(volume_count):
        owner_clients.append(RawNbdClient(cluster.create_volume(f"vm{index}", 16 * MIB, "gateway0")))
        clients.append(RawNbdClient(cluster.get_uri(f"vm{index}", "gateway1")))
    limited_indexes = range(0, volume_count, volume_count // 4)
    for index in limited_indexes:
        cluster.run_command("volume", "limit", f"vm{index}", "--iops", REQUESTS_PER_SECOND)
    time.sleep(4)

    for index in limited_indexes:
        with clients[index].cork_socket():
            for block in range(REQUEST_COUNT):
                clients[index].send_request(READ, block * BLOCK_BYTES, 16)
    time.sleep(4)
    reply_counts = [len(clients[index].socket.recv(MIB)) // 32 for index in limited_indexes]
    assert_promise(max(reply_counts) < REQUEST_COUNT,
                   f"{reply_counts} reads completed within 4 s at --iops {REQUESTS_PER_SECOND}")
