"""Health returns to `ok` once the lost fragments of a cloned snapshot have returned."""

import time

from bench.fault_injection import kill_and_restart
from bench.local_cluster import wait_until
from cluster_control import list_losses, list_nodes, poll_for_stable_health, wait_for_stable_health
from disk_damage import get_disk_path, save_disk_copies
from known_defect import assert_promise
from volume_io import EXTENT_BYTES, assert_extents_readable, write_extents

NODES, EXTENT_COUNT = list_nodes(5), 4


def swap_disks_with_copies(cluster):
    with kill_and_restart(cluster, NODES):
        for path in (get_disk_path(cluster, node) for node in NODES):
            path.rename(path.with_suffix(".temporary"))
            path.with_suffix(".copy").rename(path)
            path.with_suffix(".temporary").rename(path.with_suffix(".copy"))


def test_health_is_ok_after_the_fragments_of_a_cloned_snapshot_return(start_cluster):
    cluster = start_cluster(settings=("gateway.read_timeout=2s",))
    uri = cluster.create_volume("image", EXTENT_COUNT * EXTENT_BYTES)
    wait_for_stable_health(cluster)
    save_disk_copies(cluster, NODES)
    wait_for_stable_health(cluster)
    write_extents(uri, EXTENT_COUNT)
    cluster.run_command("snapshot", "create", "image", "golden")
    cluster.run_command("volume", "clone", "image", "golden", "vm")
    wait_for_stable_health(cluster)
    swap_disks_with_copies(cluster)
    time.sleep(3)  # The disks register.
    cluster.try_command("verify")
    wait_until(lambda: list_losses(cluster), "a loss is listed")
    time.sleep(5)  # The owner audits the snapshot.

    swap_disks_with_copies(cluster)
    wait_until(lambda: not list_losses(cluster), "the loss has ended")
    assert_promise(poll_for_stable_health(cluster, 75, 1), f"status reports {cluster.get_status()['problems']}")
    assert_extents_readable(uri, EXTENT_COUNT)
