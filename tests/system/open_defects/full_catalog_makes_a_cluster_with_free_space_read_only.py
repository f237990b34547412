"""Snapshots of small writes fill the disks' catalogs, and the cluster refuses writes while `df` shows 20% or more as
free.

Trigger: no fault. 12 disks of 384 MiB, and about 400 volumes with 40 snapshots each, one 4 KiB write apart. A
catalog holds about one fragment per 5 sectors, so larger disks need proportionally more snapshots. The control
stops at 100 volumes.

Cause: Catalog::has_capacity_for_fragment (src/node/catalog/catalog.cc) refuses fragments of every traffic class,
but the heartbeat reports only sectors. Gateways learn of it only from refusals, and status blames a full disk.
"""
import concurrent.futures
import os
import time

import nbd

from repair_cluster import IS_CONTROL, MIB, Cluster, exit_with_verdict, log_message, try_write
from stress_helper import ApiClient

VOLUME_COUNT = 100 if IS_CONTROL else 1000
SNAPSHOTS_PER_VOLUME = 40
MAX_ERROR_COUNT = 100


def create_snapshots(cluster, api, index, errors):
    if len(errors) > MAX_ERROR_COUNT:
        return
    handle = nbd.NBD()
    handle.set_export_name(api.request("POST", "/v1/volumes", {"name": f"v{index}", "size_bytes": MIB})["export_name"])
    handle.connect_unix(str(cluster.directory / "run" / f"gateway{index % 2}.sock"))
    for snapshot_index in range(SNAPSHOTS_PER_VOLUME):
        try_write(handle, os.urandom(4096), snapshot_index * 8192)
        status, reply = api.try_request("POST", f"/v1/snapshots/v{index}", {"name": f"s{snapshot_index}"})
        if status == 507:
            errors.append(reply)
        if len(errors) > MAX_ERROR_COUNT:
            return


with Cluster("--write-timeout", "6s", disk_size="384M", gateway_count=2) as cluster:
    api, errors = ApiClient(cluster), []
    with concurrent.futures.ThreadPoolExecutor(48) as pool:
        list(pool.map(lambda index: create_snapshots(cluster, api, index, errors), range(VOLUME_COUNT)))
    log_message(f"{len(errors)} snapshots were refused", errors[:1])
    time.sleep(3)
    free_mib = cluster.get_json("df")["free_bytes"] // MIB
    handle, written_mib = cluster.create_volume("vm1", 512 * MIB), 0
    while written_mib < 512 and try_write(handle, os.urandom(MIB), written_mib * MIB):
        written_mib += 1
    remaining_mib, status = cluster.get_json("df")["free_bytes"] // MIB, cluster.get_status()
    log_message(
        status["problems"], [round(disk["used_bytes"] / disk["capacity_bytes"], 2) for disk in cluster.list_disks()]
    )
exit_with_verdict(
    bool(errors) and remaining_mib > 100,
    (
        f"`df` showed {free_mib} MiB free after {len(errors)} refused snapshots; a client then wrote {written_mib} of "
        f"512 MiB; `df` shows {remaining_mib} MiB free, and health is {status['health']}"
    ),
)
