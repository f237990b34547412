"""Writes fail with ENOSPC although the purge of a trash entry would free a fifth of the cluster.

Trigger: a deleted template has snapshots v1 and v2, and a clone of v2. Most of v1 was overwritten before v2, so
those blocks belong only to v1. Then another volume fills the cluster. The control has no clone.

Cause: Trash::frees_snapshot_blocks (src/controller/volumes/trash.cc) subtracts all live bytes of the cloned
snapshots from snapshot_bytes, which excludes the blocks that they share with the volume's last content.
"""

import os
import time

import nbd
from cluster_helper import IS_CONTROL, MIB, Cluster, connect_nbd, exit_with_verdict

DATA = os.urandom(MIB)


def write_and_disconnect(handle, size_mib):
    for offset in range(0, size_mib * MIB, 4 * MIB):
        handle.pwrite(DATA * min(4, size_mib - offset // MIB), offset)
    handle.shutdown()


with Cluster(disk_size="64M", gateway_count=1) as cluster:
    free_mib = cluster.get_json("df")["free_bytes"] // MIB
    write_and_disconnect(cluster.create_volume("template", free_mib // 4 * MIB), free_mib // 4)
    cluster.run_command("snapshot", "create", "template", "v1")
    write_and_disconnect(connect_nbd(cluster.get_uri("template")), free_mib // 5)
    cluster.run_command("snapshot", "create", "template", "v2")
    if not IS_CONTROL:
        cluster.run_command("volume", "clone", "template@v2", "vm1")
    time.sleep(3)
    cluster.run_command("volume", "delete", "template", "--force")
    size_mib = free_mib * 62 // 100
    handle = cluster.create_volume("vm2", size_mib * MIB)
    failure = ""
    try:
        for index in range(size_mib):
            handle.pwrite(DATA, index * MIB)
    except nbd.Error as error:
        failure = f"write {index} of {size_mib} failed with {error.errno}"
    entry_count = len(cluster.get_json("trash", "list"))
exit_with_verdict(bool(failure), f"{failure or 'no write failed'}; trash entries: {entry_count}")
