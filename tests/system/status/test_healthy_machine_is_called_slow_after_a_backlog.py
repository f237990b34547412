"""A backlog of large reads on equal links makes no machine slow."""

import pytest

from bench.local_cluster import MIB
from cluster_control import poll_until
from inspection import find_log_events
from known_defect import assert_promise, mark_known_defect
from support import create_filled_load

BACKLOG_COUNT = 5


@pytest.mark.long
@mark_known_defect("the last busy link is marked slow in 1 of 9 simulations of this load", depends_on_timing=True)
def test_no_machine_is_slow_when_a_backlog_ends(start_cluster):
    cluster = start_cluster(machine_count=13, gateway_count=8)
    load = create_filled_load(cluster, 16, 4 * MIB)
    cluster.set_throttle(0, MIB)
    for _ in range(BACKLOG_COUNT):
        load.run("--sizes", "1M", "--write-percent", 0, "--depth", 50, "--duration", 5, "--timeout", 300)
        is_marked = poll_until(lambda: find_log_events(cluster, "controller", "machine_slow"), 5)
        assert_promise(not is_marked, find_log_events(cluster, "controller", "machine_slow"))
