"""Chunks that a rebuild had to place over the rack limit are moved or reported once a target within it is back."""

import collections

from bench.fault_injection import kill_and_restart
from bench.local_cluster import MIB
from cluster_control import poll_until, wait_for_stable_health
from disk_catalog import list_fragments
from inspection import find_disk, wait_for_problem
from known_defect import assert_promise
from volume_io import EXTENT_BYTES, write_extents

MACHINE_COUNT, RACK_COUNT, RACK_LIMIT = 18, 6, 2
EXTENT_COUNT = 16


def count_max_fragments_per_rack(cluster):
    fragments = {(chunk_id, disk["rack"], index) for disk in cluster.api.get("/v1/disks") if disk["state"] == "up"
                 for chunk_id, index in list_fragments(disk["path"])}
    return max(collections.Counter(fragment[:2] for fragment in fragments).values())


def test_chunks_over_the_rack_limit_are_moved_or_reported(start_cluster):
    def is_corrected_or_reported():
        return (count_max_fragments_per_rack(cluster) <= RACK_LIMIT
                or any("rack" in problem for problem in cluster.api.get("/v1/status")["problems"]))

    cluster = start_cluster(machine_count=MACHINE_COUNT, disk_size_bytes=128 * MIB,
                            settings=(f"local.racks={RACK_COUNT}",))
    write_extents(cluster.create_volume("vm", EXTENT_COUNT * EXTENT_BYTES), EXTENT_COUNT)
    wait_for_stable_health(cluster)
    with kill_and_restart(cluster, ["node6"]):  # rack0 has node0, node6 and node12.
        wait_for_problem(cluster, "node6.* silent")
        cluster.inject_fault(find_disk(cluster, "node0")["id"], "fail")
        poll_until(lambda: count_max_fragments_per_rack(cluster) > RACK_LIMIT, 20, interval_seconds=1)
    poll_until(lambda: cluster.get_health() == "ok", 20)
    assert_promise(poll_until(is_corrected_or_reported, 25, interval_seconds=1),
                   f"a rack has {count_max_fragments_per_rack(cluster)} fragments of a chunk, and status says nothing")
