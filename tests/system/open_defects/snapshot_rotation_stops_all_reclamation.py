"""Regular snapshot rotation on a volume with a large index stops all reclamation, until the cluster is full.

Trigger: no fault. A volume keeps some long-lived snapshots, and a job creates a new snapshot and deletes its
previous one at an interval that is shorter than one scan of all snapshot indexes. The scan time is proportional to
snapshots times extents. It was about 3 s for 90 snapshots of 166,000 extents, which extrapolates to 20 minutes for
24 snapshots of 1 TiB of random 4 KiB writes. While the job runs, no chunk from before the latest snapshot is
deleted.

--control runs the same job with 2 long-lived snapshots, whose scan is shorter than the interval.

Cause: SnapshotMaintainer::update_retained_chunks (src/volume/snapshot/snapshot_maintainer.cc) rescans every
snapshot after each deletion. SharedChunks::set_known (shared_chunks.cc) then does nothing if a capture has advanced
generation_ during the scan, and end_capture has raised unknown_end_serial_ above all chunks. So every chunk counts
as shared, and the next listing has another deletion, which starts the next full scan. GC, sweep records and `strew
verify` need the same state.
"""

import os
import subprocess
import time

import nbd

from cluster_helper import IS_CONTROL, MIB, STREW, Cluster, connect_nbd, exit_with_verdict

RANDOM_WRITE_MIB = 2048
LONG_LIVED_SNAPSHOT_COUNT = 2 if IS_CONTROL else 96
ROTATION_INTERVAL_SECONDS = 3
ROTATION_COUNT = 30
HOT_BYTES = 16 * MIB
OVERWRITES_PER_ROTATION = 2


def get_used_mib(cluster):
    return cluster.get_json("df")["used_bytes"] // MIB


with Cluster(disk_size="312M", gateway_count=1) as cluster:
    cluster.run_command("volume", "create", "vm", "--size", "64G")
    uri = cluster.get_uri("vm")
    subprocess.run(
        [
            os.path.join(os.path.dirname(STREW), "strew_load"), uri, "--write-percent", "100", "--pattern", "uniform",
            "--sizes", "4K", "--depth", "128", "--passes", str(RANDOM_WRITE_MIB / 65536),
        ],
        check=True, capture_output=True,
    )
    for index in range(LONG_LIVED_SNAPSHOT_COUNT):
        cluster.run_command("snapshot", "create", "vm", f"daily{index}")
    time.sleep(15)
    handle = connect_nbd(uri)
    data = os.urandom(HOT_BYTES)
    initial_mib = get_used_mib(cluster)
    print(f"used {initial_mib} MiB, free {cluster.get_json('df')['free_bytes'] // MIB} MiB", flush=True)
    write_error = None
    for index in range(ROTATION_COUNT):
        start_time = time.monotonic()
        cluster.run_command("snapshot", "create", "vm", f"recent{index}")
        if index > 0:
            cluster.run_command("snapshot", "delete", "vm", f"recent{index - 1}")
        # The job keeps its schedule while a write waits for space.
        try:
            for _ in range(OVERWRITES_PER_ROTATION if write_error is None else 0):
                cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), 0)
                while not handle.aio_command_completed(cookie):
                    handle.poll(100)
                    if time.monotonic() > start_time + ROTATION_INTERVAL_SECONDS:
                        raise TimeoutError(cluster.get_status()["problems"])
        except (nbd.Error, TimeoutError) as error:
            write_error = f"rotation {index}: {error}"
            print(f"a write does not finish in {write_error}", flush=True)
        time.sleep(max(0, start_time + ROTATION_INTERVAL_SECONDS - time.monotonic()))
        growth_mib = get_used_mib(cluster) - initial_mib
        print(f"rotation {index}: used_bytes has grown by {growth_mib} MiB", flush=True)
    health = cluster.get_status()["health"]

needed_mib = 2 * HOT_BYTES // MIB
message = (
    f"after {ROTATION_COUNT * ROTATION_INTERVAL_SECONDS} s of rotation used_bytes has grown by {growth_mib} MiB, "
    f"the content needs {needed_mib} MiB, and health is {health}"
)
exit_with_verdict(growth_mib > 8 * needed_mib, message)
