"""While the disks' catalogs are full, a corrupt fragment is not repaired, although its disk has free sectors.

Trigger: snapshots of small writes fill the catalogs, and bits flip on one disk. `strew verify` reports the
fragments, and still fails 60 s later. --control stops at 20 volumes, so that the catalogs have room.

Cause: FragmentStore::write (src/node/fragments/fragment_store.cc) calls check_catalog_capacity also for a request
with replaces_corrupt_fragment, which adds no record.
"""

import concurrent.futures
import os
import time

import nbd

from api_client import ApiClient
from cluster_helper import IS_CONTROL, KIB, MIB, Cluster, exit_with_verdict, wait_until

VOLUME_COUNT = 20 if IS_CONTROL else 1000
SNAPSHOTS_PER_VOLUME = 40
MAX_ERROR_COUNT = 100
REGION_BYTES = 256 * KIB


def create_snapshots(cluster, api, index, errors):
    if len(errors) > MAX_ERROR_COUNT:
        return
    handle = nbd.NBD()
    handle.set_export_name(
        api.try_request("POST", "/v1/volumes", {"name": f"v{index}", "size_bytes": MIB})[1]["export_name"]
    )
    handle.connect_unix(str(cluster.directory / "run" / f"gateway{index % 2}.sock"))
    for snapshot_index in range(SNAPSHOTS_PER_VOLUME):
        try:
            handle.pwrite(os.urandom(4 * KIB), snapshot_index * 8 * KIB)
        except nbd.Error as error:
            errors.append(str(error))
        status, reply = api.try_request("POST", f"/v1/snapshots/v{index}", {"name": f"s{snapshot_index}"})
        if status == 507:
            errors.append(reply)
        if len(errors) > MAX_ERROR_COUNT:
            return


def list_filled_regions(path):
    """Returns the offsets of the regions of REGION_BYTES that hold ciphertext throughout."""
    with open(path, "rb") as file:
        return {
            offset
            for offset in range(0, os.path.getsize(path), REGION_BYTES)
            if file.read(REGION_BYTES).count(0) < REGION_BYTES // 128
        }


with Cluster("--write-timeout", "6s", disk_size="384M") as cluster:
    data, handle = os.urandom(32 * MIB), cluster.create_volume("vm", 32 * MIB)
    path = cluster.get_json("disk", "list")[0]["path"]
    initial_regions = list_filled_regions(path)
    for offset in range(0, len(data), 4 * MIB):
        handle.pwrite(data[offset:offset + 4 * MIB], offset)
    cluster.run_command("snapshot", "create", "vm", "base")
    data_regions = sorted(list_filled_regions(path) - initial_regions)
    api, errors = ApiClient(cluster), []
    with concurrent.futures.ThreadPoolExecutor(48) as pool:
        list(pool.map(lambda index: create_snapshots(cluster, api, index, errors), range(VOLUME_COUNT)))
    assert IS_CONTROL or errors, "the catalogs did not fill"
    time.sleep(3)
    cluster.run_command("verify")
    with open(path, "r+b") as file:
        for offset in data_regions[1::4]:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset + 99)[0] ^ 1]), offset + 99)
    assert cluster.try_command("verify").returncode != 0, "no fragment was corrupted"
    is_repaired = wait_until(lambda: cluster.try_command("verify").returncode == 0, 60, 3)
    print(cluster.try_command("verify").stdout[-500:], cluster.get_status()["problems"][:6])
    disk = next(disk for disk in cluster.get_json("disk", "list") if disk["path"] == path)

exit_with_verdict(
    not is_repaired,
    (
        f"the corrupt fragments were {'' if is_repaired else 'not '}repaired within 60 s; "
        f"their disk is {disk['used_bytes'] / disk['capacity_bytes']:.0%} full"
    ),
)
