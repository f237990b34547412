"""A node that returns receives the journal's content, also while another of 12 machines is down."""

import time

import pytest

from bench.local_cluster import KIB, MIB
from cluster_control import list_nodes, run_local_command
from support import connect_nbd
from volume_io import WITHOUT_LOW_RATE, assert_content, make_data


@pytest.mark.parametrize("stopped_count", [1, 2])
def test_incomplete_write_is_readable_with_4_machines_down_after_one_has_returned(start_cluster, stopped_count):
    cluster, data = start_cluster(gateway_count=1, settings=(WITHOUT_LOW_RATE,)), make_data("acknowledged", 64 * KIB)
    handle = connect_nbd(uri := cluster.create_volume("vm", 16 * MIB))
    cluster.kill_processes(list_nodes(stopped_count))
    handle.pwrite(data, 0)
    if stopped_count == 1:
        time.sleep(2)  # The last slices arrive.
        cluster.kill_processes(["node1"])
    run_local_command(cluster, "start", "node0")
    time.sleep(25)  # Incomplete batches are rewritten after 10 s.

    cluster.kill_processes(["gateway0", *list_nodes(2, 5)])
    run_local_command(cluster, "start", "gateway0")
    assert_content(uri, [data])
