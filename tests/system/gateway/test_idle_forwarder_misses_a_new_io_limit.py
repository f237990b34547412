"""A new I/O limit applies to a connection that was idle on a forwarding gateway."""

import time

import pytest

from bench.local_cluster import BLOCK_BYTES, GIB
from known_defect import assert_promise
from raw_nbd import READ, RawNbdClient
from volume_io import make_data, write_volume

REQUEST_COUNT = 500
REQUESTS_PER_SECOND = 50


@pytest.mark.parametrize("gateway", [
    pytest.param("gateway1", id="forwarder"),
    pytest.param("gateway0", id="control")])
def test_new_limit_applies_to_an_idle_connection(start_cluster, gateway):
    cluster = start_cluster(gateway_count=2)
    cluster.create_volume("vm", GIB)
    write_volume(cluster, "vm", make_data("old"), gateway="gateway0")
    client = RawNbdClient(cluster.get_uri("vm", gateway))
    cluster.run_command("volume", "limit", "vm", "--iops", REQUESTS_PER_SECOND)
    time.sleep(5)

    start_time = time.monotonic()
    with client.cork_socket():
        for index in range(REQUEST_COUNT):
            client.send_request(READ, index * BLOCK_BYTES, BLOCK_BYTES)
    assert not any(client.receive_reply()[1] for _ in range(REQUEST_COUNT))
    elapsed_seconds = time.monotonic() - start_time
    assert_promise(elapsed_seconds > REQUEST_COUNT / REQUESTS_PER_SECOND / 2,
                   f"{REQUEST_COUNT} reads took {elapsed_seconds:.2f} s at --iops {REQUESTS_PER_SECOND}")
