"""NBD_CMD_DISC and a gateway's shutdown finish the writes that wait for the volume's I/O limit."""

import contextlib
import signal
import time

import pytest

from bench.local_cluster import MIB
from raw_nbd import RawNbdClient

DISCONNECT, WRITE_COUNT = 2, 36


@pytest.mark.parametrize("is_shutdown", [False, True])
def test_throttled_writes_are_answered_before_the_close(start_cluster, is_shutdown):
    cluster = start_cluster()
    cluster.run_command("volume", "create", "vm", "--size", "64M", "--bandwidth", "1M")
    client, reply_count = RawNbdClient(cluster.get_uri("vm")), 0
    for index in range(WRITE_COUNT):
        client.send_write(index * MIB, b"x" * MIB)
    if is_shutdown:
        time.sleep(2)  # The gateway reads the last write.
        cluster.end_processes(["gateway0"], signal.SIGTERM)
    else:
        client.send_request(DISCONNECT, 0, 0)
    with contextlib.suppress(ConnectionResetError):
        while client.receive_reply():
            reply_count += 1
    assert reply_count == WRITE_COUNT
