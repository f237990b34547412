"""One snapshot during a flatten stores nearly the whole clone twice, and bills the copy as snapshot_bytes.

Trigger: no fault. A snapshot of a clone is taken while `volume flatten` copies its blocks, as a nightly backup
would during a long flatten. --control takes the snapshot before the flatten.

Cause: VolumeFlattener::copy_shared_data (src/volume/snapshot/volume_flattener.cc) lets replace_inherited_blocks go
on for the volume alone after a new snapshot refers to the inherited chunks. The last flatten_snapshots then copies
the same blocks again, and the volume no longer refers to the chunks that it moves.
"""

import os
import subprocess
import time

from cluster_helper import IS_CONTROL, MIB, STREW, Cluster, exit_with_verdict

IMAGE_BYTES = 256 * MIB

with Cluster(disk_size="160M", gateway_count=1) as cluster:
    data = os.urandom(4 * MIB)
    handle = cluster.create_volume("golden", IMAGE_BYTES)
    for offset in range(0, IMAGE_BYTES, len(data)):
        handle.pwrite(data, offset)
    cluster.run_command("snapshot", "create", "golden", "v1")
    cluster.run_command("volume", "clone", "golden", "v1", "vm")
    if IS_CONTROL:
        cluster.run_command("snapshot", "create", "vm", "backup")
    cluster.run_local("throttle", "--disk-bandwidth", "8M")

    flatten = subprocess.Popen(
        [STREW, "--config", cluster.directory / "strew.toml", "volume", "flatten", "vm"],
        stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
    )
    time.sleep(2)
    if not IS_CONTROL:
        cluster.run_command("snapshot", "create", "vm", "backup")
    assert flatten.wait(120) == 0
    time.sleep(15)
    volume = cluster.get_json("volume", "show", "vm")

exit_with_verdict(
    volume["snapshot_bytes"] > IMAGE_BYTES // 4,
    "after the flatten of an unwritten clone: "
    + ", ".join(f"{field} is {volume[field] // MIB} MiB" for field in ("live_bytes", "stored_bytes", "snapshot_bytes")),
)
