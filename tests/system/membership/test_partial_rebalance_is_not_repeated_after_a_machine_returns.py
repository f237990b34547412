"""Added disks relieve a full cluster during maintenance, also if other machines were down when they were added."""

import time

import pytest

from bench.local_cluster import GIB, MIB, wait_until
from cluster_control import list_nodes, poll_until, run_local_command, run_until_success
from inspection import find_log_events
from known_defect import assert_promise
from support import connect_nbd
from volume_io import EXTENT_BYTES, make_data, try_request


@pytest.mark.parametrize("rebooted_nodes", [["node11"], []], ids=["reboot", "control"])
def test_writes_resume_after_a_second_machine_returns(start_cluster, rebooted_nodes):
    cluster = start_cluster(machine_count=13, disk_size_bytes=32 * MIB, settings=("gateway.write_timeout=2s",))
    handle, data = connect_nbd(cluster.create_volume("vm", GIB)), make_data("extent", EXTENT_BYTES)
    run_until_success(cluster, "machine", "maintain", "node12")
    cluster.kill_processes(["node12"])
    end_offset = next(offset for offset in range(0, GIB, EXTENT_BYTES) if not try_request(handle.pwrite, data, offset))

    for node in list_nodes(12):
        run_local_command(cluster, "add-disk", node)
    wait_until(lambda: len(cluster.get_disks()) == 25, "all added disks are registered")
    cluster.kill_processes(rebooted_nodes)
    time.sleep(10)  # Twice controller.rebalance_delay.
    if rebooted_nodes:
        cluster.start_processes(rebooted_nodes)

    for offset in range(end_offset, end_offset * 5 // 4, EXTENT_BYTES):
        assert_promise(poll_until(lambda: try_request(handle.pwrite, data, offset), 40),
                       f"writes fail for 40 s at offset {offset} (first ENOSPC at {end_offset}): "
                       f"{find_log_events(cluster, 'controller', 'rebalance_')} {cluster.get_status()['problems']}")
