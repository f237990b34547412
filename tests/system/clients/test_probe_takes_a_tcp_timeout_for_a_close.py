"""A TCP client that has timed out still prevents a rollback, also if the gateway had stopped reading its requests."""

import time

import pytest

from bench.local_cluster import BLOCK_BYTES, GIB, KIB, wait_until
from cluster_control import get_volume
from known_defect import assert_promise
from raw_nbd import READ, RawNbdClient
from volume_io import make_data, write_volume


@pytest.mark.parametrize("write_count", [
    pytest.param(520, id="back_pressure"),
    pytest.param(500, id="control")])
def test_timed_out_client_prevents_a_rollback(cluster, write_count):
    uri = cluster.create_volume("vm", GIB)
    cluster.run_command("snapshot", "create", "vm", "old")
    client = RawNbdClient(uri)
    write_volume(cluster, "vm", make_data("other connection"))
    # The client reads no reply. This one exceeds its receive window, and fits in the gateway's send buffer.
    client.send_request(READ, 0, 512 * KIB)
    time.sleep(0.5)
    for index in range(write_count):
        client.send_write(index * BLOCK_BYTES, make_data("queued", 512))
    time.sleep(30)
    wait_until(lambda: get_volume(cluster, "vm")["connection_count"] == 0, "the gateway has closed the connection")

    clients = get_volume(cluster, "vm")["clients"]
    result = cluster.try_command("snapshot", "rollback", "vm", "old")
    RawNbdClient(uri).close()
    assert_promise(result.returncode == 1, f"clients is {clients}, the rollback succeeded, and the client reconnected")
