"""`loss list` gives the addresses of lost journal writes, also while only 9 machines are up."""

import time

import pytest

from bench.local_cluster import KIB, MIB, wait_until
from cluster_control import list_losses, list_nodes, poll_until
from disk_damage import get_disk_path, list_machine_disks, remove_disks
from known_defect import assert_promise
from support import connect_nbd
from volume_io import WITHOUT_LOW_RATE, make_data, read_with_retries


@pytest.mark.parametrize("has_snapshot", [False, pytest.param(True, marks=pytest.mark.long)])
def test_addresses_of_lost_writes_are_listed(start_cluster, has_snapshot):
    cluster = start_cluster(disk_size_bytes=64 * MIB, settings=(WITHOUT_LOW_RATE, "gateway.read_timeout=2s"))
    uri, data, destroyed_nodes = cluster.create_volume("vm", 16 * MIB), make_data("lost", 64 * KIB), list_nodes(2, 5)
    handle = connect_nbd(uri)
    if has_snapshot:
        handle.pwrite(make_data("earlier"), 2 * MIB)
        cluster.run_command("snapshot", "create", "vm", "first")
    cluster.wait_for_health("ok")
    cluster.kill_processes(list_nodes(2))
    handle.pwrite(data, 0)
    time.sleep(1)  # The journal stores its commit watermark.
    handle.pwrite(make_data("later"), MIB)
    cluster.kill_processes(["gateway0", *destroyed_nodes])
    for node in destroyed_nodes:
        get_disk_path(cluster, node).unlink()
    destroyed_disks = list_machine_disks(cluster, destroyed_nodes)
    cluster.start_processes([*list_nodes(2), "gateway0"])
    remove_disks(cluster, destroyed_disks)
    wait_until(lambda: any(loss["has_lost_writes"] for loss in list_losses(cluster)), "lost writes are reported", 60)
    assert read_with_retries(uri, 4 * KIB, MIB) == make_data("later")
    assert read_with_retries(uri, len(data), timeout_seconds=1) is None

    is_listed = poll_until(lambda: list_losses(cluster)[0]["ranges"] == [{"offset": 0, "size_bytes": len(data)}], 35)
    losses = list_losses(cluster)
    assert_promise(is_listed, f"{len(data)} bytes return EIO, but `loss list` has no range after 35 s: {losses}")
