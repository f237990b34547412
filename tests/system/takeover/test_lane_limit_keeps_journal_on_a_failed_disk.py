"""A lightly loaded journal leaves a failed disk, also after node pauses have given it 8 lanes."""

import time

from bench.fault_injection import pause_processes
from bench.local_cluster import BLOCK_BYTES, MIB
from cluster_control import list_nodes, poll_for_stable_health, wait_for_stable_health
from inspection import find_disk, wait_for_disk_state
from known_defect import assert_promise
from support import connect_nbd
from volume_io import make_data


def test_journal_leaves_a_failed_disk_after_7_node_pauses(start_cluster):
    cluster = start_cluster(machine_count=13)
    idle_handle, handle = (connect_nbd(cluster.create_volume(name, 64 * MIB)) for name in ("idle", "vm"))
    cluster.wait_for_health("ok")
    idle_handle.pwrite(make_data("idle", MIB), 0)  # Its record prevents the journal's truncation.
    for index, node in enumerate(list_nodes(7)):
        time.sleep(1)
        with pause_processes(cluster, [node]):
            time.sleep(7)
        cluster.wait_for_health("ok")
        handle.pwrite(make_data(node), index * BLOCK_BYTES)
    wait_for_stable_health(cluster, 2)

    disk_id = find_disk(cluster, "node12")["id"]
    cluster.inject_fault(disk_id, "fail")
    wait_for_disk_state(cluster, disk_id, "failed")
    assert_promise(poll_for_stable_health(cluster, 60, 1), f"status still reports {cluster.get_status()['problems']}")
