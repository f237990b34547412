"""Deleting a snapshot does not take more space than it frees, also beside 99 snapshots that share one index."""

import time

from bench.local_cluster import MIB
from cluster_control import poll_until
from known_defect import assert_promise
from snapshot_space import create_fragmented_volume, write_blocks

TOLERATED_GROWTH_BYTES = 32 * MIB


def get_stable_used_bytes(cluster):
    """Returns used_bytes once it has changed by at most 1 MiB in 6 s."""
    def is_stable():
        samples.append(cluster.get_status()["used_bytes"])
        return len(samples) > 6 and max(samples[-6:]) - min(samples[-6:]) <= MIB

    samples = []
    poll_until(is_stable, 60, interval_seconds=1)
    return samples[-1]


def test_snapshot_deletion_does_not_increase_the_used_space(start_cluster):
    cluster = start_cluster(settings=("gateway.idle_timeout=2s",))
    uri, blocks = create_fragmented_volume(cluster)
    write_blocks(uri, [block for index, block in enumerate(blocks[:5120]) if index % 10])  # This leaves sparse chunks.
    time.sleep(6)  # The idle volume merges its index.
    for index in range(99):
        cluster.run_command("snapshot", "create", "data", f"daily{index}")
    previous_bytes = get_stable_used_bytes(cluster)

    cluster.run_command("snapshot", "delete", "data", "old")
    poll_until(lambda: cluster.get_status()["used_bytes"] > previous_bytes + TOLERATED_GROWTH_BYTES, 25)
    growth_bytes = get_stable_used_bytes(cluster) - previous_bytes
    assert_promise(growth_bytes <= TOLERATED_GROWTH_BYTES, f"the used space grew by {growth_bytes // MIB} MiB")
