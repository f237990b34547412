"""After a crash loop, a gateway waits for one lease, and not for one per restart."""

import time

from bench.local_cluster import MIB
from known_defect import assert_promise
from volume_io import assert_content, make_data, write_volume

RESTART_COUNT = 14
LEASE_SECONDS = 3


def test_restarts_during_a_takeover_do_not_add_a_lease_each(start_cluster):
    cluster = start_cluster(gateway_count=2)
    uri, data = cluster.create_volume("volume", 16 * MIB, "gateway0"), make_data("acknowledged")
    write_volume(cluster, "volume", data, gateway="gateway0")
    cluster.wait_for_health("ok")
    for _ in range(RESTART_COUNT):
        cluster.restart_processes(["gateway0"])
        start_time = time.monotonic()
        time.sleep(0.7)  # It opens a journal.

    assert_content(uri, [data], timeout_seconds=120)
    lease_count = (time.monotonic() - start_time) / LEASE_SECONDS
    assert_promise(lease_count < RESTART_COUNT * 2 / 3, f"the volume was served after {lease_count:.0f} leases")
