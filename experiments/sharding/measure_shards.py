"""`full-rate` with each machine sharded by disk instead of divided into threads (journal/design/bulk-threads.md).

A shard is a node process with one thread, 4 disks, its own connections and a third of the link. From the repository
root:

    git apply experiments/sharding/single_thread.patch && make build
    /usr/bin/python3 -m experiments.sharding.measure_shards [OPTIONS OF bench.rebuild]
"""

import dataclasses
import sys

from bench import rebuild
from bench.rebuild_profiles import FULL_RATE, PROFILES, Profile

SHARDS_PER_MACHINE = 3


class ShardedProfile(Profile):
    @property
    def link_bytes_per_second(self) -> int:
        return super().link_bytes_per_second // SHARDS_PER_MACHINE

    def compute_roofline_seconds(self, lost_bytes: float, code: str) -> float:
        return FULL_RATE.compute_roofline_seconds(lost_bytes, code)

    def project_transfer_seconds(self, seconds: float, lost_bytes: float) -> float:
        return FULL_RATE.project_transfer_seconds(seconds, lost_bytes)


if __name__ == "__main__":
    PROFILES["full-rate"] = ShardedProfile(**dataclasses.asdict(FULL_RATE) | {
        "machines": FULL_RATE.machines * SHARDS_PER_MACHINE,
        "disks_per_machine": FULL_RATE.disks_per_machine // SHARDS_PER_MACHINE})
    rebuild.main(sys.argv[1:])
