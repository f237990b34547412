"""After 4 of 16 machines were down for 20 s, a cluster that is 80% full refuses writes indefinitely, with all machines
up.

Trigger: 4 nodes are killed, and started again 20 s later, well within their grace period. The control kills 2.

Cause: stripes that lack 3 fragments are rebuilt into the repair reserve of the other 12 machines, as documented.
The returned machines then drop those fragments and are half empty, but every range has a full disk.
Rebalancer::observe_disk (src/controller/repair/rebalancer.cc) marks a returning disk only if it had failed, and
only below 16 machines, so nothing moves the fragments back until an operator runs `strew disk rebalance`, which
status does not mention.
"""
import os
import random
import time

from repair_cluster import (
    IS_CONTROL, KIB, MIB, Cluster, exit_with_verdict, fill_volume, log_message, try_write, wait_until,
)

STOPPED_NODES = [f"node{index}" for index in range(2 if IS_CONTROL else 4)]
OUTAGE_SECONDS = 20
RECOVERY_SECONDS = int(os.environ.get("RECOVERY_SECONDS", 60))


def describe_usage(cluster):
    return (
        f"the disks are {[round(100 * disk['used_bytes'] / disk['capacity_bytes']) for disk in cluster.list_disks()]}%"
        " full"
    )


def try_overwrites(handle):
    return all(
        try_write(handle, os.urandom(128 * KIB), random.randrange(handle.get_size() // MIB) * MIB) for _ in range(100)
    )


with Cluster("--write-timeout", "5s", machine_count=16, disk_size=os.environ.get("DISK_SIZE", "128M")) as cluster:
    handle = cluster.create_volume("vm", int(cluster.get_status()["capacity_bytes"] * 0.78 / 1.5) // MIB * MIB)
    fill_volume(handle)
    cluster.wait_until_healthy()
    log_message("before the outage,", describe_usage(cluster))
    cluster.kill_processes(STOPPED_NODES)
    time.sleep(OUTAGE_SECONDS)
    cluster.run_local("start", *STOPPED_NODES)
    time.sleep(10)
    is_writable = wait_until(lambda: try_overwrites(handle), RECOVERY_SECONDS - 10)
    status = cluster.get_status()
    log_message("after the outage,", describe_usage(cluster), status["problems"], cluster.get_repair())
    if not is_writable:
        result = cluster.try_command("disk", "rebalance", "--wait", timeout_seconds=40)
        time.sleep(3)
        log_message(
            f"`disk rebalance --wait` exited with {result.returncode}, and writes"
            f" {'work' if try_overwrites(handle) else 'fail'}"
        )
exit_with_verdict(
    not is_writable,
    (
        f"writes {'work' if is_writable else 'still fail'} within {RECOVERY_SECONDS} s after all machines returned; "
        f"health is {status['health']} with {status['used_bytes'] / status['capacity_bytes']:.0%} used"
    ),
)
