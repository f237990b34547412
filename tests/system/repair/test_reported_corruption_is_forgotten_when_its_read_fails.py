"""A corrupt fragment that a read has reported is repaired, also if repair cannot read it at first."""

from bench.local_cluster import BLOCK_BYTES, MIB, wait_until
from cluster_control import degrade_nodes, list_nodes, poll_for_stable_health, poll_until, wait_for_stable_health
from disk_damage import corrupt_data, get_disk_path
from inspection import find_log_events
from support import connect_nbd
from volume_io import EXTENT_BYTES, assert_content, make_data, try_read


def test_four_failures_after_the_repair_of_a_reported_corruption_lose_nothing(start_cluster):
    cluster = start_cluster(disk_size_bytes=64 * MIB, settings=("gateway.read_timeout=5s",))
    uri = cluster.create_volume("volume", 8 * MIB)
    handle, data = connect_nbd(uri), make_data("acknowledged", EXTENT_BYTES)
    handle.pwrite(data, 0)
    wait_for_stable_health(cluster)
    [holder] = [node for node in list_nodes(12) if corrupt_data(get_disk_path(cluster, node), data[:BLOCK_BYTES])]

    def is_corruption_found():
        assert try_read(handle, BLOCK_BYTES) in (None, data[:BLOCK_BYTES])
        return find_log_events(cluster, "gateway", "fragment_corrupt")

    degrade_nodes(cluster, [holder], "--max-packet-size", "8K")  # It passes a block, but no whole fragment.
    if poll_until(is_corruption_found, 10):  # The gateway may avoid that node.
        poll_until(lambda: cluster.get_health() != "ok", 3)
        poll_for_stable_health(cluster, 50, 2)
    degrade_nodes(cluster, [holder])
    wait_until(is_corruption_found, "a read has found the corruption")
    wait_for_stable_health(cluster, 5)
    cluster.kill_processes([node for node in list_nodes(12) if node != holder][:4])
    assert_content(uri, [data[:BLOCK_BYTES]])
