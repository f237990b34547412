"""Attached volumes do not need the control plane."""

import time

import pytest

from bench.fault_injection import kill_and_restart
from bench.load_generator import MIXED_LOAD
from bench.local_cluster import MIB
from inspection import find_log_events, get_repair_written_bytes
from support import assert_fully_redundant, connect_nbd, create_filled_load

OUTAGE_SECONDS = 120


@pytest.mark.slow
def test_two_minutes_without_controllers_and_etcd_majority_cause_no_error_and_no_rebuild(start_cluster):
    # The outage outlasts both grace periods, and the load fills the journals and the disks several times.
    cluster = start_cluster(machine_count=13, gateway_count=2, disk_size_bytes=64 * MIB,
                            settings=("controller.machine_grace_period=30s",))
    load = create_filled_load(cluster, 2, 64 * MIB)
    with load.start("--rate", 400, *MIXED_LOAD) as run:
        run.wait_for_increase("write_count")
        with kill_and_restart(cluster, ["etcd0", "etcd1", *cluster.get_pids("controller")]):
            time.sleep(OUTAGE_SECONDS)
            run.wait_for_increase("write_count")
            assert connect_nbd(load.uris[0]).get_size() == 64 * MIB
        cluster.wait_for_health("ok")
        run.wait_for_increase("write_count")
        run.stop()
    assert_fully_redundant(cluster)
    load.verify_volumes()
    assert find_log_events(cluster, "controller", "disk_failed") == []
    assert find_log_events(cluster, "gateway", "takeover_started") == []
    # A rebuild of any disk would write 14 MiB. A fragment that was late for its write may be repaired.
    assert get_repair_written_bytes(cluster) < 4 * MIB
