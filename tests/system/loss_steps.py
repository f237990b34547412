"""Destroys 5 fragments of some chunks, and accepts that loss."""

from bench.local_cluster import wait_until
from cluster_control import accept_all_losses, list_losses, list_nodes, wait_for_idle_repair
from disk_damage import replace_machines
from volume_io import list_unreadable_offsets

# On 14 machines, 2 in 5 chunks lose 5 fragments.
LOSS_CLUSTER_SHAPE = {"machine_count": 14, "settings": ("gateway.read_timeout=2s",)}
EXTENT_COUNT = 24


def cause_and_accept_loss(cluster, uri):
    """Returns the offsets that were unreadable before the acceptance."""
    cluster.wait_for_health("ok")
    replace_machines(cluster, list_nodes(5))
    lost_offsets = list_unreadable_offsets(uri, EXTENT_COUNT)
    wait_until(lambda: list_losses(cluster), "a loss is listed")
    wait_for_idle_repair(cluster)
    accept_all_losses(cluster)
    return lost_offsets
