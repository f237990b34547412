"""Writes to a full cluster resume once disks are added, also while one machine is stopped for maintenance."""

import pytest

from bench.local_cluster import GIB, MIB
from cluster_control import list_nodes, poll_until, run_local_command, run_until_success
from known_defect import assert_promise, mark_known_defect
from support import connect_nbd
from volume_io import EXTENT_BYTES, make_data, try_request


@pytest.mark.parametrize("machine_count, is_machine_stopped", [
    (14, False), (14, True),
    pytest.param(12, True, marks=[mark_known_defect("no range with a silent disk is rebalanced"), pytest.mark.long])])
def test_writes_resume_after_disks_are_added(start_cluster, machine_count, is_machine_stopped):
    *other_nodes, maintained_node = list_nodes(machine_count)
    cluster = start_cluster(machine_count=machine_count, disk_size_bytes=32 * MIB,
                            settings=("gateway.write_timeout=3s",))
    handle, data = connect_nbd(cluster.create_volume("vm", GIB)), make_data("extent", EXTENT_BYTES)
    run_until_success(cluster, "machine", "maintain", maintained_node)
    if is_machine_stopped:
        cluster.kill_processes([maintained_node])
    end_offset = next(offset for offset in range(0, GIB, EXTENT_BYTES) if not try_request(handle.pwrite, data, offset))

    for node in other_nodes:
        run_local_command(cluster, "add-disk", node)
    # The former disks may still have room for a few extents.
    for offset in range(end_offset, end_offset * 5 // 4, EXTENT_BYTES):
        assert_promise(poll_until(lambda: try_request(handle.pwrite, data, offset), 60), "writes fail for 60 s")
