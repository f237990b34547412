"""With a write quorum, undecided batches block only their own blocks, however many journals have one."""

import time
from concurrent.futures import ThreadPoolExecutor

from bench.local_cluster import GIB, KIB, MIB
from cluster_control import heal_partition, poll_until, start_partition
from inspection import find_log_events
from known_defect import assert_promise
from support import connect_nbd
from takeover_steps import CRASHED_NODES, PARTITIONED_NODES
from volume_io import WITHOUT_LOW_RATE, make_data, read_with_retries

WRITE_BYTES = 256 * KIB  # The largest that goes through the journal.
DEAD_GATEWAYS = [f"gateway{index}" for index in range(1, 5)]


def test_volumes_of_4_dead_gateways_are_served_with_10_machines(start_cluster):
    def fill_journal(name):
        handle = connect_nbd(cluster.create_volume(name, GIB, name))
        for offset in range(0, 120 * MIB, WRITE_BYTES):
            handle.pwrite(data, offset)
        return handle

    def is_readable(name):
        return read_with_retries(cluster.get_uri(name, "gateway0"), len(data), timeout_seconds=0) == data

    cluster = start_cluster(machine_count=13, disk_size_bytes=4 * GIB, gateway_count=5,
                            settings=(WITHOUT_LOW_RATE, "gateway.read_timeout=10s"))
    data = make_data("12 slices", WRITE_BYTES)
    with ThreadPoolExecutor() as pool:
        handles = list(pool.map(fill_journal, DEAD_GATEWAYS))
    cluster.wait_for_health("ok")
    start_partition(cluster, DEAD_GATEWAYS, PARTITIONED_NODES)
    for label in ("lane switch", "10 slices"):
        for handle in handles:
            handle.pwrite(make_data(label, 64 * KIB), 512 * MIB)
    cluster.kill_processes([*DEAD_GATEWAYS, *CRASHED_NODES])
    crash_time = time.monotonic()
    heal_partition(cluster)

    poll_until(lambda: len(find_log_events(cluster, "gateway", "journal_recovered")) >= len(DEAD_GATEWAYS), 50, 1)
    with ThreadPoolExecutor() as pool:
        results = dict(zip(DEAD_GATEWAYS, pool.map(is_readable, DEAD_GATEWAYS)))
    assert_promise(all(results.values()), f"readable {time.monotonic() - crash_time:.0f} s after the crash: {results}")
