"""Drained machines that are switched off count as a mass silence, so one dead machine is never rebuilt.

Trigger: 4 of 18 machines are drained and stopped before `disk remove`. One machine with data dies. With 5 drained
machines, a single hung disk is not rebuilt either. The control removes the drained disks first, as the manual says.

Cause: FailureDetector::update_mass_silence (src/controller/membership/failure_detector.cc) leaves out only machines
whose disks have all failed.
"""
from repair_cluster import IS_CONTROL, MIB, Cluster, exit_with_verdict, fill_volume, log_message, wait_until

GRACE_PERIOD_SECONDS = 8
OBSERVATION_SECONDS = 40
DRAINED_NODES = [f"node{index}" for index in range(14, 18)]
DEAD_NODE = "node3"


def get_dead_disk_state(cluster):
    return next(disk["state"] for disk in cluster.list_disks() if disk["machine"] == DEAD_NODE)


with Cluster("--machine-grace-period", f"{GRACE_PERIOD_SECONDS}s", machine_count=18) as cluster:
    fill_volume(cluster.create_volume("vm1", 32 * MIB))
    cluster.wait_until_healthy()
    for node in DRAINED_NODES:
        cluster.run_command("machine", "drain", node, "--wait")
    for disk in cluster.list_disks():
        if IS_CONTROL and disk["machine"] in DRAINED_NODES:
            cluster.run_command("disk", "remove", disk["id"])
    cluster.kill_processes(DRAINED_NODES + [DEAD_NODE])
    wait_until(lambda: get_dead_disk_state(cluster) == "failed", OBSERVATION_SECONDS)
    state = get_dead_disk_state(cluster)
    log_message(cluster.get_status()["problems"][:2])
exit_with_verdict(
    state != "failed",
    (
        f"with a grace period of {GRACE_PERIOD_SECONDS} s, the disk of the dead machine is {state} "
        f"after at most {OBSERVATION_SECONDS} s"
    ),
)
