"""Fragments that a deletion missed during a drain do not keep later rebuilds incomplete."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from bench.local_cluster import KIB
from cluster_control import list_nodes, poll_for_stable_health, wait_for_stable_health
from inspection import find_disk, wait_for_disk_state
from known_defect import assert_promise
from volume_io import make_data, open_uri

TOMBSTONE_LIFETIME_SECONDS = 120
WRITE_BYTES, SLOT_COUNT = 512 * KIB, 256


def overwrite_volume(uri, duration_seconds):
    data, deadline = make_data("overwrite", WRITE_BYTES), time.monotonic() + duration_seconds
    with open_uri(uri) as handle:
        while time.monotonic() < deadline:
            handle.pwrite(data, random.randrange(SLOT_COUNT) * WRITE_BYTES)


@pytest.mark.long
def test_rebuilds_end_after_drains_under_overwrites(start_cluster):
    cluster = start_cluster(machine_count=21)
    with ThreadPoolExecutor(1) as pool:
        writer = pool.submit(overwrite_volume, cluster.create_volume("vm", SLOT_COUNT * WRITE_BYTES), 20)
        time.sleep(1)
        for node in list_nodes(15, 21):
            cluster.run_command("disk", "drain", find_disk(cluster, node)["id"])
            time.sleep(2)
        writer.result()
    time.sleep(TOMBSTONE_LIFETIME_SECONDS + 5)
    wait_for_stable_health(cluster)

    for node in list_nodes(3):
        disk_id = find_disk(cluster, node)["id"]
        cluster.inject_fault(disk_id, "fail")
        wait_for_disk_state(cluster, disk_id, "failed")
        assert_promise(poll_for_stable_health(cluster, 60, 3),
                       f"after the failure on {node}, status reports {cluster.get_status()['problems']}")
    cluster.run_command("verify")
