"""A proven loss is listed while a further disk with a fragment of the damaged chunk is hung."""

import signal
import time

import pytest

from bench.local_cluster import MIB, wait_until
from cluster_control import list_losses, list_nodes, poll_until, wait_for_idle_repair
from disk_damage import list_machine_disks, replace_machines
from known_defect import assert_promise, mark_known_defect
from volume_io import EXTENT_BYTES, write_extents

EXTENT_COUNT = 32
DELAY_MARK = mark_known_defect("the first read of the hung disk waits for the background timeout of 60 s")


@pytest.mark.long
@pytest.mark.parametrize("timeout_seconds", [120, pytest.param(30, marks=DELAY_MARK)])
def test_loss_is_listed_while_another_disk_is_hung(start_cluster, timeout_seconds):
    cluster = start_cluster(disk_size_bytes=128 * MIB)
    write_extents(cluster.create_volume("data", EXTENT_COUNT * EXTENT_BYTES), EXTENT_COUNT)
    cluster.wait_for_health("ok")
    cluster.end_processes(["gateway0"], signal.SIGTERM)  # So the first audit follows both faults.
    replace_machines(cluster, list_nodes(5))
    wait_for_idle_repair(cluster)
    cluster.inject_fault(list_machine_disks(cluster, ["node5"])[0]["id"], "pause")
    wait_until(lambda: list_machine_disks(cluster, ["node5"])[0]["state"] == "suspect", "the disk is suspect")
    cluster.start_processes(["gateway0"])

    start_time = time.monotonic()
    is_listed = poll_until(lambda: list_losses(cluster), timeout_seconds, interval_seconds=1)
    print(f"is_listed={is_listed} after {time.monotonic() - start_time:.0f} s")
    assert_promise(is_listed, f"`loss list` is empty after {timeout_seconds} s, although 5 of 12 disks are "
                              f"removed: {cluster.get_status()['problems']}")
