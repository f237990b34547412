"""A paused guest that migrates while one of its writes waits for a quorum keeps its later writes."""

import time

import pytest

from bench.fault_injection import kill_and_restart
from bench.local_cluster import BLOCK_BYTES, MIB, wait_until
from bench.process_metrics import read_event_counts
from cluster_control import CONTROLLERS, heal_partition, list_nodes, poll_until, start_partition
from guest_steps import (boot_guest, migrate_guest, poll_write_status, start_destination, start_write, try_write,
                         wait_for_owner)
from known_defect import assert_promise
from volume_io import read_with_retries, wait_for_uri


def pause_guest_with_running_write(cluster, start_guest, owner):
    uri = cluster.create_volume("vm", 64 * MIB, "gateway0")
    source = boot_guest(start_guest, cluster.get_vhost_uri("vm", "gateway0"))
    start_partition(cluster, ["gateway0", "gateway1"], list_nodes(3))
    if owner == "gateway0":
        cluster.kill_processes(["gateway1"])  # It would take the volume over if the restart took 2 s.
    with kill_and_restart(cluster, ["gateway0"]):
        start_write(source)
        source.wait_for_blocked_write()
        source.run_shell("sleep 0.5")  # Linux counts a request before it adds it to the queue.
        source.run_command("stop")
        if owner == "gateway1":
            wait_for_owner(cluster, "vm", owner)
    wait_until(lambda: read_with_retries(uri, BLOCK_BYTES, MIB), "gateway0 serves reads")
    wait_until(lambda: read_event_counts(cluster, ["gateway0"])["vhost.session_opened"], "the source has reconnected")
    if owner == "gateway0":
        cluster.start_processes(["gateway1"])
    time.sleep(3)  # With 9 machines, the write starts and waits for a quorum.
    return source


@pytest.mark.parametrize("owner", [pytest.param("gateway0", id="local"), pytest.param("gateway1", id="forwarded")])
def test_source_does_not_repeat_the_write(start_cluster, start_guest, owner):
    cluster = start_cluster(gateway_count=2)
    source = pause_guest_with_running_write(cluster, start_guest, owner)
    uri = wait_for_uri(cluster, "vm", "gateway1")
    start_partition(cluster, ["gateway0"], ["gateway1", *CONTROLLERS, *list_nodes(12)])
    destination = start_destination(cluster, start_guest, cluster.get_vhost_uri("vm", "gateway1"))
    migrate_guest(source, destination)
    destination.run_command("cont")
    assert_promise(poll_write_status(destination) == "0", "the destination has not completed the source's write")
    assert try_write(destination)
    assert any(data := read_with_retries(uri, BLOCK_BYTES))

    heal_partition(cluster)
    assert_promise(not poll_until(lambda: read_with_retries(uri, BLOCK_BYTES) not in (data, None), 12, 0.5),
                   "the block no longer has the acknowledged write of the destination")
