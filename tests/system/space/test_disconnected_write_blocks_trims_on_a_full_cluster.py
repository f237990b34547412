"""A waiting write of a client that has closed its socket does not keep a full cluster from being trimmed."""

import time

import pytest

from bench.local_cluster import BLOCK_BYTES, GIB, MIB
from cluster_control import get_volume
from known_defect import assert_promise
from raw_nbd import RawNbdClient
from support import connect_nbd
from volume_io import make_data, open_uri, poll_for_reply, try_request

DISCONNECT = 2


@pytest.mark.parametrize("gateway, sends_disconnect", [
    pytest.param("gateway0", True, id="disconnect"),
    pytest.param("gateway1", False, id="forwarded")])
def test_trim_is_answered_after_the_writer_has_closed(start_cluster, gateway, sends_disconnect):
    cluster = start_cluster(gateway_count=2, disk_size_bytes=64 * MIB, settings=("gateway.write_timeout=2s",))
    uri, data, refusal_count = cluster.create_volume("vm", GIB, "gateway0"), make_data("filler", 4 * MIB), 0
    with open_uri(uri) as handle:
        for offset in range(0, GIB, len(data)):
            refusal_count = 0 if try_request(handle.pwrite, data, offset) else refusal_count + 1
            if refusal_count == 3:
                break
        cluster.wait_for_health("read_only")
        cluster.run_command("volume", "limit", "vm", "--wait-without-limit")
        time.sleep(2)
        client = RawNbdClient(cluster.get_uri("vm", gateway))
        handle.pread(BLOCK_BYTES, 0)  # This keeps the volume on gateway0.
        client.send_write(0, make_data("waiting"))
        time.sleep(1)
        if sends_disconnect:
            client.send_request(DISCONNECT, 0, 0)
        client.close()

    successor = connect_nbd(uri)
    is_answered = poll_for_reply(successor, successor.aio_trim(GIB, 0), 45)
    assert_promise(is_answered, f"the trim has no reply after 45 s; health is {cluster.get_health()}, "
                                f"and the clients are {get_volume(cluster, 'vm')['clients']}")
