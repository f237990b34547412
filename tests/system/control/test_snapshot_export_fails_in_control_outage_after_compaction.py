"""An open snapshot export stays readable in a control outage, also if its chunks were compacted before."""

import time

import pytest

from bench.local_cluster import BLOCK_BYTES, KIB, MIB, wait_until
from cluster_control import CONTROLLERS, get_volume, run_until_success, start_partition
from known_defect import assert_promise
from support import connect_nbd
from volume_io import make_data, try_read


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_open_export_of_a_compacted_snapshot_is_readable_in_a_control_outage(start_cluster, is_cut_off):
    cluster = start_cluster(gateway_count=2, settings=("gateway.read_timeout=10s",))
    handle, data = connect_nbd(cluster.create_volume("vm", 64 * MIB, "gateway0")), make_data("acknowledged", 32 * MIB)
    handle.pwrite(data, 0)
    cluster.run_command("snapshot", "create", "vm", "older")
    for offset in range(0, len(data), 256 * KIB):
        handle.trim(224 * KIB, offset + 32 * KIB)
    cluster.run_command("snapshot", "create", "vm", "newer")
    export = connect_nbd(cluster.run_command("snapshot", "uri", "vm", "newer", "--gateway", "gateway1").strip())
    assert export.pread(BLOCK_BYTES, 0) == data[:BLOCK_BYTES]
    if is_cut_off:  # Then only the owner can tell the new root.
        start_partition(cluster, ["gateway1"], CONTROLLERS)
    run_until_success(cluster, "snapshot", "delete", "vm", "older")
    wait_until(lambda: 0 < get_volume(cluster, "vm")["stored_bytes"] < 8 * MIB, "the chunks are compacted")
    time.sleep(5)  # The former chunks are deleted.

    cluster.kill_processes(CONTROLLERS)
    assert_promise(try_read(export, BLOCK_BYTES) == data[:BLOCK_BYTES], "the read of the snapshot failed")
