"""On a full cluster, growth of the control state takes the last sector of every holder, and nothing can be deleted.

Trigger: a client fills the cluster. Empty volumes are then created until the API returns an error: 7,000 to 10,000
with disks of 64 MiB. DISK_SIZE selects another size. Any other growth of the control state has the same effect,
such as snapshots, tokens, retired names or the audit list.

Effect: every holder has 0 free sectors, so fewer than 5 can append, and each new leader resigns after 10 s. No
volume can be deleted, and a gateway that restarts serves nothing, not even reads. `disk add`, a new machine and
`strew recover` fail. A trim on a connection that is still open ends this state, and so does `strew recover --force`
followed by a deletion.

Cause: ControlSegments::extend_reserve (src/node/control_log/control_segments.cc) calls allocate_up_to(count, 0), so
it takes the reserves of flushes, GC and journals. The leader commits to etcd without checking that the holders have
space (VolumeCatalog::add_volume), and LogReplicator::run_target drops a copy only while a write quorum remains.

--control creates only 500 volumes.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from cluster_helper import IS_CONTROL, MIB, Cluster, exit_with_verdict, wait_until
from stress_helper import ApiClient, PipelinedNbdClient, log

MAX_VOLUME_COUNT = 500 if IS_CONTROL else int(os.environ.get("MAX_VOLUME_COUNT", 20_000))
VOLUME_BYTES = 1 << 40


def create_volumes(api):
    """Returns the number of volumes that were created before the first error."""
    errors = []

    def create_volume(index):
        if errors:
            return False
        status, reply = api.try_request("POST", "/v1/volumes", {"name": f"volume-{index:036}", "size_bytes": MIB})
        if status != 200:
            errors.append((status, reply))
        return status == 200

    with ThreadPoolExecutor(64) as pool:
        created_count = sum(pool.map(create_volume, range(MAX_VOLUME_COUNT)))
    log(f"created {created_count} volumes; first error: {str(errors[:1])[:300]}")
    return created_count


def try_read(uri):
    try:
        return PipelinedNbdClient(uri, timeout_seconds=10).read(0, 4096) == b"x" * 4096
    except OSError:
        return False


with Cluster("--set", "gateway.write_timeout=5s", disk_size=os.environ.get("DISK_SIZE", "64M")) as cluster:
    api = ApiClient(cluster)
    for name in ("kept", "deleted"):
        cluster.run_command("volume", "create", name, "--size", VOLUME_BYTES)
    kept_uri = cluster.get_uri("kept")
    clients = [PipelinedNbdClient(kept_uri), PipelinedNbdClient(cluster.get_uri("deleted"))]
    offset = 0
    while all(client.write(offset, b"x" * 4 * MIB) == 0 for client in clients):
        offset += 4 * MIB
    for client in clients:
        client.close()
    if not wait_until(lambda: cluster.get_status().get("is_full"), 20):
        raise RuntimeError("the cluster is not full")
    volume_count = create_volumes(api)
    log("problems:", cluster.get_status()["problems"][:2])
    deletion_status, reply = api.try_request("DELETE", "/v1/volumes/deleted", {"permanent": True, "force": True})
    log(f"DELETE: {deletion_status} {str(reply)[:300]}")
    cluster.kill_processes(["gateway0"])
    cluster.run_local("start", "gateway0")
    is_readable = wait_until(lambda: try_read(kept_uri), 25)
    log(f"after a restart of the gateway: is_readable={is_readable}")

exit_with_verdict(
    deletion_status != 200 or not is_readable,
    (
        f"after {volume_count} creations on a full cluster, a deletion returned {deletion_status}, and a "
        f"restarted gateway {'serves' if is_readable else 'does not serve'} reads"
    ),
)
