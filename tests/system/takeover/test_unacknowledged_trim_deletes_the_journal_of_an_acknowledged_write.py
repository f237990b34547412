"""A trim that a takeover applies only tentatively does not delete the journal of the undecided write under it."""

import time

from bench.local_cluster import MIB
from cluster_control import (has_undecided_blocks, heal_partition, kill_on_exit, poll_until, run_local_command,
                             start_partition)
from support import connect_nbd
from takeover_steps import CRASHED_NODES, PARTITIONED_NODES, crash_after_write_with_10_slices, poll_for_takeover
from volume_io import JOURNAL_WRITE_SIZES, assert_content, make_data, try_request


def crash_during_trim_with_7_slices(cluster, uri, trim_bytes):
    handle = connect_nbd(uri)
    try_request(handle.pwrite, make_data("other"), MIB)
    time.sleep(2)  # The journal becomes idle.
    with kill_on_exit(cluster, ["gateway0"]):
        start_partition(cluster, ["gateway0"], PARTITIONED_NODES)
        handle.aio_trim(trim_bytes, 0)
        handle.poll(10)  # After 30 ms the gateway would send further slices on another lane.
    cluster.kill_processes(PARTITIONED_NODES)
    heal_partition(cluster)
    cluster.start_processes(PARTITIONED_NODES)


def crash_before_adoption(cluster):
    """Slow disks widen the time between the takeover's report of undecided blocks and its adoption of the volume."""
    disk_paths = [disk["path"] for disk in cluster.get_disks().values()]
    for path in disk_paths:
        run_local_command(cluster, "fault", path, "slow", "--delay", "150ms")
    cluster.start_processes(["gateway0"])
    with kill_on_exit(cluster, ["gateway0"]):
        poll_until(lambda: not has_undecided_blocks(cluster), 10, interval_seconds=0.005)
    for path in disk_paths:
        cluster.inject_fault(path, "resume")


@JOURNAL_WRITE_SIZES
def test_undecided_write_survives_an_unacknowledged_trim_and_crashes(start_cluster, write_bytes):
    cluster = start_cluster(machine_count=13, settings=("gateway.read_timeout=10s", "gateway.write_timeout=10s"))
    data = crash_after_write_with_10_slices(cluster, "volume", write_bytes)
    cluster.start_processes(["gateway0"])
    poll_for_takeover(cluster, "volume", "gateway0")
    uri = cluster.get_uri("volume")
    crash_during_trim_with_7_slices(cluster, uri, write_bytes)
    time.sleep(3)  # The restarted nodes register.
    crash_before_adoption(cluster)

    cluster.start_processes(CRASHED_NODES)
    poll_until(lambda: all(disk["state"] == "up" for disk in cluster.get_disks().values()), 30)
    cluster.start_processes(["gateway0"])
    assert_content(uri, [data, bytes(write_bytes)], timeout_seconds=30)
