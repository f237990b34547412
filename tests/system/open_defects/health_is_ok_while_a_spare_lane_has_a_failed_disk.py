"""At health `ok` with tolerated_failure_count 4, the loss of 4 machines and a gateway's restart stop all reads.

Trigger: a disk fails that is a member of a journal's unused lane. Its rebuild ends before the gateway has replaced
that lane, which takes 2 s for each lane, and status is `ok` in between. Then 4 machines and the gateway are killed.
The volume stays unavailable until a machine returns or the disks are removed by force. --control waits until no
lane has the failed disk. A takeover waits even for a lane without batches.

Cause: a takeover must fence 8 disks of every lane (JournalEvidence::is_fenced_after_lease,
src/journal/recovery/recovery_decision.cc), but health counts only the lanes that hold batches (check_journal in
src/controller/http/health.cc, count_lost_slices in src/controller/http/redundancy_bound.cc).
LaneReplacer::plan_addition (src/journal/lane_replacer.cc) treats only a failure in the active lane as urgent.
"""

import os
import time

import nbd

from cluster_helper import IS_CONTROL, KIB, MIB, Cluster, connect_nbd, exit_with_verdict, list_nodes, wait_until

DATA = os.urandom(4 * KIB)


def find_disk(cluster, disk_id):
    return next(disk for disk in cluster.get_json("disk", "list") if disk["id"] == disk_id)


with Cluster(disk_count=3, gateway_count=1) as cluster:
    handle = cluster.create_volume("vm", MIB)
    handle.pwrite(DATA, 0)
    uri, pids = cluster.get_uri("vm"), cluster.get_pids()
    cluster.wait_until_healthy()
    disk = next(
        disk
        for disk in cluster.get_json("disk", "list")
        if disk["lane_indexes"] == [2] and disk["control_log_bytes"] == 0
    )
    cluster.run_local("fault", disk["id"], "fail")
    assert wait_until(lambda: find_disk(cluster, disk["id"])["state"] == "failed", 30, 0.01)
    if IS_CONTROL:
        assert wait_until(lambda: not find_disk(cluster, disk["id"])["lane_indexes"], 30)
    assert wait_until(
        lambda: (status := cluster.get_status())["health"] == "ok" and status["tolerated_failure_count"] == 4, 30, 0.01
    )
    nodes = [name for name in list_nodes(12) if name != disk["machine"]][:4]
    cluster.kill_processes(["gateway0", *nodes], pids=pids)
    cluster.run_local("start", "gateway0")
    start_time = time.monotonic()
    try:
        outcome = "correct" if connect_nbd(uri).pread(len(DATA), 0) == DATA else "wrong data"
    except nbd.Error as error:
        outcome = str(error)
    elapsed_seconds = time.monotonic() - start_time
    print([problem for problem in cluster.get_status()["problems"] if "is being recovered" in problem])

exit_with_verdict(outcome != "correct", f"after `ok` and the loss of 4 machines, in {elapsed_seconds:.0f} s: {outcome}")
