"""Volumes leave a restarted gateway that cannot finish their takeover."""

import signal

from bench.local_cluster import BLOCK_BYTES, MIB, wait_until
from cluster_control import CONTROLLERS, list_nodes, poll_until, start_partition
from inspection import find_log_events
from known_defect import assert_promise
from volume_io import assert_content, make_data, try_request, write_volume

DATA = make_data("acknowledged")


def start_cluster_with_volume(start_cluster):
    cluster = start_cluster(gateway_count=2, settings=("gateway.write_timeout=5s",))
    cluster.create_volume("volume", 16 * MIB)
    write_volume(cluster, "volume", DATA, gateway="gateway0")
    cluster.wait_for_health("ok")
    return cluster


def assert_fence_succeeds(cluster):
    assert_promise(poll_until(lambda: cluster.try_command("volume", "fence", "volume").returncode == 0, 30),
                   "`volume fence` keeps failing")
    assert_content(cluster.get_uri("volume", "gateway1"), [DATA])


def test_volume_leaves_a_restarted_gateway_that_reaches_9_machines(start_cluster):
    cluster = start_cluster_with_volume(start_cluster)
    start_partition(cluster, ["gateway0"], list_nodes(3))
    wait_until(lambda: cluster.get_health() != "ok", "the gateway has noticed the partition")
    cluster.restart_processes(["gateway0"], signal.SIGTERM)
    poll_until(lambda: find_log_events(cluster, "gateway0", "journal_recovered"), 5)
    assert_promise(poll_until(lambda: try_request(write_volume, cluster, "volume", DATA, BLOCK_BYTES, "gateway1"), 35),
                   "writes through a gateway that reaches all machines keep failing")
    assert_fence_succeeds(cluster)


def test_volume_leaves_a_recoverer_that_is_cut_off_from_the_controllers(start_cluster):
    cluster = start_cluster_with_volume(start_cluster)
    cluster.restart_processes(["gateway0"])
    wait_until(lambda: find_log_events(cluster, "gateway", "takeover_started"), "the takeover has started")
    start_partition(cluster, ["gateway0"], CONTROLLERS)
    assert_fence_succeeds(cluster)
