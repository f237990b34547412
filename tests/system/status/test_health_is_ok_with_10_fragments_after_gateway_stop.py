"""Health is not `ok` while the chunks that a stopped gateway has left have 10 fragments."""

import signal

from bench.local_cluster import MIB
from cluster_control import heal_partition, list_nodes, start_partition, wait_for_stable_health
from volume_io import EXTENT_BYTES, assert_content, make_data, write_volume


def test_four_failures_at_health_ok_after_a_gateway_stop_lose_nothing(start_cluster):
    cluster = start_cluster(gateway_count=2, settings=("gateway.read_timeout=10s",))
    uri = cluster.create_volume("volume", 64 * MIB, "gateway0")
    write_volume(cluster, "volume", make_data("first"), gateway="gateway0")
    cluster.wait_for_health("ok")
    data = make_data("acknowledged", 4 * EXTENT_BYTES)

    start_partition(cluster, ["gateway0"], ["node2", "node3"])
    write_volume(cluster, "volume", data, gateway="gateway0")
    cluster.end_processes(["gateway0"], signal.SIGTERM)
    heal_partition(cluster)
    wait_for_stable_health(cluster, 2)
    cluster.kill_processes(list_nodes(4, 8))
    cluster.start_processes(["gateway0"])
    assert_content(uri, [data], timeout_seconds=30)
