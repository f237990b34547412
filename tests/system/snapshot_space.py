"""Gives a volume an index that is large relative to its data."""

import random

from bench.local_cluster import BLOCK_BYTES, GIB
from volume_io import make_data, open_uri, run_requests

BLOCK_COUNT = GIB // BLOCK_BYTES


def write_blocks(uri, blocks):
    data = make_data("block")
    with open_uri(uri) as handle:
        assert run_requests(handle, lambda block: handle.aio_pwrite(data, block * BLOCK_BYTES), blocks)


def create_fragmented_volume(cluster):
    """Writes the volume `data` in random order, and takes its snapshot `old`. Returns the URI and that order."""
    uri, blocks = cluster.create_volume("data", GIB), random.Random(1).sample(range(BLOCK_COUNT), BLOCK_COUNT)
    write_blocks(uri, blocks)
    cluster.run_command("snapshot", "create", "data", "old")
    return uri, blocks
