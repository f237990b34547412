"""A full cluster frees a snapshot's garbage, also if 40 snapshots have distinct index bases that share a segment."""

import random

from bench.local_cluster import GIB, MIB
from full_cluster_steps import Filler, create_snapshots_with_distinct_bases, trim_blocks
from snapshot_space import write_blocks

BLOCK_COUNT = 400_000  # They fill the first segment.


def test_writes_resume_after_a_snapshot_deletion_beside_bases_that_share_a_segment(start_cluster):
    cluster = start_cluster(disk_size_bytes=288 * MIB, settings=("gateway.write_timeout=3s", "gateway.idle_timeout=1s"))
    uri, generator = cluster.create_volume("data", 2 * GIB), random.Random(1)
    blocks = generator.sample(range(BLOCK_COUNT), BLOCK_COUNT)
    write_blocks(uri, blocks + generator.sample(range(BLOCK_COUNT, BLOCK_COUNT + 40_000), 40_000))
    cluster.run_command("snapshot", "create", "data", "old")
    trim_blocks(uri, generator.sample(blocks[:50_000], 40_000))
    create_snapshots_with_distinct_bases(cluster, 40, range(BLOCK_COUNT + 50_000, BLOCK_COUNT + 64_000, 2))
    filler = Filler(cluster)

    cluster.run_command("snapshot", "delete", "data", "old")  # This makes 156 MiB garbage.
    filler.assert_writes_resume(16 * MIB)
