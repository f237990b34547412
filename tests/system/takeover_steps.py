"""Builds the states in which a takeover cannot decide whether a write was acknowledged."""

from bench.local_cluster import BLOCK_BYTES, MIB
from cluster_control import has_undecided_blocks, heal_partition, list_nodes, poll_until, start_partition
from inspection import find_log_events
from support import connect_nbd
from volume_io import make_data, read_with_retries, wait_for_uri

VOLUME_BYTES = 16 * MIB
PARTITIONED_NODES = list_nodes(3)
CRASHED_NODES = list_nodes(3, 6)


def crash_after_write_with_10_slices(cluster, name, write_bytes):
    """On 13 machines, kills gateway0 and CRASHED_NODES, which leaves 7 slices of an overwrite. Returns its data."""
    handle = connect_nbd(cluster.create_volume(name, VOLUME_BYTES, "gateway0"))
    handle.pwrite(make_data("old", write_bytes), 0)
    cluster.wait_for_health("ok")
    start_partition(cluster, ["gateway0"], PARTITIONED_NODES)
    handle.pwrite(make_data("lane switch"), 2 * MIB)
    data = make_data("acknowledged", write_bytes)
    handle.pwrite(data, 0)
    cluster.kill_processes(["gateway0", *CRASHED_NODES])
    heal_partition(cluster)
    return data


def poll_for_takeover(cluster, name, gateway):
    """Waits until the last block is served, and then briefly for a report of undecided blocks. Neither need occur."""
    read_with_retries(wait_for_uri(cluster, name, gateway), BLOCK_BYTES, VOLUME_BYTES - BLOCK_BYTES, timeout_seconds=10)
    poll_until(lambda: has_undecided_blocks(cluster), 3)


def count_deleted_journals(cluster):
    return len(find_log_events(cluster, "controller", "journal_deleted"))
