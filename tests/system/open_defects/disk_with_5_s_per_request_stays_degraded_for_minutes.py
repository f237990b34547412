"""A disk that takes 5 s per request is neither failed nor replaced, so a few ranges lack a fragment for over 10
minutes.

Trigger: one disk of 14 machines takes 5 s per request, and a client writes 64 MiB just then. Status repeats "it
fails in N s without progress", and N starts again. In the control the disk hangs, and full redundancy returns after
about 35 s.

Cause: FailureDetector::record_heartbeat (src/controller/membership/failure_detector.cc) restarts the grace period
at each new generation, and repair writes the missing fragments to the same disk for as long as its tasks do not
fail.
"""
import os
import time

from repair_cluster import IS_CONTROL, MIB, Cluster, exit_with_verdict, fill_volume, log_message, wait_until

OBSERVATION_SECONDS = int(os.environ.get("OBSERVATION_SECONDS", 150))

with Cluster(machine_count=14) as cluster:
    handle = cluster.create_volume("vm1", 64 * MIB)
    fill_volume(handle)
    cluster.wait_until_healthy()
    disk_id = next(disk["id"] for disk in cluster.list_disks() if disk["machine"] == "node3")
    cluster.run_local("fault", disk_id, *(["pause"] if IS_CONTROL else ["slow", "--delay", "5s"]))
    start_time = time.monotonic()
    fill_volume(handle)
    time.sleep(10)
    wait_until(
        lambda: cluster.get_repair()["degraded_ranges"] == 0 and cluster.get_status()["health"] == "ok",
        OBSERVATION_SECONDS - 10, 2,
    )
    elapsed_seconds, repair = time.monotonic() - start_time, cluster.get_repair()
    log_message(cluster.get_status()["problems"])
exit_with_verdict(
    repair["degraded_ranges"] > 0, f"{repair['degraded_ranges']} ranges lack a fragment after {elapsed_seconds:.0f} s"
)
