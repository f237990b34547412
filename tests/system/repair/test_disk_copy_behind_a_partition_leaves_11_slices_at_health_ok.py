"""Health is not `ok` while a batch lacks the slice of a rolled-back disk whose node its gateway cannot reach."""

import time

from bench.fault_injection import kill_and_restart
from bench.local_cluster import KIB, MIB
from cluster_control import (heal_partition, list_nodes, poll_until, start_partition, wait_for_redundancy_claim,
                             wait_for_stable_health)
from disk_damage import get_disk_path, restore_disk_copies, save_disk_copies
from support import connect_nbd
from volume_io import WITHOUT_LOW_RATE, assert_content, make_data


def read_generation(cluster, node):
    with get_disk_path(cluster, node).open("rb") as disk:
        return disk.read(128)[120:]


def test_four_failures_after_a_disk_rollback_behind_a_partition_lose_nothing(start_cluster):
    cluster = start_cluster(disk_size_bytes=64 * MIB, gateway_count=2,
                            settings=(WITHOUT_LOW_RATE, "gateway.read_timeout=15s"))
    handle = connect_nbd(cluster.create_volume("volume", 8 * MIB, "gateway0"))
    other_uri, data = cluster.get_uri("volume", "gateway1"), make_data("acknowledged", 64 * KIB)
    handle.pwrite(make_data("old", len(data)), 0)
    wait_for_stable_health(cluster)

    # The copy is undetected only if the disk's generation does not advance before the restart.
    generation = read_generation(cluster, "node0")
    poll_until(lambda: read_generation(cluster, "node0") != generation, 10, interval_seconds=0.02)
    time.sleep(0.1)
    save_disk_copies(cluster, ["node0"])
    time.sleep(0.3)
    handle.pwrite(data, 0)
    time.sleep(0.6)
    start_partition(cluster, ["gateway0"], ["node0"])
    with kill_and_restart(cluster, ["node0"]):
        restore_disk_copies(cluster, ["node0"])

    wait_for_redundancy_claim(cluster, lambda: heal_partition(cluster), 20)
    cluster.kill_processes(["gateway0", *list_nodes(4, 8)])
    heal_partition(cluster)
    assert_content(other_uri, [data], timeout_seconds=30)
