"""Clones on one gateway share the blocks that they read from their image."""

import os
from concurrent.futures import ThreadPoolExecutor

from bench.local_cluster import BLOCK_BYTES, MIB
from bench.process_metrics import read_event_counts
from volume_content import open_volume

CLONE_COUNT = 12
IMAGE_BYTES = 8 * MIB
READ_BYTES = 128 << 10


def read_in_pieces(handle):
    return b"".join(handle.pread(READ_BYTES, offset) for offset in range(0, IMAGE_BYTES, READ_BYTES))


def test_clones_load_each_block_once_and_see_only_their_own_writes(cluster):
    image = os.urandom(IMAGE_BYTES)
    cluster.create_volume("image", IMAGE_BYTES)
    with open_volume(cluster, "image") as handle:
        handle.pwrite(image, 0)
    cluster.run_command("snapshot", "create", "image", "golden")
    for index in range(CLONE_COUNT):
        cluster.run_command("volume", "clone", "image", "golden", f"clone{index}")

    def boot_clone(index):
        # Through the journal or straight into a chunk.
        offset, data = index * 5 * BLOCK_BYTES, os.urandom(MIB if index % 2 else BLOCK_BYTES)
        with open_volume(cluster, f"clone{index}", "gateway0") as handle:
            assert read_in_pieces(handle) == image
            handle.pwrite(data, offset)
            assert read_in_pieces(handle) == image[:offset] + data + image[offset + len(data):]

    with ThreadPoolExecutor(CLONE_COUNT) as pool:
        list(pool.map(boot_clone, range(CLONE_COUNT)))
    counts = read_event_counts(cluster, ["gateway0"])
    # Read-ahead may also load the blocks that a clone has written.
    assert IMAGE_BYTES <= counts["cache.blocks_loaded"] * BLOCK_BYTES <= IMAGE_BYTES + CLONE_COUNT // 2 * MIB
    assert counts["cache.blocks_hit"] * BLOCK_BYTES >= (CLONE_COUNT - 1) * IMAGE_BYTES
