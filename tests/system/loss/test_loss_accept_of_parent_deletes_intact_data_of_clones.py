"""Accepting the loss of a snapshot's index deletes no chunk that its clones still read."""

import signal
import time

from bench.local_cluster import BLOCK_BYTES, MIB
from cluster_control import list_losses, list_nodes, poll_until, wait_for_idle_repair
from disk_damage import replace_machines
from known_defect import assert_promise
from volume_io import EXTENT_BYTES, fragment_index, make_data, read_with_retries, wait_for_uri, write_volume

# The fault hits the index of about 1 in 6 snapshots.
IMAGE_COUNT = 48
MERGE_SECONDS = 4


def create_images_with_clones(cluster):
    """Only the snapshot and the clone refer to an image's first chunk, and each has an index of its own."""
    for index in range(IMAGE_COUNT):
        uri = cluster.create_volume(f"image{index}", 64 * MIB)
        write_volume(cluster, f"image{index}", make_data(f"image{index}", EXTENT_BYTES))
        fragment_index(uri, 0, 4096)
    time.sleep(MERGE_SECONDS)
    for index in range(IMAGE_COUNT):
        cluster.run_command("snapshot", "create", f"image{index}", "golden")
        cluster.run_command("volume", "clone", f"image{index}", "golden", f"vm{index}")
        fragment_index(cluster.get_uri(f"vm{index}"), 8192, 12288)
        write_volume(cluster, f"image{index}", make_data("overwrite", EXTENT_BYTES))
    time.sleep(MERGE_SECONDS)


def is_clone_intact(cluster, index, timeout_seconds):
    expected = bytearray(make_data(f"image{index}", EXTENT_BYTES))
    for offset in range(BLOCK_BYTES, EXTENT_BYTES, 2 * BLOCK_BYTES):
        expected[offset:offset + BLOCK_BYTES] = bytes(BLOCK_BYTES)
    return read_with_retries(wait_for_uri(cluster, f"vm{index}"), EXTENT_BYTES, 0, timeout_seconds) == expected


def test_accepted_loss_of_an_image_leaves_its_intact_clones_readable(start_cluster):
    cluster = start_cluster(machine_count=16, settings=("gateway.read_timeout=2s", "gateway.idle_timeout=1s"))
    create_images_with_clones(cluster)
    cluster.wait_for_health("ok")
    replace_machines(cluster, list_nodes(5))
    poll_until(lambda: list_losses(cluster), 60)
    wait_for_idle_repair(cluster)
    cluster.restart_processes(["gateway0"], signal.SIGTERM)  # No read is then served from a cached index.
    intact_indexes = [index for index in range(IMAGE_COUNT) if is_clone_intact(cluster, index, 0)]
    assert intact_indexes
    time.sleep(5)  # The audits list the losses of the snapshots.

    listed_names = {loss["volume"] for loss in list_losses(cluster)}
    intact_indexes = [index for index in intact_indexes if f"vm{index}" not in listed_names]
    for name in listed_names & {f"image{index}" for index in intact_indexes}:
        cluster.try_command("loss", "accept", name)
    time.sleep(5)
    cluster.restart_processes(["gateway0"], signal.SIGTERM)  # A new owner scans the snapshots again.
    time.sleep(20)
    damaged_indexes = [index for index in intact_indexes if not is_clone_intact(cluster, index, 5)]
    assert_promise(not damaged_indexes, f"the clones {damaged_indexes} were intact, and are now unreadable")
