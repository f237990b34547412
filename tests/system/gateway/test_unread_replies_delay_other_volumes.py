"""Clients that do not read the replies of their large reads do not delay the small reads of another volume."""

import contextlib
import time

import pytest

from bench.local_cluster import BLOCK_BYTES, MIB
from known_defect import assert_promise
from raw_nbd import READ, RawNbdClient
from support import connect_nbd
from volume_io import EXTENT_BYTES, write_extents

CLIENT_COUNT, READ_BYTES = 240, 24 * MIB
MAX_ADDED_SECONDS = 0.5


def measure_max_latency(handle, duration_seconds):
    max_seconds, deadline = 0, time.monotonic() + duration_seconds
    while (start_time := time.monotonic()) < deadline:
        handle.pread(BLOCK_BYTES, 0)
        max_seconds = max(max_seconds, time.monotonic() - start_time)
        time.sleep(0.01)
    return max_seconds


@pytest.mark.long
def test_unread_replies_do_not_delay_a_small_read_of_another_volume(cluster):
    busy_uri, other_uri = cluster.create_volume("busy", READ_BYTES), cluster.create_volume("other", EXTENT_BYTES)
    write_extents(busy_uri, READ_BYTES // EXTENT_BYTES)
    write_extents(other_uri, 1)
    handle = connect_nbd(other_uri)
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(contextlib.closing(RawNbdClient(busy_uri))) for _ in range(CLIENT_COUNT)]
        idle_seconds = measure_max_latency(handle, 5)
        for client in clients:
            client.send_request(READ, 0, READ_BYTES)
        busy_seconds = measure_max_latency(handle, 20)
    assert_promise(busy_seconds < idle_seconds + MAX_ADDED_SECONDS,
                   f"a read took {busy_seconds:.2f} s, against at most {idle_seconds:.2f} s before")
