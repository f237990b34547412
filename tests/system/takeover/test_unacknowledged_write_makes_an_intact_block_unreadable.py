"""An overwrite that reached 7 disks leaves its blocks readable, with 1 machine down or with 3 destroyed."""

import os

import pytest

from bench.local_cluster import MIB
from cluster_control import heal_partition, kill_on_exit, list_nodes, start_partition, wait_for_stable_health
from disk_damage import list_machine_disks, remove_disks
from support import connect_nbd
from volume_io import JOURNAL_WRITE_SIZES, assert_content, make_data


@JOURNAL_WRITE_SIZES
@pytest.mark.parametrize("is_one_machine_down", [False, True], ids=["three_destroyed", "one_down"])
def test_block_under_an_unacknowledged_write_stays_readable(start_cluster, is_one_machine_down, write_bytes):
    cluster = start_cluster(disk_size_bytes=64 * MIB, gateway_count=2, settings=("gateway.read_timeout=10s",))
    uri = cluster.create_volume("volume", 8 * MIB, "gateway0")
    handle = connect_nbd(uri)
    old_data, new_data = make_data("acknowledged", write_bytes), make_data("unacknowledged", write_bytes)
    handle.pwrite(old_data, 0)
    wait_for_stable_health(cluster)
    destroyed_disks = list_machine_disks(cluster, list_nodes(3))

    with kill_on_exit(cluster, ["gateway0", *list_nodes(12 if is_one_machine_down else 5)]):
        start_partition(cluster, ["gateway0"], list_nodes(5))
        handle.aio_pwrite(new_data, 0)
        handle.poll(20)
    heal_partition(cluster)
    cluster.start_processes(["gateway0", *list_nodes(1 if is_one_machine_down else 3, 12)])
    if not is_one_machine_down:
        remove_disks(cluster, destroyed_disks)
        for disk in destroyed_disks:
            os.unlink(disk["path"])
        cluster.start_processes(list_nodes(3))
    assert_content(uri, [old_data, new_data], timeout_seconds=30)
