"""The background pass stands still during a drain or rebalance and never catches up, so corruption outlasts
scrub_period.

Trigger: with a scrub_period of 40 s, one fragment gets a flipped bit, and a disk of another machine is drained over
a throttled link for about 45 s, while all disks are nearly idle. The control has no drain.

Cause: RepairQueue::start_tasks (src/controller/repair/repair_queue.cc) starts no scrub anywhere while one copy
waits for its executor. ScrubScheduler::run (src/controller/repair/scrub_scheduler.cc) then skips each tick without
a task slot, and keeps its fixed interval afterwards, so a pass takes scrub_period plus the duration of all drains,
rebalances and rebuilds.

Requires tests/system in PYTHONPATH, for disk_catalog.py.
"""
import os
import time

from disk_catalog import SECTOR_BYTES, read_fragment_records
from repair_cluster import IS_CONTROL, MIB, Cluster, exit_with_verdict, fill_volume, log_message, wait_until

SCRUB_PERIOD_SECONDS = 40


def corrupt_late_fragment(path, scrub_progress):
    """Flips a bit of the last fragment that the pass reaches within 80% of its period."""

    def get_distance(key):
        return (int.from_bytes(key[0][:4], "little") / 2**32 - scrub_progress) % 1

    fragments = read_fragment_records(path)
    offset = (
        fragments[max((key for key in fragments if get_distance(key) < 0.8), key=get_distance)].extents[0][0]
        * SECTOR_BYTES
    )
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def get_disk(cluster, machine):
    return next(disk for disk in cluster.list_disks() if disk["machine"] == machine)


with Cluster(
    "--set", f"controller.scrub_period={SCRUB_PERIOD_SECONDS}s", "--set", "gateway.merge_bandwidth=0", disk_count=2
) as cluster:
    handle = cluster.create_volume("vm", 200 * MIB)
    fill_volume(handle, os.urandom(MIB))
    cluster.wait_until_healthy()
    cluster.run_local("throttle", "--link-bandwidth", "300K")
    corrupt_late_fragment(get_disk(cluster, "node7")["path"], cluster.get_repair()["scrub_progress"])
    start_time = time.monotonic()
    if not IS_CONTROL:
        cluster.run_command("disk", "drain", get_disk(cluster, "node3")["id"], "--wait")
        log_message(
            f"the drain took {time.monotonic() - start_time:.0f} s, and scrub_progress is"
            f" {cluster.get_repair()['scrub_progress']:.2f}"
        )
    if not wait_until(lambda: get_disk(cluster, "node7")["checksum_error_count"] > 0, 120, 1):
        raise RuntimeError("the corrupt fragment was not repaired within 120 s")
    elapsed_seconds = time.monotonic() - start_time
exit_with_verdict(
    elapsed_seconds > 1.2 * SCRUB_PERIOD_SECONDS,
    f"the corrupt fragment was repaired after {elapsed_seconds:.0f} s, with a scrub_period of {SCRUB_PERIOD_SECONDS} s",
)
