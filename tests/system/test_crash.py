"""Acknowledged writes survive SIGKILL."""

import pytest

from bench.load_generator import MIXED_LOAD
from bench.local_cluster import MIB
from support import assert_fully_redundant, create_filled_load


@pytest.mark.parametrize("crash_count", [3, pytest.param(30, marks=pytest.mark.long)])
def test_sigkill_of_every_process_loses_no_acknowledged_write(start_cluster, crash_count):
    cluster = start_cluster(machine_count=14, disks_per_machine=2, disk_size_bytes=128 * MIB, gateway_count=2)
    load = create_filled_load(cluster, 4, 64 * MIB)
    names = list(cluster.get_pids())
    for _ in range(crash_count):
        with load.start(*MIXED_LOAD, allow_errors=True) as run:
            run.wait_for_increase("write_count", 2000)
            cluster.kill_processes(names)
            assert run.wait()["error_count"] > 0
        cluster.start()
        load.verify_volumes()
    load.run("--passes", 0.5, *MIXED_LOAD)
    assert_fully_redundant(cluster)


def test_client_that_reconnects_through_crashes_reads_nothing_stale(start_cluster, tmp_path):
    # tmp_path is normally not on tmpfs, so this test also covers direct I/O.
    cluster = start_cluster(tmp_path, disk_size_bytes=128 * MIB)
    load = create_filled_load(cluster, 2, 32 * MIB)
    with load.start("--reconnect", *MIXED_LOAD, allow_errors=True) as run:
        run.wait_for_increase("write_count")
        for role in ("gateway", "node", "controller", "etcd", None):
            cluster.restart_processes(cluster.get_pids(role))
            run.wait_for_increase("write_count")
        run.stop()
    assert_fully_redundant(cluster)
    load.verify_volumes()
