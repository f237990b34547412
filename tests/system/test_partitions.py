"""One machine loses part of its network. Clients see no error, and none of its disks is declared failed."""

import time

import pytest

from bench.fault_injection import partition_network
from bench.load_generator import MIXED_LOAD
from bench.local_cluster import MIB, wait_until
from inspection import find_log_events, get_event_count, wait_for_problem
from support import assert_fully_redundant, create_filled_load

GRACE_SECONDS = 8
SETTINGS = (f"controller.disk_grace_period={GRACE_SECONDS}s", f"controller.machine_grace_period={GRACE_SECONDS}s")
MACHINE = "node5"


@pytest.mark.parametrize("direction", ["both", "outbound", "inbound"])
@pytest.mark.parametrize("other_side", ["peers", "controllers"])
def test_partial_partition_of_one_machine_fails_no_disk(start_cluster, other_side, direction):
    # With a 13th machine, a wrong decision would move data.
    cluster = start_cluster(machine_count=13, gateway_count=2, settings=SETTINGS)
    load = create_filled_load(cluster, 2, 32 * MIB)
    roles = ["node", "gateway"] if other_side == "peers" else ["controller"]
    others = [name for role in roles for name in cluster.get_pids(role) if name != MACHINE]
    sides = (others, [MACHINE]) if direction == "inbound" else ([MACHINE], others)
    with load.start("--rate", 300, *MIXED_LOAD) as run:
        run.wait_for_increase("write_count")
        failure_count = get_event_count(cluster, "gateway0", "rpc.connect_failed")
        with partition_network(cluster, *sides, is_one_way=direction != "both"):
            if other_side == "controllers" and direction != "inbound":
                wait_for_problem(cluster, f"machine {MACHINE} answers probes but sends no heartbeat")
            time.sleep(2 * GRACE_SECONDS)
            run.wait_for_increase("write_count")
        run.wait_for_increase("write_count")
        run.stop()
    assert_fully_redundant(cluster)
    load.verify_volumes()

    assert find_log_events(cluster, "controller", "disk_failed") == []
    assert find_log_events(cluster, "gateway", "journal_fenced") == []
    silences = find_log_events(cluster, "controller", "is_silent=true")
    assert len(silences) <= 1, "membership flaps"
    if other_side == "peers":
        assert get_event_count(cluster, "gateway0", "rpc.connect_failed") > failure_count, "the partition had no effect"


def test_gateway_that_reaches_only_controllers_loses_its_volumes_to_another(start_cluster):
    cluster = start_cluster(gateway_count=2)
    load = create_filled_load(cluster, 1, 32 * MIB)
    with load.start("--rate", 300, *MIXED_LOAD, allow_errors=True) as run:
        run.wait_for_increase("write_count")
        with partition_network(cluster, ["gateway0"], list(cluster.get_pids("node"))):
            wait_until(lambda: cluster.query_list("volume", "list")[0]["gateway"] == "gateway1", "gateway1 takes over")
        run.stop()
    load.run("--passes", 1, *MIXED_LOAD)
    assert_fully_redundant(cluster)
    load.verify_volumes()
