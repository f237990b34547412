"""The background pass finds a corrupt journal slice, so that health `ok` again means that 4 machines can fail."""

import time

from bench.local_cluster import BLOCK_BYTES, MIB
from cluster_control import list_nodes, wait_for_stable_health
from journal_damage import JOURNAL_CLUSTER_SHAPE, WRITE_BYTES, write_and_corrupt_slice
from support import connect_nbd
from volume_io import WITHOUT_LOW_RATE, assert_content, make_data

SCRUB_PERIOD_SECONDS = 4


def test_corrupt_journal_slice_is_repaired_by_the_background_pass(start_cluster):
    cluster = start_cluster(**JOURNAL_CLUSTER_SHAPE,
                            settings=(WITHOUT_LOW_RATE, f"controller.scrub_period={SCRUB_PERIOD_SECONDS}s",
                                      "gateway.read_timeout=10s"))
    handle, data = connect_nbd(cluster.create_volume("vm", MIB, "gateway0")), make_data("acknowledged", WRITE_BYTES)
    other_uri = cluster.get_uri("vm", "gateway1")
    handle.pread(BLOCK_BYTES, 0)
    wait_for_stable_health(cluster)
    write_and_corrupt_slice(cluster, handle, data, "node0")
    time.sleep(4 * SCRUB_PERIOD_SECONDS)
    wait_for_stable_health(cluster)

    cluster.kill_processes(["gateway0", *list_nodes(8, 12)])
    assert_content(other_uri, [data], timeout_seconds=25)
