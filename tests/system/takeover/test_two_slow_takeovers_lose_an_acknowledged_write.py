"""A write that one slow takeover has resolved survives the next slow takeover. No disk or machine fails."""

import time

from bench.local_cluster import GIB, KIB, MIB, wait_until
from cluster_control import degrade_nodes, list_losses, list_nodes, poll_until
from support import connect_nbd
from takeover_steps import count_deleted_journals
from volume_io import WITHOUT_LOW_RATE, assert_content, make_data

SLOW_NODES = list_nodes(5)
JOURNALED_DATA = make_data("filler", 256 * KIB)


def fill_journal(handle, offsets_mib):
    for offset_mib in offsets_mib:
        for offset in range(offset_mib * MIB, (offset_mib + 1) * MIB, len(JOURNALED_DATA)):
            handle.pwrite(JOURNALED_DATA, offset)


def run_slow_takeover(cluster, link_bandwidth):
    deleted_count = count_deleted_journals(cluster)
    cluster.kill_processes(["gateway0"])
    degrade_nodes(cluster, SLOW_NODES, "--link-bandwidth", link_bandwidth)
    cluster.start_processes(["gateway0"])
    if poll_until(lambda: list_losses(cluster), 10):
        time.sleep(0.3)  # The second volume is adopted too.
    degrade_nodes(cluster, SLOW_NODES)
    wait_until(lambda: count_deleted_journals(cluster) > deleted_count, "the takeover has finished")


def test_acknowledged_write_survives_two_slow_takeovers(start_cluster):
    # With these disks, the journal is truncated at 128 MiB.
    cluster = start_cluster(disk_size_bytes=2 * GIB, settings=(WITHOUT_LOW_RATE,))
    uri = cluster.create_volume("idle", GIB)
    idle, busy = connect_nbd(uri), connect_nbd(cluster.create_volume("busy", GIB))
    idle.pwrite(make_data("first"), 4 * MIB)
    fill_journal(busy, range(7))
    idle.pwrite(make_data("old", 64 * KIB), 0)
    fill_journal(busy, [*range(7, 82), *[100] * 26])
    data = make_data("acknowledged", 64 * KIB)
    idle.pwrite(data, 0)
    fill_journal(busy, [100] * 8)  # The journal carries the memtable of `idle` forward.
    cluster.wait_for_health("ok")

    # A slow node needs about 1 s, and then 3 s, for each page of 2 MiB.
    for link_bandwidth in ("1900K", "650K"):
        run_slow_takeover(cluster, link_bandwidth)
        assert_content(uri, [data])
