"""A node keeps the memory of each failed Disk object after it has opened the device again.

Trigger: all 64 disks of one node return EIO and then work again, three times, as in resets of a disk controller.
The disks are empty, so this measures only the fixed part of a Disk. Its catalog adds about 36 bytes for each
fragment.

Cause: DiskSet::reopen_disk and DiskSet::retire_disk (src/node/disk_set.cc) move the Disk to retired_disks_, and
nothing removes it from there or resets its stores_.

--control injects no fault.
"""

import re
import signal
import time

from cluster_helper import IS_CONTROL, Cluster, exit_with_verdict, wait_until
from stress_helper import log

DISK_COUNT = 64
ROUND_COUNT = 3
HEAP_COLLECTION_SECONDS = 21  # A node empties its allocator's caches every 20 s.
MAX_GROWTH_RATIO = 1.5


def measure_heap_kib(cluster):
    """Returns the lowest of several samples of the main thread's heap."""
    samples = []
    for _ in range(HEAP_COLLECTION_SECONDS):
        cluster.send_signal(["node0"], signal.SIGUSR1)
        time.sleep(1)
        text = (cluster.directory / "logs" / "node0.log").read_text()
        samples.append(int(re.findall(r"heap.allocated_bytes=(\d+)", text)[-1]) // 1024)
    return min(samples)


def wait_for_up_disks(cluster, disk_count):
    if not wait_until(lambda: cluster.get_status().get("disk_counts", {}).get("up") == disk_count, 60):
        raise RuntimeError(f"the number of disks that are up is not {disk_count}")


with Cluster(disk_count=DISK_COUNT, disk_size="16M", gateway_count=1) as cluster:
    wait_for_up_disks(cluster, 12 * DISK_COUNT)
    initial_kib = measure_heap_kib(cluster)
    for round_index in range(0 if IS_CONTROL else ROUND_COUNT):
        for fault, up_count in (("fail", 11 * DISK_COUNT), ("resume", 12 * DISK_COUNT)):
            for disk_index in range(DISK_COUNT):
                cluster.run_local("fault", cluster.directory / "node0" / f"disk{disk_index}", fault)
            wait_for_up_disks(cluster, up_count)
        log(f"round {round_index}: all disks are up again")
    final_kib = measure_heap_kib(cluster)

exit_with_verdict(
    final_kib > MAX_GROWTH_RATIO * initial_kib, f"node0's heap went from {initial_kib} to {final_kib} KiB"
)
