"""A large write that cannot reach 10 machines gets its error after `gateway.write_timeout`."""

import contextlib
import signal
import time

import nbd

from bench.local_cluster import MIB
from cluster_control import degrade_nodes, list_nodes
from known_defect import assert_promise
from support import connect_nbd
from volume_io import EXTENT_BYTES, make_data, poll_for_reply, try_read

WRITE_TIMEOUT_SECONDS = 5


def test_large_write_without_a_quorum_is_answered_after_the_write_timeout(start_cluster):
    cluster = start_cluster(settings=(f"gateway.write_timeout={WRITE_TIMEOUT_SECONDS}s",))
    handle, data = connect_nbd(cluster.create_volume("vm", 64 * MIB)), make_data("write", EXTENT_BYTES)
    handle.pwrite(data, 0)
    cluster.wait_for_health("ok")
    degrade_nodes(cluster, list_nodes(2), "--max-packet-size", 1500)
    for _ in range(6):  # The gateway finds these nodes slow.
        time.sleep(1)
        try_read(handle, EXTENT_BYTES)

    cluster.end_processes(["node2"], signal.SIGTERM)
    with contextlib.suppress(nbd.Error):
        assert_promise(poll_for_reply(handle, handle.aio_pwrite(data, 0), 5 * WRITE_TIMEOUT_SECONDS),
                       "the write has no reply after 5 times its timeout")
