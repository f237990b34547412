"""A slow disk that has missed writes delays the rebuild of another machine's disk, which then runs at the slow disk's
pace.

Trigger: a rack is rebooted while a client writes, and one of its disks becomes slow (0.5 s per request) during the
catch-up. Status names that disk. A disk of another machine then fails. In the control the client writes before the
reboot, so the disk is as slow, but has missed nothing.

Cause: the tasks that write the missed fragments to the slow disk never fail, so RepairQueue::find_replaced_targets
(src/controller/repair/repair_queue.cc) never replaces it. Until each write ends, they hold the task slots
(has_task_slot) and the RepairBudget (RepairTask::repair_batch) of their executors, which choose_executor prefers to
be the healthy machines. The rebuild's tasks wait for both.
"""
import time

from repair_cluster import IS_CONTROL, MIB, Cluster, exit_with_verdict, fill_volume, log_message, wait_until

RACK_NODES = ["node0", "node6", "node12"]
MAX_REBUILD_SECONDS = 25
TIMEOUT_SECONDS = 90


def get_disk(cluster, disk_id):
    return next(disk for disk in cluster.list_disks() if disk["id"] == disk_id)


with Cluster("--racks", 6, machine_count=18, disk_count=2, disk_size="96M") as cluster:
    handle = cluster.create_volume("vm", 640 * MIB)
    slow_id, failed_id = (
        next(disk["id"] for disk in cluster.list_disks() if disk["machine"] == node) for node in RACK_NODES[:2]
    )
    if IS_CONTROL:
        fill_volume(handle)
    cluster.run_command("rack", "maintain", "rack0", "--wait")
    cluster.kill_processes(RACK_NODES)
    if not IS_CONTROL:
        fill_volume(handle)
    cluster.run_local("throttle", "--link-bandwidth", "4M")  # Keeps the catch-up from ending before the fault begins.
    cluster.run_local("start", *RACK_NODES)
    if not wait_until(lambda: all(disk["state"] == "up" for disk in cluster.list_disks()), 30, 0.1):
        raise RuntimeError("the rack has not returned within 30 s")
    cluster.run_local("fault", slow_id, "slow", "--delay", "500ms")
    cluster.run_local("throttle", "--link-bandwidth", "0")
    if not wait_until(lambda: (disk := get_disk(cluster, slow_id))["is_slow"] and disk["state"] == "up", 60):
        raise RuntimeError(f"disk {slow_id} is not up and slow after 60 s: {cluster.get_status()['problems']}")
    cluster.run_command("rack", "resume", "rack0")
    time.sleep(10)
    log_message(cluster.get_status()["problems"])
    used_bytes = get_disk(cluster, failed_id)["used_bytes"]
    cluster.run_local("fault", failed_id, "fail")
    start_time = time.monotonic()
    is_rebuilt = wait_until(lambda: not get_disk(cluster, failed_id)["is_needed"], TIMEOUT_SECONDS, 1)
    elapsed_seconds = time.monotonic() - start_time
    log_message(cluster.get_repair())
exit_with_verdict(
    elapsed_seconds > MAX_REBUILD_SECONDS,
    (
        f"the rebuild of {used_bytes // MIB} MiB "
        f"{'ended' if is_rebuilt else 'had not ended'} after {elapsed_seconds:.0f} s"
    ),
)
