"""One unreadable sector in a disk's catalog log does not fail the whole disk."""

import signal

from bench.local_cluster import MIB
from cluster_control import list_nodes, poll_until, run_local_command, wait_for_stable_health
from disk_catalog import FIRST_LOG_SECTOR, SECTOR_BYTES
from inspection import find_disk
from known_defect import assert_promise
from volume_io import assert_extents_readable, write_extents

LOG_SECTOR_COUNT = 2 * 32  # Both logs of a small disk.
EXTENT_COUNT = 8


def list_written_log_sectors(disk_path):
    with open(disk_path, "rb") as disk:
        disk.seek(FIRST_LOG_SECTOR * SECTOR_BYTES)
        return [FIRST_LOG_SECTOR + index for index in range(LOG_SECTOR_COUNT) if any(disk.read(SECTOR_BYTES))]


def test_disk_with_an_unreadable_catalog_sector_stays_in_use(start_cluster):
    cluster = start_cluster(machine_count=13)
    uri = cluster.create_volume("db", 32 * MIB)
    write_extents(uri, EXTENT_COUNT)
    wait_for_stable_health(cluster, 4)
    disk = find_disk(cluster, "node0")
    cluster.end_processes(["node0"], signal.SIGTERM)
    sector = list_written_log_sectors(disk["path"])[-3:][0]
    run_local_command(cluster, "fault", disk["path"], "unreadable", "--offset", sector * SECTOR_BYTES)

    cluster.start_processes(["node0"])
    assert_promise(not poll_until(lambda: cluster.get_disks()[disk["id"]]["state"] == "failed", 10),
                   f"the disk has failed: {cluster.get_disks()[disk['id']]['failure']}")
    wait_for_stable_health(cluster, 2)
    cluster.kill_processes(list_nodes(1, 5))
    assert_extents_readable(uri, EXTENT_COUNT)
