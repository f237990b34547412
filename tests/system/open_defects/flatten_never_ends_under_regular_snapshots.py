"""`volume flatten` copies the same data again and again, and never ends, while the clone gets regular snapshots.

Trigger: no fault. The clone has a snapshot, and a job takes a new one at an interval below the time to copy 1 GiB
in the background (or the whole clone, if it is smaller). The script throttles the disks so that 256 MiB take about
8 s, and takes a snapshot every 4 s. --control leaves the job out.

Cause: take_snapshot_step in src/volume/snapshot/volume_flattener.cc copies up to kChunksPerSnapshotStep chunks and
then replaces the roots at the revision of its earlier listing. Compaction::run (snapshot_compaction.cc) discards
the copies if that first step is refused, and the next job tries the same size again, whereas a compaction halves
its pass. The command gets progress replies in between, so it does not time out either.
"""

import os
import subprocess
import time

from cluster_helper import IS_CONTROL, MIB, STREW, Cluster, exit_with_verdict

IMAGE_BYTES = 256 * MIB
SNAPSHOT_INTERVAL_SECONDS = 4
TIMEOUT_SECONDS = 100

with Cluster(disk_size="160M", gateway_count=1) as cluster:
    data = os.urandom(4 * MIB)
    handle = cluster.create_volume("golden", IMAGE_BYTES)
    for offset in range(0, IMAGE_BYTES, len(data)):
        handle.pwrite(data, offset)
    cluster.run_command("snapshot", "create", "golden", "v1")
    cluster.run_command("volume", "clone", "golden", "v1", "vm")
    cluster.run_command("snapshot", "create", "vm", "backup0")
    cluster.run_local("throttle", "--disk-bandwidth", "8M")

    start_time = time.monotonic()
    flatten = subprocess.Popen(
        [STREW, "--config", cluster.directory / "strew.toml", "volume", "flatten", "vm"],
        stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True,
    )
    snapshot_count = 1
    while flatten.poll() is None and time.monotonic() < start_time + TIMEOUT_SECONDS:
        if not IS_CONTROL and time.monotonic() > start_time + snapshot_count * SNAPSHOT_INTERVAL_SECONDS:
            cluster.run_command("snapshot", "create", "vm", f"backup{snapshot_count}")
            snapshot_count += 1
        time.sleep(0.1)
    elapsed_seconds = time.monotonic() - start_time
    exit_status = flatten.poll()
    flatten.kill()
    last_line = (flatten.communicate()[1].strip().splitlines() or [""])[-1]

exit_with_verdict(
    exit_status != 0,
    (
        f"after {elapsed_seconds:.0f} s and {snapshot_count} snapshots, flatten "
        f"{'still runs' if exit_status is None else f'has exited with {exit_status}'}: {last_line!r}"
    ),
)
