"""Measures fragmented volumes: attach, snapshot, handoff, rollback, and random requests in GC's steady state.

The gateways, the journal and the index are real. Data chunks have no payload, so their coding and transfers are free.
"""

import argparse
import json
import signal
import subprocess
from pathlib import Path

from bench.benchmark_cluster import create_parser, run_cluster
from bench.local_cluster import BINARY_DIRECTORY, BLOCK_BYTES, MIB, ClusterShape

GIB = 1024 * MIB
# A larger volume gets extents of LONG_EXTENT_BLOCKS, because its pages would not fit in memory.
MAX_FRAGMENTED_GIB = 1024
LONG_EXTENT_BLOCKS = 256


def measure_volume(options: argparse.Namespace, size_gib: int) -> None:
    extent_blocks = 1 if size_gib <= MAX_FRAGMENTED_GIB else LONG_EXTENT_BLOCKS
    block_count = size_gib * GIB // BLOCK_BYTES
    min_writes = max(options.min_writes, block_count // 128)  # GC scans in one merge cycle, and moves in the next.
    print(f"{size_gib} GiB in extents of {4 * extent_blocks} KiB", flush=True)
    with run_cluster(options, ClusterShape(disk_size_bytes=8 * GIB, settings=tuple(options.set))) as cluster:
        cluster.end_processes(["gateway0"], signal.SIGTERM)
        volume = cluster.query_object("volume", "create", "volume", "--size", size_gib * GIB)
        subprocess.run([options.driver, json.dumps({
            "config": str(cluster.config_path), "volume_id": volume["id"], "extent_blocks": extent_blocks,
            "block_count": block_count, "min_writes": min_writes})], check=True)


def main() -> None:
    parser = create_parser(__doc__, has_output=False)
    parser.add_argument("--driver", type=Path, default=BINARY_DIRECTORY / "strew_index_bench", help="the gateways")
    parser.add_argument("--sizes-gib", type=int, nargs="+", default=[2, 32, 1024, 16384], help="of the volumes")
    parser.add_argument("--min-writes", type=int, default=500_000, help="of a measurement, which ends with a merge")
    options = parser.parse_args()
    for size_gib in options.sizes_gib:
        measure_volume(options, size_gib)


if __name__ == "__main__":
    main()
