"""`loss list` names a clone that is created after the loss of its snapshot's chunks."""

from bench.local_cluster import wait_until
from cluster_control import list_losses, list_nodes, wait_for_idle_repair
from disk_damage import replace_machines
from loss_steps import EXTENT_COUNT, LOSS_CLUSTER_SHAPE
from volume_io import EXTENT_BYTES, write_extents


def test_unread_clone_is_listed_with_the_loss_of_its_snapshot(start_cluster):
    def get_lost_bytes(name):
        return sum(loss["lost_bytes"] for loss in list_losses(cluster) if loss["volume"] == name)

    cluster = start_cluster(**LOSS_CLUSTER_SHAPE)
    write_extents(cluster.create_volume("image", EXTENT_COUNT * EXTENT_BYTES), EXTENT_COUNT)
    cluster.run_command("snapshot", "create", "image", "golden")
    cluster.wait_for_health("ok")
    replace_machines(cluster, list_nodes(5))
    wait_until(lambda: get_lost_bytes("image"), "the image is listed")
    wait_for_idle_repair(cluster)

    cluster.run_command("volume", "clone", "image", "golden", "vm")
    wait_until(lambda: get_lost_bytes("vm") == get_lost_bytes("image"), "the clone is listed")
