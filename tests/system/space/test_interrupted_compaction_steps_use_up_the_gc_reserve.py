"""A full cluster frees a snapshot's garbage, also if further snapshots are deleted between the compaction's steps."""

import random
import time

from bench.local_cluster import BLOCK_BYTES, GIB, MIB
from cluster_control import get_volume, poll_until
from full_cluster_steps import Filler, create_snapshots_with_distinct_bases, trim_blocks
from inspection import get_event_count
from known_defect import assert_promise
from snapshot_space import write_blocks

BLOCK_COUNT = 131072


def test_garbage_is_freed_after_deletions_between_compaction_steps(start_cluster):
    cluster = start_cluster(disk_size_bytes=128 * MIB, settings=("gateway.write_timeout=3s", "gateway.idle_timeout=1s"))
    uri, generator = cluster.create_volume("data", GIB), random.Random(1)
    write_blocks(uri, generator.sample(range(BLOCK_COUNT), BLOCK_COUNT))
    cluster.run_command("snapshot", "create", "data", "old")
    trim_blocks(uri, sorted(generator.sample(range(BLOCK_COUNT), BLOCK_COUNT * 3 // 10)))
    create_snapshots_with_distinct_bases(cluster, 50, range(BLOCK_COUNT, BLOCK_COUNT + 5000, 2))
    names = [f"hourly{index}" for index in range(20)]
    for name in names:
        cluster.run_command("snapshot", "create", "data", name)
    Filler(cluster)

    cluster.run_command("snapshot", "delete", "data", "old")  # This makes 154 MiB garbage.
    deadline, step_count = time.monotonic() + 40, 0
    while names and time.monotonic() < deadline:
        previous_count = step_count
        step_count = get_event_count(cluster, "gateway0", "snapshot.compaction_step_committed")
        if step_count > previous_count:
            cluster.run_command("snapshot", "delete", "data", names.pop())
    assert_promise(poll_until(lambda: get_volume(cluster, "data")["stored_bytes"] < BLOCK_COUNT * BLOCK_BYTES, 90),
                   f"the volume still stores {get_volume(cluster, 'data')['stored_bytes'] // MIB} MiB")
