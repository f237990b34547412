"""Health is not `ok` while a journal slice is corrupt on a node that its gateway cannot reach."""

import time

from bench.local_cluster import BLOCK_BYTES, MIB
from cluster_control import (heal_partition, list_nodes, start_partition, wait_for_redundancy_claim,
                             wait_for_stable_health)
from journal_damage import JOURNAL_CLUSTER_SHAPE, WRITE_BYTES, write_and_corrupt_slice
from support import connect_nbd
from volume_io import WITHOUT_LOW_RATE, assert_content, make_data

SCRUB_PERIOD_SECONDS = 4


def test_corrupt_slice_behind_a_partition_is_repaired_or_reported(start_cluster):
    cluster = start_cluster(**JOURNAL_CLUSTER_SHAPE,
                            settings=(WITHOUT_LOW_RATE, f"controller.scrub_period={SCRUB_PERIOD_SECONDS}s",
                                      "gateway.read_timeout=10s"))
    handle, data = connect_nbd(cluster.create_volume("vm", MIB, "gateway0")), make_data("acknowledged", WRITE_BYTES)
    other_uri = cluster.get_uri("vm", "gateway1")
    handle.pread(BLOCK_BYTES, 0)
    wait_for_stable_health(cluster)
    write_and_corrupt_slice(cluster, handle, data, "node0")
    start_partition(cluster, ["gateway0"], ["node0"])
    time.sleep(4 * SCRUB_PERIOD_SECONDS)
    wait_for_redundancy_claim(cluster, lambda: heal_partition(cluster), 10)

    cluster.kill_processes(["gateway0", *list_nodes(8, 12)])
    assert_content(other_uri, [data], timeout_seconds=25)
