"""On saturated disks, each `snapshot create` of a volume with a full memtable fails, although its writes all succeed.

Trigger: no fault. The disks are throttled to 2 MiB/s, or DISK_BANDWIDTH, and one guest writes at queue depth 32.
Each command fails after 8 s with "another snapshot is being taken", although only this one exists, and no snapshot
appears later. `volume clone` of the live volume fails in the same way. --control leaves the disks unthrottled.

Cause: capture_snapshot (src/volume/snapshot/snapshot_capture.cc) flushes the whole memtable, up to 128 MiB, two
chunks at a time (kMaxConcurrentCopiedChunks, src/volume/flush.cc). The controller abandons it after a fixed
kCaptureTimeout of 10 s (src/controller/http/volume_capture.cc), also while it advances, and the HTTP server after 8
s. The finished root is discarded, and the guest has refilled the memtable by the next attempt. The message comes
from the HTTP server's repetition of the request, which finds the capture of its own first attempt.
"""

import os
import random
import threading
import time

from cluster_helper import IS_CONTROL, KIB, MIB, Cluster, exit_with_verdict
from unix_nbd import NbdClient

VOLUME_BYTES = 256 * MIB
WRITE_BYTES = 32 * KIB
ATTEMPT_COUNT = 4


def write_randomly(client, errnos):
    data = os.urandom(WRITE_BYTES)
    try:
        while True:
            errnos.append(client.write_data(random.randrange(0, VOLUME_BYTES, WRITE_BYTES), data))
            time.sleep(0.02 if IS_CONTROL else 0)
    except OSError:
        pass  # The cluster has stopped.


with Cluster(disk_size="4G", gateway_count=1) as cluster:
    handle = cluster.create_volume("vm", VOLUME_BYTES)
    for offset in range(0, 100 * MIB, 256 * KIB):
        handle.pwrite(os.urandom(256 * KIB), offset)
    if not IS_CONTROL:
        cluster.run_local("throttle", "--disk-bandwidth", os.environ.get("DISK_BANDWIDTH", "2M"))
    uri, errnos = cluster.get_uri("vm"), []
    for _ in range(32):
        threading.Thread(target=write_randomly, args=(NbdClient(uri), errnos), daemon=True).start()
    time.sleep(8)
    failure_count = 0
    for index in range(ATTEMPT_COUNT):
        result = cluster.try_command("snapshot", "create", "vm", f"backup{index}")
        print(f"attempt {index}: exit status {result.returncode} {result.stderr.strip()}", flush=True)
        failure_count += result.returncode != 0
        time.sleep(0 if IS_CONTROL else 10)
    snapshot_count = len(cluster.get_json("snapshot", "list", "vm"))
    health, write_count, error_count = cluster.get_status()["health"], len(errnos), sum(map(bool, errnos))

exit_with_verdict(
    failure_count > 0,
    (
        f"{failure_count} of {ATTEMPT_COUNT} commands failed, and {snapshot_count} snapshots exist; "
        f"{error_count} of {write_count} writes failed, and health is {health}"
    ),
)
