"""With 6 full racks and a seventh that has its first machine, disks take about 4 fair shares of a rebuild.

Trigger: 30 equal machines in 6 racks, one more in a seventh rack, and one disk failure. The control has no seventh
rack.

Cause: the few stripes with a fragment in the small rack make the disks of all racks eligible, which divides the
fair share by 6. All other stripes can only be rebuilt in the failed disk's rack or in the small one
(RepairPlanner::Demand:: allows_machine, src/placement/repair_planner.cc). The ratio follows from the racks'
proportions, not from the cluster's size. The script counts only the disks of racks that received a fragment as
eligible.
"""
import time

from repair_cluster import IS_CONTROL, MIB, Cluster, exit_with_verdict, fill_volume, wait_until

with Cluster(
    "--racks", 6, "--set", "controller.rebalance_delay=1s", "--set", "local.node_transport=unix", machine_count=30,
    disk_size="128M",
) as cluster:
    if not IS_CONTROL:
        cluster.start_node("extra0", [cluster.create_disk_file("extra0-disk", 128 * MIB)], "--rack", "rack6")
        if not wait_until(lambda: len(cluster.list_disks()) == 31, 30):
            raise RuntimeError("the node extra0 has not registered within 30 s")
        cluster.run_command("disk", "rebalance", "--wait")
    handle = cluster.create_volume("vm", 1000 * MIB)
    fill_volume(handle)
    handle.shutdown()
    cluster.wait_until_healthy()
    time.sleep(2)
    disks_before = {disk["id"]: disk for disk in cluster.list_disks()}
    failed_id = next(disk["id"] for disk in disks_before.values() if disk["machine"] == "node0")
    cluster.run_local("fault", failed_id, "fail")
    wait_until(lambda: cluster.get_status()["health"] != "ok", 5)
    cluster.wait_until_healthy()
    time.sleep(2)
    disks = [disk for disk in cluster.list_disks() if disk["id"] != failed_id]
written_bytes = {
    disk["id"]: disk["repair_written_bytes"] - disks_before[disk["id"]]["repair_written_bytes"] for disk in disks
}
target_racks = {disk["rack"] for disk in disks if written_bytes[disk["id"]] > 0}
eligible_count = sum(disk["rack"] in target_racks for disk in disks)
fair_share_bytes = max(sum(written_bytes.values()) / eligible_count, MIB / 2)
max_ratio = max(written_bytes.values()) / fair_share_bytes
exit_with_verdict(
    max_ratio > 2,
    (
        f"the busiest of {eligible_count} eligible disks took {max_ratio:.1f} times its fair share of "
        f"{fair_share_bytes / MIB:.1f} MiB"
    ),
)
