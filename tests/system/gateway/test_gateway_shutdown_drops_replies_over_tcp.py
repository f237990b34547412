"""On SIGTERM a gateway delivers the replies of executed requests, also while its client sends further ones."""

import contextlib
import select
import signal
import time

from bench.local_cluster import KIB, MIB
from cluster_control import send_signal
from known_defect import assert_promise
from raw_nbd import READ, RawNbdClient
from volume_io import make_data, write_volume

QUEUE_DEPTH, READ_BYTES = 16, 256 * KIB


def test_replies_arrive_after_sigterm_at_a_fixed_queue_depth(cluster):
    client = RawNbdClient(cluster.create_volume("volume", 16 * MIB))
    write_volume(cluster, "volume", make_data("acknowledged", READ_BYTES))
    with client.cork_socket():
        unanswered_cookies = {client.send_request(READ, 0, READ_BYTES) for _ in range(QUEUE_DEPTH)}
    assert select.select([client.socket], [], [], 60)[0]
    time.sleep(0.5)  # The other replies are queued.

    send_signal(cluster, ["gateway0"], signal.SIGTERM)
    with contextlib.suppress(ConnectionError):
        while unanswered_cookies:
            time.sleep(0.02)
            unanswered_cookies.discard(client.receive_reply()[0])
            with contextlib.suppress(ConnectionError):
                client.send_request(READ, 0, READ_BYTES)
    assert_promise(not unanswered_cookies, f"{len(unanswered_cookies)} of {QUEUE_DEPTH} requests got no reply")
