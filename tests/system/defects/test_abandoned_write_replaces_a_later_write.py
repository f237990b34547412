"""A write whose client has closed its connection to a paused gateway does not replace a later write."""

import contextlib
import time

from bench.fault_injection import pause_processes
from bench.local_cluster import KIB, MIB
from known_defect import mark_known_defect
from raw_nbd import RawNbdClient
from support import connect_nbd
from volume_io import assert_content, make_data, write_volume


@mark_known_defect("the client's FIN waits behind unsent data, so its write is executed", depends_on_timing=True)
def test_abandoned_write_behind_a_full_socket_does_not_replace_a_later_write(start_cluster):
    cluster = start_cluster(gateway_count=2)
    uri = cluster.create_volume("volume", 16 * MIB, "gateway1")
    owner_handle = connect_nbd(uri)
    owner_handle.pwrite(make_data("first"), 0)
    client = RawNbdClient(cluster.get_uri("volume", "gateway0"))
    data, filler = make_data("acknowledged"), make_data("filler", 64 * KIB)

    with pause_processes(cluster, ["gateway0"]):
        time.sleep(0.1)
        client.send_write(0, make_data("abandoned"))
        client.socket.settimeout(0.3)
        with contextlib.suppress(TimeoutError):
            while True:
                client.send_write(MIB, filler)
        client.close()
        write_volume(cluster, "volume", data, gateway="gateway1")
    time.sleep(3)  # gateway0 executes what it has received.
    assert_content(uri, [data])
