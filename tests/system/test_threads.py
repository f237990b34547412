"""Every kind of thread runs through faults and shutdowns. `make test-threads` runs this under ThreadSanitizer."""

import re
import signal

from bench.load_generator import MIXED_LOAD
from bench.local_cluster import MIB
from bench.process_metrics import read_event_counts
from bench.rebuild_measurement import time_rebuild
from inspection import wait_for_disk_state
from support import assert_fully_redundant, create_filled_load

SETTINGS = ("cluster.encryption=always", "local.nbd_transport=tls", "node.bulk_threads=2",
            "node.latency_threads=2", "gateway.threads=2")


def assert_clean_shutdown(cluster):
    for role in ("gateway", "node", "controller"):
        names = cluster.get_pids(role)
        cluster.end_processes(names, signal.SIGTERM)
        for name in names:
            log = cluster.get_log_path(name).read_text()
            report = re.search(r"(ThreadSanitizer|invariant violated).{0,8000}", log, re.DOTALL)
            assert not report, f"{name}: {report[0]}"
            assert log.count("process_stopping") == log.count("process_started"), name


def test_encrypted_rebuilds_and_shutdowns_under_load_have_no_data_race(start_cluster):
    cluster = start_cluster(machine_count=13, disks_per_machine=2, disk_size_bytes=128 * MIB, settings=SETTINGS)
    load = create_filled_load(cluster, 4, 48 * MIB)
    nodes = list(cluster.get_pids("node"))
    with load.start("--rate", 200, *MIXED_LOAD) as run:
        run.wait_for_increase("write_count")
        time_rebuild(cluster, cluster.list_lane_disks()[0]["id"], "fail", timeout_seconds=300)
        assert read_event_counts(cluster, nodes)["repair.written_bytes"] > 0

        # The throttle makes this rebuild last until the nodes stop, which cancels their threads' work.
        cluster.set_throttle(4 * MIB, 8 * MIB)
        victim = max((disk for disk in cluster.get_disks().values() if disk["state"] == "up"),
                     key=lambda disk: disk["used_bytes"])
        cluster.inject_fault(victim["id"], "fail")
        wait_for_disk_state(cluster, victim["id"], "failed")
        cluster.restart_processes({victim["machine"], nodes[0]}, signal.SIGTERM)
        cluster.set_throttle(0, 0)
        cluster.wait_for_health("ok", timeout_seconds=300)
        run.stop()
    assert_fully_redundant(cluster)
    load.verify_volumes()
    assert_clean_shutdown(cluster)


def test_large_requests_on_the_bulk_threads_of_a_gateway_have_no_data_race(start_cluster):
    cluster = start_cluster(machine_count=13, disk_size_bytes=128 * MIB,
                            settings=("cluster.encryption=always", "gateway.bulk_threads=3"))
    load = create_filled_load(cluster, 2, 32 * MIB)
    with load.start("--sizes", "4K,1M", "--size-weights", "50,50", "--pattern", "uniform", "--write-percent", 50,
                    "--depth", 16) as run:
        run.wait_for_increase("write_count", 100)
        cluster.restart_processes({"node0"}, signal.SIGTERM)
        run.wait_for_increase("write_count", 100)
        run.stop()
    load.verify_volumes()
    counts = read_event_counts(cluster, ["gateway0"])
    assert counts["chunk.read_offloaded"] > 0 and counts["chunk.write_offloaded"] > 0
    assert_clean_shutdown(cluster)
