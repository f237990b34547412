"""A drain whose only target cannot hold the data is refused."""

from bench.local_cluster import GIB, MIB
from cluster_control import poll_until, wait_for_stable_health
from known_defect import assert_promise
from volume_io import write_extents


def test_drain_is_refused_or_ends(start_cluster):
    cluster = start_cluster(disks_per_machine=2, disk_size_bytes=64 * MIB)
    write_extents(cluster.create_volume("volume", GIB), 140)  # 57% of each disk.
    wait_for_stable_health(cluster, 2)
    if cluster.try_command("disk", "drain", 1).returncode == 0:
        assert_promise(poll_until(lambda: cluster.get_disks()[1]["state"] == "drained", 20),
                       f"the drain was accepted, and does not end: {cluster.get_status()['problems']}")
