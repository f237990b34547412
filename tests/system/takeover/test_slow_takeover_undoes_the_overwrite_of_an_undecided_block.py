"""An acknowledged overwrite of an undecided block survives a takeover to which 5 nodes deliver their pages late."""

import time

import pytest

from bench.local_cluster import KIB
from cluster_control import degrade_nodes, list_losses, list_nodes, poll_until
from takeover_steps import VOLUME_BYTES, count_deleted_journals
from volume_io import JOURNAL_WRITE_SIZES, assert_content, make_data, open_uri, try_request, write_volume

SLOW_NODES = list_nodes(5)


def start_slow_takeover(cluster, write_bytes):
    """Returns whether it reports undecided blocks. It may wait for the pages instead."""
    cluster.kill_processes(["gateway0"])
    degrade_nodes(cluster, SLOW_NODES, "--max-packet-size", 8 * KIB + write_bytes // 8)  # A slice of one write fits.
    cluster.start_processes(["gateway0"])
    return poll_until(lambda: any(loss["volume"] == "volume" for loss in list_losses(cluster)), 10)


def overwrite_blocks(uri, data):
    with open_uri(uri) as handle:
        for _ in range(64):
            handle.pwrite(data, 0)


@JOURNAL_WRITE_SIZES
@pytest.mark.parametrize("retains_journal", [False, True], ids=["deleted_journal", "retained_journal"])
def test_overwrite_of_an_undecided_block_survives_a_slow_takeover(start_cluster, retains_journal, write_bytes):
    cluster = start_cluster(settings=("gateway.read_timeout=10s", "gateway.write_timeout=10s"))
    uri = cluster.create_volume("volume", VOLUME_BYTES)
    cluster.create_volume("other", VOLUME_BYTES)
    write_volume(cluster, "volume", make_data("old", write_bytes))
    write_volume(cluster, "other", make_data("other", 256 * KIB))  # Each disk's page now exceeds the packet limit.
    cluster.wait_for_health("ok")

    data = make_data("overwrite", write_bytes)
    if not (start_slow_takeover(cluster, write_bytes) and try_request(overwrite_blocks, uri, data)):
        degrade_nodes(cluster, SLOW_NODES)
        cluster.wait_for_health("ok")
        overwrite_blocks(uri, data)
    time.sleep(1)
    if not retains_journal:
        degrade_nodes(cluster, SLOW_NODES)
        poll_until(lambda: count_deleted_journals(cluster) > 0, 30)
    cluster.try_command("snapshot", "create", "volume", "flush")
    time.sleep(0.5)  # The journal stores its commit watermark.

    start_slow_takeover(cluster, write_bytes)
    degrade_nodes(cluster, SLOW_NODES)
    poll_until(lambda: cluster.get_health() == "ok", 20)
    assert_content(uri, [data])
