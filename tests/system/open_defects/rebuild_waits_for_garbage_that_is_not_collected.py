"""A rebuild whose live data fits keeps waiting for space, because GC does not collect the garbage on its few targets.

Trigger: 12 machines with 2 disks each hold 42% of live data, which is overwritten once. One disk fails, so the
other disk of its machine needs 84% for live data. The client keeps overwriting. The control does not overwrite
before the failure.

Cause: PositionChooser::compute_free_fraction (src/chunk/write/position_chooser.cc) gives GC the mean of the fullest
quarter of all disks, in which the one full target hardly counts, and nothing tells GC that repair is short of
space.
"""
import os
import random
import time

from repair_cluster import IS_CONTROL, MIB, Cluster, exit_with_verdict, fill_volume, log_message, try_write

TIMEOUT_SECONDS = 60


def overwrite_random_mib(handle, data=os.urandom(MIB)):
    return try_write(handle, data, random.randrange(handle.get_size() // MIB) * MIB)


with Cluster(disk_count=2, disk_size="192M") as cluster:
    mib_count = int(cluster.get_status()["capacity_bytes"] * 0.42 / 1.5) // MIB
    handle = cluster.create_volume("vm", mib_count * MIB)
    fill_volume(handle)
    for _ in range(0 if IS_CONTROL else mib_count):
        overwrite_random_mib(handle)
    cluster.run_local("fault", next(disk["id"] for disk in cluster.list_disks() if disk["machine"] == "node3"), "fail")
    start_time = time.monotonic()
    time.sleep(2)
    while (status := cluster.get_status())["health"] != "ok" and time.monotonic() < start_time + TIMEOUT_SECONDS:
        for _ in range(5):
            overwrite_random_mib(handle)
            time.sleep(0.2)
    usage_percents = sorted(round(100 * disk["used_bytes"] / disk["capacity_bytes"]) for disk in cluster.list_disks())
    log_message(status["problems"], usage_percents, cluster.get_json("df"))
exit_with_verdict(
    status["health"] != "ok",
    (
        f"health is {status['health']} {time.monotonic() - start_time:.0f} s after the failure, "
        f"with disks {usage_percents[0]}% to {usage_percents[-1]}% full"
    ),
)
