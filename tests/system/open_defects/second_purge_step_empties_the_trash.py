"""The early purge deletes all 20 trash entries although 13 make room for the writes.

Promise: G85 and G87, an entry can be restored unless its space is needed. docs/trash.md does describe the doubling.
Trigger: 4 clients with 16 writes of 1 MiB each in flight fill the cluster. It occurs in 2 of 5 attempts.
The control has 4 writes in flight per client.
Cause: Trash::relieve_shortage (src/controller/volumes/trash.cc) doubles a step that was sized by the waiting bytes,
however few bytes still wait.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
from cluster_helper import IS_CONTROL, MIB, Cluster, exit_with_verdict

QUEUE_DEPTH = 4 if IS_CONTROL else 16
ATTEMPT_COUNT = 3 if IS_CONTROL else 7
DATA = os.urandom(MIB)


def fill_volume(handle):
    buffer = nbd.Buffer.from_bytearray(bytearray(DATA))
    for offset in range(0, handle.get_size(), MIB):
        while handle.aio_in_flight() >= QUEUE_DEPTH:
            handle.poll(-1)
        handle.aio_pwrite(buffer, offset, completion=lambda error: 1)
    while handle.aio_in_flight():
        handle.poll(-1)


def count_remaining_entries():
    with Cluster() as cluster, ThreadPoolExecutor(4) as executor:
        free_mib = cluster.get_json("df")["free_bytes"] // MIB
        for index in range(20):
            handle = cluster.create_volume(f"old{index}", free_mib // 50 * MIB)
            fill_volume(handle)
            handle.shutdown()
        time.sleep(3)
        for index in range(20):
            cluster.run_command("volume", "delete", f"old{index}", "--force")
        time.sleep(3)
        size_bytes = free_mib * 85 // 400 * MIB
        handles = [cluster.create_volume(f"vm{index}", size_bytes, f"gateway{index % 2}") for index in range(4)]
        list(executor.map(fill_volume, handles))
        return len(cluster.get_json("trash", "list"))


entry_counts = []
while len(entry_counts) < ATTEMPT_COUNT and 0 not in entry_counts:
    entry_counts.append(count_remaining_entries())
exit_with_verdict(0 in entry_counts, f"remaining entries per attempt: {entry_counts}")
