"""A read of fragmented blocks gets its error after `gateway.read_timeout`."""

import contextlib

import nbd

from bench.fault_injection import pause_processes
from bench.local_cluster import BLOCK_BYTES, MIB
from cluster_control import list_nodes
from known_defect import assert_promise
from support import connect_nbd
from volume_io import make_data, poll_for_reply

READ_TIMEOUT_SECONDS = 25  # The default. The defect did not show with 4 or 8.


def test_fragmented_read_without_a_quorum_is_answered_after_the_read_timeout(start_cluster):
    cluster = start_cluster(settings=(f"gateway.read_timeout={READ_TIMEOUT_SECONDS}s",))
    handle = connect_nbd(cluster.create_volume("vm", 16 * MIB))
    handle.pwrite(make_data("extent", MIB), 0)
    for offset in range(0, MIB, 2 * BLOCK_BYTES):
        handle.pwrite(make_data("overwrite"), offset)
    cluster.wait_for_health("ok")

    with pause_processes(cluster, list_nodes(5)), contextlib.suppress(nbd.Error):
        assert_promise(poll_for_reply(handle, handle.aio_pread(nbd.Buffer(MIB), 0), 2 * READ_TIMEOUT_SECONDS),
                       "the read has no reply after twice its timeout")
