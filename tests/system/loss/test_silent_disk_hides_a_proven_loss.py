"""A proven loss is listed while a further machine with a fragment of the damaged chunk is only stopped."""

import time

import pytest

from bench.fault_injection import kill_and_restart
from bench.local_cluster import wait_until
from cluster_control import list_holder_machines, list_nodes
from disk_damage import list_machine_disks, replace_machines
from known_defect import assert_promise
from volume_io import EXTENT_BYTES, FRAGMENT_BYTES, list_lost_offsets, list_unreadable_offsets, write_extents

MACHINE_COUNT, EXTENT_COUNT = 17, 48


@pytest.mark.long
@pytest.mark.parametrize("awaits_suspicion", [True, False])
def test_loss_is_listed_while_another_machine_is_stopped(start_cluster, awaits_suspicion):
    cluster = start_cluster(machine_count=MACHINE_COUNT, settings=("gateway.read_timeout=2s",))
    uri = cluster.create_volume("data", EXTENT_COUNT * EXTENT_BYTES)
    write_extents(uri, EXTENT_COUNT)
    cluster.wait_for_health("ok")
    holders = list_holder_machines(cluster)
    nodes = sorted(list_nodes(MACHINE_COUNT), key=lambda node: node in holders)

    with kill_and_restart(cluster, nodes[5:6]):
        # Until then a rebuild may record it as a target, and a fragment with a silent home is not proven lost.
        if awaits_suspicion:
            wait_until(lambda: list_machine_disks(cluster, nodes[5:6])[0]["state"] == "suspect", "its disk is suspect")
        replace_machines(cluster, nodes[:5])
        time.sleep(10)  # Repair examines the chunks.
        list_unreadable_offsets(uri, EXTENT_COUNT)
        time.sleep(45)  # The list is refreshed about every 30 s.
        fields = ["lost_bytes"] if awaits_suspicion else ["lost_bytes", "unavailable_bytes"]
        listed_bytes = sum(loss[field] for loss in cluster.query_list("loss", "list") for field in fields)
    wait_until(lambda: list_machine_disks(cluster, nodes[5:6])[0]["state"] == "up", "the stopped disk is up")
    lost_bytes = len(list_lost_offsets(uri, EXTENT_COUNT)) * FRAGMENT_BYTES
    assert_promise(listed_bytes >= lost_bytes, f"{listed_bytes} of {lost_bytes} lost bytes were listed")
