"""A volume stays readable while its gateway is cut off from the controllers and 5 machines are drained."""

import time

from bench.local_cluster import MIB
from cluster_control import CONTROLLERS, list_nodes, poll_until, start_partition, wait_for_stable_health
from disk_damage import list_machine_disks
from known_defect import assert_promise
from volume_io import EXTENT_BYTES, list_unreadable_offsets, write_extents

EXTENT_COUNT = 40  # 1 in 8 chunks has fragments on all 5 machines.


def test_moved_fragments_are_readable_while_the_owner_has_no_controller(start_cluster):
    cluster = start_cluster(machine_count=17, disk_size_bytes=128 * MIB, gateway_count=2,
                            settings=("gateway.read_timeout=10s",))
    write_extents(cluster.create_volume("volume", EXTENT_COUNT * EXTENT_BYTES, "gateway0"), EXTENT_COUNT)
    other_uri = cluster.get_uri("volume", "gateway1")
    wait_for_stable_health(cluster)

    start_partition(cluster, ["gateway0"], CONTROLLERS)
    for node in list_nodes(5):
        cluster.run_command("machine", "drain", node)
    poll_until(lambda: all(disk["used_bytes"] < MIB for disk in list_machine_disks(cluster, list_nodes(5))), 40)
    time.sleep(3)  # The former disks drop their last fragments.
    assert_promise(poll_until(lambda: not list_unreadable_offsets(other_uri, EXTENT_COUNT), 20),
                   "with all nodes up, reads keep failing")
