"""`strew df` reports space as garbage that GC never frees, on a cluster that stays full.

Trigger: a volume with partly dead chunks is cloned, and the cluster fills up. The chunks of a snapshot with clones
are never compacted, which is documented, but their dead blocks are still reported as garbage_bytes, and as nothing
else.

--control takes a snapshot without a clone.

Cause: find_usage in src/volume/volume_usage.h counts every stored block that nothing refers to, also in the
retained chunks with is_cloned.
"""

import os
import time

import nbd

from cluster_helper import IS_CONTROL, KIB, MIB, Cluster, exit_with_verdict

IMAGE_BYTES = 128 * MIB
IDLE_SECONDS = 20

with Cluster("--set=gateway.write_timeout=10s", disk_size="48M", gateway_count=1) as cluster:
    data = os.urandom(4 * MIB)
    handle = cluster.create_volume("golden", IMAGE_BYTES)
    for offset in range(0, IMAGE_BYTES, len(data)):
        handle.pwrite(data, offset)
    for offset in range(0, IMAGE_BYTES, 512 * KIB):
        handle.trim(256 * KIB, offset)
    cluster.run_command("snapshot", "create", "golden", "v1")
    if not IS_CONTROL:
        cluster.run_command("volume", "clone", "golden", "v1", "vm")

    handle = cluster.create_volume("filler", 1024 * MIB)
    try:
        for offset in range(0, 1024 * MIB, len(data)):
            handle.pwrite(data, offset)
    except nbd.Error as error:
        assert error.errno == "ENOSPC"
    time.sleep(IDLE_SECONDS)
    space = cluster.get_json("df")

garbage_percent = 100 * space["garbage_bytes"] // space["usable_bytes"]
exit_with_verdict(
    garbage_percent > 10,
    (
        f"{IDLE_SECONDS} s after ENOSPC, garbage_bytes is {space['garbage_bytes'] // MIB} MiB, {garbage_percent}% "
        f"of usable_bytes, and free_bytes is {space['free_bytes'] // MIB} MiB"
    ),
)
