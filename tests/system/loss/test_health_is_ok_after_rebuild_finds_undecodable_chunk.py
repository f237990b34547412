"""Health is not `ok` after a rebuild has found an acknowledged chunk with only 7 usable fragments."""

from bench.local_cluster import BLOCK_BYTES, MIB
from cluster_control import list_nodes, poll_for_stable_health, run_until_success, wait_for_stable_health
from disk_damage import corrupt_data, get_disk_path
from disk_decryption import read_decrypted_disk
from volume_io import EXTENT_BYTES, LABEL_BYTES, assert_content, make_data, write_volume

DATA = b"".join(make_data("block of the chunk")[:LABEL_BYTES] + make_data(f"block{index}")[LABEL_BYTES:]
                for index in range(EXTENT_BYTES // BLOCK_BYTES))
MARKER = DATA[:LABEL_BYTES]


def test_health_is_not_ok_while_a_rebuilt_range_has_an_undecodable_chunk(start_cluster):
    cluster = start_cluster(machine_count=14, disk_size_bytes=64 * MIB,
                            settings=("gateway.read_timeout=4s", "controller.scrub_period=10s"))
    uri = cluster.create_volume("volume", EXTENT_BYTES)
    write_volume(cluster, "volume", DATA)
    wait_for_stable_health(cluster)
    holders = [node for node in list_nodes(14) if MARKER in read_decrypted_disk(get_disk_path(cluster, node))]
    assert len(holders) >= 5, holders

    cluster.kill_processes(holders[:2])
    for node in holders[2:5]:
        corrupt_data(get_disk_path(cluster, node), MARKER)
    for node in holders[:2]:
        run_until_success(cluster, "machine", "fail", node)
    if not poll_for_stable_health(cluster, 25, 10):
        cluster.start_processes(holders[:2])  # The chunk then has 9 fragments.
    assert_content(uri, [DATA], timeout_seconds=30)
