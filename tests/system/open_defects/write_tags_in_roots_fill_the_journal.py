"""Volumes that once had forwarded vhost-user writes keep 36 KiB of tags in their roots, and a few of them fill the
journal.

Trigger: no fault. Each volume has a reader on its owner, while two vhost-user clients on another gateway, one after
the other, keep 1,024 writes in flight. All clients then exit. STREW_LOAD is the load generator, by default beside
STREW.

Effect: the owner appends the roots again without an end, and writes take 10 to 30 s or get no reply.

Cause: RoutedSession::release_write_slots (src/gateway/routing/routed_session.cc) releases no tag at another owner,
and a tag of a client that has exited is never dropped below AppliedWrites::kMaxTagCount. Each root record has 2,048
of them and counts 8 times in the journal, where JournalTruncator can only append it again.

--control sends the same writes to the owner's own vhost-user sockets.
"""

import json
import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_helper import IS_CONTROL, KIB, STREW, Cluster, exit_with_verdict
from stress_helper import ApiClient, PipelinedNbdClient, get_processor_seconds, log

STREW_LOAD = os.environ.get("STREW_LOAD", os.path.join(os.path.dirname(STREW), "strew_load"))
VOLUME_COUNT = int(os.environ.get("VOLUME_COUNT", 40))
VOLUMES_PER_STEP = max(2, VOLUME_COUNT // 50)
MAX_WAIT_SECONDS = 10


def write_through_vhost(socket_paths, state_path):
    """Returns the longest write in seconds, or infinity if one has failed."""
    result = subprocess.run(
        [
            STREW_LOAD, "--depth", "1024", "--sizes", "4K", "--write-percent", "100", "--passes", "64", "--timeout",
            "15", "--duration", "15", "--state", state_path, *(f"vhost:{path}" for path in socket_paths),
        ],
        capture_output=True, text=True, timeout=100,
    )
    if result.returncode not in (0, 3):
        raise RuntimeError(f"strew_load exited with {result.returncode}: {result.stderr}")
    return float("inf") if result.returncode else json.loads(result.stdout.splitlines()[-1])["writes"]["max_us"] / 1e6


def read_until_stopped(clients, is_stopped):
    while not is_stopped.wait(0.2):
        for client in clients:
            client.read(0, 512)


with Cluster(disk_size=os.environ.get("DISK_SIZE", "64M")) as cluster:
    api = ApiClient(cluster)

    def create_volume(index):
        api.request("POST", "/v1/volumes", {"name": f"vm{index}", "size_bytes": 64 * KIB})
        return cluster.run_command(
            "volume", "socket", f"vm{index}", "--gateway", "gateway0" if IS_CONTROL else "gateway1"
        )

    with ThreadPoolExecutor(16) as pool:
        socket_paths = list(pool.map(create_volume, range(VOLUME_COUNT)))
    uri = cluster.get_uri("vm0")
    for first_index in range(0, VOLUME_COUNT, VOLUMES_PER_STEP):
        end_index = min(first_index + VOLUMES_PER_STEP, VOLUME_COUNT)
        readers = [PipelinedNbdClient(uri, f"vm{index}") for index in range(first_index, end_index)]
        for reader in readers:
            reader.read(0, 512)
        is_stopped = threading.Event()
        thread = threading.Thread(target=read_until_stopped, args=(readers, is_stopped), daemon=True)
        thread.start()
        state_path = cluster.directory / f"state{first_index}"
        longest_seconds = max(write_through_vhost(socket_paths[first_index:end_index], state_path) for _ in range(2))
        is_stopped.set()
        thread.join()
        for reader in readers:
            reader.close()
        log(f"{end_index} volumes: the longest write took {longest_seconds:.2f} s")
        if longest_seconds > MAX_WAIT_SECONDS:
            break
    time.sleep(5)
    pid = cluster.get_pids()["gateway0"]
    start_seconds = get_processor_seconds(pid)
    time.sleep(5)
    idle_core_count = (get_processor_seconds(pid) - start_seconds) / 5

exit_with_verdict(
    longest_seconds > MAX_WAIT_SECONDS,
    (
        f"with {end_index} volumes the longest write took {longest_seconds:.1f} s, and the gateway then uses "
        f"{idle_core_count:.2f} cores without clients"
    ),
)
