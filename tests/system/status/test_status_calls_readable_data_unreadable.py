"""Ranges without a chunk do not make status say that data cannot be read."""

from bench.local_cluster import MIB, wait_until
from cluster_control import list_holder_machines, poll_until, wait_for_stable_health
from disk_catalog import list_fragments
from known_defect import assert_promise
from volume_io import EXTENT_BYTES, assert_extents_readable, write_extents


def test_status_reports_no_unreadable_data_while_all_of_it_is_readable(start_cluster):
    def list_claims():
        return [problem for problem in cluster.api.get("/v1/status")["problems"] if "data cannot be read" in problem]

    cluster = start_cluster(machine_count=18, disk_size_bytes=128 * MIB)
    uri = cluster.create_volume("vm", EXTENT_BYTES)
    write_extents(uri, 1)
    wait_for_stable_health(cluster)
    holders = list_holder_machines(cluster)
    empty_disks = [disk for disk in cluster.get_disks().values() if not list_fragments(disk["path"])]
    empty_disks.sort(key=lambda disk: (0 in disk["lane_indexes"]) + (disk["machine"] in holders))

    cluster.kill_processes(disk["machine"] for disk in empty_disks[:5])
    wait_until(lambda: sum(machine["state"] == "silent" for machine in cluster.api.get("/v1/machines")) == 5,
               "5 machines are silent")
    assert_extents_readable(uri, 1)
    assert_promise(poll_until(lambda: not list_claims(), 10), f"status says {list_claims()}")
