"""With 9 machines up, `loss list` gives the addresses of lost journal writes of any volume without snapshots."""

import time

import pytest

from bench.local_cluster import KIB, MIB, wait_until
from cluster_control import list_losses, list_nodes, poll_until
from disk_damage import get_disk_path, list_machine_disks, remove_disks
from known_defect import assert_promise
from support import connect_nbd
from volume_io import WITHOUT_LOW_RATE, make_data, read_with_retries, write_volume


@pytest.mark.long
@pytest.mark.parametrize("history", ["deleted_snapshot", "clone", "control"])
def test_addresses_of_lost_writes_are_listed(start_cluster, history):
    cluster = start_cluster(disk_size_bytes=64 * MIB, settings=(WITHOUT_LOW_RATE, "gateway.read_timeout=2s"))
    data, destroyed_nodes = make_data("lost", 64 * KIB), list_nodes(2, 5)
    first_name = "image" if history == "clone" else "vm"
    cluster.create_volume(first_name, 16 * MIB)
    write_volume(cluster, first_name, make_data("earlier", 4 * MIB))
    if history != "control":
        cluster.run_command("snapshot", "create", first_name, "first")
    if history == "deleted_snapshot":
        cluster.run_command("snapshot", "delete", "vm", "first")
    if history == "clone":
        cluster.run_command("volume", "clone", "image", "first", "vm")
    handle = connect_nbd(uri := cluster.get_uri("vm"))
    time.sleep(3)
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
    wait_until(lambda: any(loss["has_lost_writes"] for loss in list_losses(cluster)), "lost writes are reported", 30)
    assert read_with_retries(uri, 4 * KIB, MIB) == make_data("later")
    assert read_with_retries(uri, len(data), timeout_seconds=1) is None

    expected_ranges = [{"offset": 0, "size_bytes": len(data)}]
    is_listed = poll_until(lambda: any(loss["ranges"] == expected_ranges for loss in list_losses(cluster)), 15)
    assert_promise(is_listed, f"{len(data)} bytes return EIO, but `loss list` has no range: {list_losses(cluster)}")
