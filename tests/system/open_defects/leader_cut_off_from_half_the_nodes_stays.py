"""A leader that is cut off from 20 of 40 nodes stays leader, although both other controllers reach all nodes.

Trigger: `strew local partition` between the leader and 20 nodes, which include 6 of the 15 holders. In the control
they include 8 holders, so the leader resigns.

Cause: LeaderTerm::get_isolation_duration (src/controller/leader_term.cc) counts only the time without any heartbeat
or without a write quorum of holders. Relayed probes keep the cut-off machines up, so HolderManager::plan_holders
keeps choosing them, and HolderManager::run replaces no holder until all planned ones have a copy.
"""
import time

from repair_cluster import IS_CONTROL, MIB, Cluster, exit_with_verdict, fill_volume, log_message, wait_until

TIMEOUT_SECONDS = 90

with Cluster(machine_count=40) as cluster:
    fill_volume(cluster.create_volume("vm", 32 * MIB))
    cluster.wait_until_healthy()

    def list_holders():
        return [disk["machine"] for disk in cluster.list_disks() if disk["control_log_bytes"] > 0]

    if not wait_until(lambda: len(list_holders()) == 15, 30):
        raise RuntimeError(f"expected 15 holders, found {list_holders()}")
    holders = list_holders()
    others = [disk["machine"] for disk in cluster.list_disks() if disk["machine"] not in holders]
    cut_off_nodes = (holders[: 8 if IS_CONTROL else 6] + others)[:20]
    leader = cluster.get_leader_name()
    cluster.run_local("partition", "--from", leader, "--to", ",".join(cut_off_nodes))
    time.sleep(10)
    is_healthy = wait_until(lambda: cluster.get_status()["health"] == "ok", TIMEOUT_SECONDS - 10, 2)
    status = cluster.get_status()
    log_message([problem for problem in status["problems"] if "copy of" in problem], status["problems"][:1])
    is_same_leader = cluster.get_leader_name() == leader
exit_with_verdict(
    not is_healthy,
    (
        f"the leader {'stayed' if is_same_leader else 'changed'}, and health is {status['health']} "
        f"with {len(status['problems'])} problems"
    ),
)
