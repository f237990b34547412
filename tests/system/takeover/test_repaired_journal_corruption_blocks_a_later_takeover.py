"""Journal corruption that was repaired, one disk at a time, does not block a later takeover with 4 machines down."""

import signal

from bench.local_cluster import BLOCK_BYTES, MIB
from cluster_control import list_nodes, wait_for_stable_health
from journal_damage import JOURNAL_CLUSTER_SHAPE, WRITE_BYTES, write_and_corrupt_slice
from support import connect_nbd
from volume_io import WITHOUT_LOW_RATE, assert_content, make_data, write_volume


def test_takeover_succeeds_after_6_disks_have_had_a_corrupt_slice(start_cluster):
    cluster = start_cluster(**JOURNAL_CLUSTER_SHAPE, settings=(WITHOUT_LOW_RATE, "gateway.read_timeout=10s"))
    handle = connect_nbd(cluster.create_volume("scratch", MIB, "gateway0"))
    other_uri, data = cluster.create_volume("vm", MIB, "gateway1"), make_data("acknowledged", MIB)
    handle.pread(BLOCK_BYTES, 0)
    for node in list_nodes(6):
        wait_for_stable_health(cluster, 2)
        write_and_corrupt_slice(cluster, handle, make_data(node, WRITE_BYTES), node)
        cluster.restart_processes([node], signal.SIGTERM)
    wait_for_stable_health(cluster, 2)
    write_volume(cluster, "vm", data, gateway="gateway0")
    wait_for_stable_health(cluster, 2)

    cluster.kill_processes(["gateway0", *list_nodes(8, 12)])
    assert_content(other_uri, [data], timeout_seconds=25)
