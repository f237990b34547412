"""Releasing a damaged chunk while a node is stopped keeps the readable blocks on that node."""

import signal
import time

import pytest

from cluster_control import accept_all_losses, list_losses, list_nodes, poll_until, wait_for_idle_repair
from disk_damage import replace_machines
from known_defect import assert_promise
from volume_io import EXTENT_BYTES, list_unreadable_offsets, write_extents

# 1 in 8 chunks loses 5 fragments, and a third of those showed the defect.
VOLUME_NAMES = [f"volume{index}" for index in range(128)]
FAULT_SECONDS = 30


@pytest.mark.parametrize("has_snapshots", [False, True], ids=["loss_accept", "snapshot_delete"])
def test_blocks_on_a_stopped_node_survive_the_release_of_a_damaged_chunk(start_cluster, has_snapshots):
    cluster = start_cluster(machine_count=17, settings=("gateway.read_timeout=2s",))
    uris = {name: cluster.create_volume(name, EXTENT_BYTES) for name in VOLUME_NAMES}
    for name, uri in uris.items():
        write_extents(uri, 1)
        if has_snapshots:
            cluster.run_command("snapshot", "create", name, "snapshot")
    cluster.wait_for_health("ok")
    replace_machines(cluster, list_nodes(5))
    poll_until(lambda: list_losses(cluster), 60)
    wait_for_idle_repair(cluster)
    lost_offsets = {name: offsets for name, uri in uris.items() if (offsets := list_unreadable_offsets(uri, 1))}
    assert lost_offsets
    poll_until(lambda: lost_offsets.keys() <= {loss["volume"] for loss in list_losses(cluster)}, 30)
    if has_snapshots:
        accept_all_losses(cluster)

    cluster.end_processes(["node5"], signal.SIGTERM)
    end_time = time.monotonic() + FAULT_SECONDS
    for name in lost_offsets:
        if time.monotonic() < end_time:
            cluster.try_command(*(("snapshot", "delete", name, "snapshot") if has_snapshots
                                  else ("loss", "accept", name)))
    time.sleep(max(0, end_time - time.monotonic()))
    cluster.start_processes(["node5"])
    poll_until(lambda: cluster.get_health() == "ok", 15)

    def list_further_losses():
        return [name for name, offsets in lost_offsets.items() if list_unreadable_offsets(uris[name], 1) - offsets]

    assert_promise(poll_until(lambda: not list_further_losses(), 15, interval_seconds=1),
                   f"with all nodes up, further blocks of {list_further_losses()} are unreadable")
