"""Of two clients of a volume whose gateways cannot reach each other, one is not served.

Trigger: the owner's client sends a request every 0.1 s, and the two gateways are partitioned from each other. With

--control the owner's client is idle, and the controller then requests a handoff.

Cause: JournalOwner::offer_handoff (src/gateway/ownership/journal_owner.cc) declines while the volume is in local
use, and RoutedSession::forward_query has no route to the owner other than the direct one.
"""

import threading
import time

from cluster_helper import IS_CONTROL, KIB, Cluster, exit_with_verdict
from unix_nbd import NbdClient

DATA = b"acknowledged".ljust(4 * KIB, b".")


def read_until_set(client, has_ended):
    while not has_ended.wait(0.1):
        client.read_data(0, len(DATA))


with Cluster() as cluster:
    cluster.run_command("volume", "create", "vm", "--size", "16M")
    local_client = NbdClient(cluster.get_uri("vm", "gateway0"))
    assert local_client.write_data(0, DATA) == 0
    forwarded_client, has_ended = NbdClient(cluster.get_uri("vm", "gateway1")), threading.Event()
    reader = threading.Thread(target=read_until_set, args=(local_client, has_ended))
    if IS_CONTROL:
        has_ended.set()
    reader.start()
    try:
        cluster.run_local("partition", "--from", "gateway0", "--to", "gateway1")
        start_time = time.monotonic()
        result = forwarded_client.read_data(0, len(DATA))
        seconds = time.monotonic() - start_time
    finally:
        has_ended.set()
        reader.join()
exit_with_verdict(
    result != DATA,
    "the read through the second gateway "
    + ("returned the data" if result == DATA else f"failed with errno {result!r:.20}")
    + f" after {seconds:.0f} s",
)
