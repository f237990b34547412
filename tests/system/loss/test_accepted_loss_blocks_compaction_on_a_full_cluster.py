"""On a full cluster, a damaged chunk of a snapshot does not stop the compaction of the volume's other chunks."""

from bench.local_cluster import BLOCK_BYTES, KIB, MIB, wait_until
from cluster_control import list_losses, list_nodes
from disk_damage import corrupt_data, get_disk_path
from full_cluster_steps import Filler
from support import connect_nbd
from volume_io import EXTENT_BYTES, FRAGMENT_BYTES, make_data, try_read, write_extents

EXTENT_COUNT, LIVE_BYTES_PER_FRAGMENT = 100, 128 * KIB


def test_writes_resume_after_a_snapshot_deletion_beside_an_accepted_loss(start_cluster):
    cluster = start_cluster(disk_size_bytes=128 * MIB, settings=("gateway.write_timeout=3s", "gateway.read_timeout=2s"))
    uri = cluster.create_volume("data", EXTENT_COUNT * EXTENT_BYTES)
    write_extents(uri, EXTENT_COUNT)
    cluster.run_command("snapshot", "create", "data", "old")
    handle = connect_nbd(uri)
    for offset in range(0, EXTENT_COUNT * EXTENT_BYTES, FRAGMENT_BYTES):
        handle.trim(FRAGMENT_BYTES - LIVE_BYTES_PER_FRAGMENT, offset + LIVE_BYTES_PER_FRAGMENT)
    cluster.run_command("snapshot", "create", "data", "new")
    filler, extent = Filler(cluster), make_data("extent0", EXTENT_BYTES)
    for offset in range(0, 5 * FRAGMENT_BYTES, FRAGMENT_BYTES):
        assert any(corrupt_data(get_disk_path(cluster, node), extent[offset:offset + 64]) for node in list_nodes(12))
    assert try_read(handle, BLOCK_BYTES) is None
    wait_until(lambda: list_losses(cluster), "the loss is listed")
    cluster.run_command("loss", "accept", "data")

    cluster.run_command("snapshot", "delete", "data", "old")  # This makes 300 MiB garbage.
    filler.assert_writes_resume(64 * MIB)
