"""Health is `ok` once a machine that drops large packets is avoided."""

import pytest

from bench.load_generator import MIXED_LOAD
from bench.local_cluster import MIB
from cluster_control import degrade_nodes, list_holder_machines, poll_for_stable_health
from inspection import wait_for_problem
from known_defect import assert_promise, mark_known_defect
from support import create_filled_load

RECOVERY_SECONDS, STABLE_SECONDS = 30, 120


@pytest.mark.long
@mark_known_defect("a slow disk is replaced only after repeated failures", depends_on_timing=True)
def test_health_is_ok_beside_an_avoided_machine(start_cluster):
    cluster = start_cluster(machine_count=16)
    load = create_filled_load(cluster, 1, 64 * MIB)
    holders = list_holder_machines(cluster)
    machine = next(disk["machine"] for disk in cluster.api.get("/v1/disks")
                   if disk["machine"] in holders and 0 in disk["lane_indexes"])
    with load.start("--rate", 300, *MIXED_LOAD) as run:
        degrade_nodes(cluster, [machine], "--max-packet-size", 1500)
        wait_for_problem(cluster, f"machine {machine} is slow.*MTU")
        is_healthy = poll_for_stable_health(cluster, RECOVERY_SECONDS, STABLE_SECONDS)
        assert_promise(is_healthy, f"health is not ok: {cluster.get_status()['problems']}")
        run.stop()
