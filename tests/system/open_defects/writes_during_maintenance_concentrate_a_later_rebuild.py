"""Data that is written while one of 13 equal machines is in maintenance is later rebuilt on only 3 of 25 disks.

Trigger: three quarters of the data are written while one machine is in maintenance. It returns, health is `ok`, and
a disk of another machine fails. In the control all data is written with all machines up.

Cause: PositionChooser (src/chunk/write/position_chooser.cc) puts every chunk in the 1/13 of the ranges that leave
out the silent machine. Rebalancer::observe_disk (src/controller/repair/rebalancer.cc) refills a returning disk of a
small cluster for just this reason, but only if it had failed.
"""
import time

from repair_cluster import IS_CONTROL, MIB, Cluster, exit_with_verdict, fill_volume, wait_until

with Cluster("--set", "controller.rebalance_delay=1s", machine_count=13, disk_count=2, disk_size="192M") as cluster:
    fill_volume(cluster.create_volume("before", 300 * MIB))
    if not IS_CONTROL:
        cluster.run_command("machine", "maintain", "node0", "--wait")
        cluster.kill_processes(["node0"])
    fill_volume(cluster.create_volume("during", 900 * MIB))
    cluster.run_local("start", "node0")
    cluster.run_command("machine", "resume", "node0")
    cluster.wait_until_healthy()
    time.sleep(5)
    cluster.wait_until_rebalanced()
    disks_before = {disk["id"]: disk for disk in cluster.list_disks()}
    failed_id = next(disk["id"] for disk in disks_before.values() if disk["machine"] == "node5")
    cluster.run_local("fault", failed_id, "fail")
    wait_until(lambda: cluster.get_status()["health"] != "ok", 5)
    cluster.wait_until_healthy()
    time.sleep(2)
    disks = [disk for disk in cluster.list_disks() if disk["id"] != failed_id]
written_bytes = {
    disk["id"]: disk["repair_written_bytes"] - disks_before[disk["id"]]["repair_written_bytes"] for disk in disks
}
# Only the disks of machines that received a fragment count as eligible.
target_machines = {disk["machine"] for disk in disks if written_bytes[disk["id"]] > 0}
eligible_count = sum(disk["machine"] in target_machines for disk in disks)
fair_share_bytes = max(sum(written_bytes.values()) / eligible_count, MIB / 2)
max_ratio = max(written_bytes.values()) / fair_share_bytes
exit_with_verdict(
    max_ratio > 2,
    (
        f"the busiest of {eligible_count} eligible disks took {max_ratio:.1f} times its fair share of "
        f"{fair_share_bytes / MIB:.1f} MiB"
    ),
)
