"""A clone with an accepted loss in inherited chunks can be flattened, so that the damaged snapshot can be deleted."""

from cluster_control import poll_until, run_until_success, start_command
from known_defect import assert_promise
from loss_steps import EXTENT_COUNT, LOSS_CLUSTER_SHAPE, cause_and_accept_loss
from volume_io import EXTENT_BYTES, list_lost_offsets, write_extents


def test_clone_with_an_accepted_loss_can_be_flattened(start_cluster):
    cluster = start_cluster(**LOSS_CLUSTER_SHAPE)
    write_extents(cluster.create_volume("image", EXTENT_COUNT * EXTENT_BYTES), EXTENT_COUNT)
    cluster.run_command("snapshot", "create", "image", "golden")
    cluster.run_command("volume", "clone", "image", "golden", "vm")
    uri = cluster.get_uri("vm")
    lost_offsets = cause_and_accept_loss(cluster, uri)

    with start_command(cluster, "volume", "flatten", "vm") as flatten:
        assert_promise(poll_until(lambda: flatten.poll() is not None, 120), "the flatten has not ended after 120 s")
        assert_promise(flatten.returncode == 0, f"the flatten failed: {flatten.stdout.read()}")
    run_until_success(cluster, "snapshot", "delete", "image", "golden")
    assert_promise(list_lost_offsets(uri, EXTENT_COUNT) <= lost_offsets, "the flatten has lost further blocks")
