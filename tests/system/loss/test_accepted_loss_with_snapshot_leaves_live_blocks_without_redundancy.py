"""At health `ok` after `loss accept`, the remaining blocks of a chunk that a snapshot shares are redundant."""

from cluster_control import poll_for_stable_health, poll_until
from disk_damage import replace_machines
from known_defect import assert_promise
from loss_steps import EXTENT_COUNT, LOSS_CLUSTER_SHAPE, cause_and_accept_loss
from volume_io import EXTENT_BYTES, list_unreadable_offsets, write_extents


def test_live_blocks_of_a_shared_chunk_are_redundant_after_an_accepted_loss(start_cluster):
    cluster = start_cluster(**LOSS_CLUSTER_SHAPE)
    uri = cluster.create_volume("db", EXTENT_COUNT * EXTENT_BYTES)
    write_extents(uri, EXTENT_COUNT)
    cluster.run_command("snapshot", "create", "db", "nightly")
    lost_offsets = cause_and_accept_loss(cluster, uri)
    if not poll_for_stable_health(cluster, 40, 2):  # The snapshot's damaged chunks may keep health `degraded`.
        cluster.run_command("snapshot", "delete", "db", "nightly")
        cluster.wait_for_health("ok")

    replace_machines(cluster, ["node5", "node6"])
    assert_promise(poll_until(lambda: list_unreadable_offsets(uri, EXTENT_COUNT) <= lost_offsets, 15, 1),
                   "2 disks that were destroyed at health ok made further blocks unreadable")
