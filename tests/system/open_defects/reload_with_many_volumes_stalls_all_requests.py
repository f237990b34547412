"""A reload stalls every request for seconds on a gateway that has a few thousand volumes, also if they have no
clients.

Trigger: VOLUME_COUNT (2,000) volumes each get one 4 KiB write and are closed. One further volume has a client that
writes every 10 ms. The gateway gets SIGHUP.

Cause: Gateway::save_state (src/gateway/gateway.cc) calls JournalOwner::release_all after the clients have been
paused. Each volume then writes a checkpoint chunk and stores its root in etcd, for up to kReleaseTimeout (3 s), and
the successor takes over the rest. The flush rounds before the pause (drain_threads, src/cli/gateway_reload.cc)
write no checkpoint and release no idle volume.

--control uses 20 volumes.
"""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_helper import IS_CONTROL, MIB, Cluster, exit_with_verdict, wait_until
from stress_helper import ApiClient, PipelinedNbdClient, log, make_block

VOLUME_COUNT = 20 if IS_CONTROL else int(os.environ.get("VOLUME_COUNT", 2000))
MAX_WAIT_SECONDS = 1

with Cluster(disk_size="256M", gateway_count=1) as cluster:
    api = ApiClient(cluster)
    api.request("POST", "/v1/volumes", {"name": "guest", "size_bytes": MIB})
    uri = cluster.get_uri("guest")

    def write_volume(index):
        api.request("POST", "/v1/volumes", {"name": f"idle{index}", "size_bytes": MIB})
        client = PipelinedNbdClient(uri, f"idle{index}")
        assert client.write(0, make_block(index)) == 0
        client.close()

    with ThreadPoolExecutor(32) as pool:
        list(pool.map(write_volume, range(VOLUME_COUNT)))
    guest, latencies, is_stopped = PipelinedNbdClient(uri), [], threading.Event()

    def write_repeatedly():
        while not is_stopped.wait(0.01):
            start_time = time.monotonic()
            error_number = guest.write(0, make_block(len(latencies)))
            latencies.append(float("inf") if error_number else time.monotonic() - start_time)

    writer = threading.Thread(target=write_repeatedly, daemon=True)
    writer.start()
    time.sleep(3)
    baseline_seconds = max(latencies)
    cluster.send_signal(["gateway0"], signal.SIGHUP)
    log_path = cluster.directory / "logs" / "gateway0.log"
    if not wait_until(lambda: "gateway_reloading" in log_path.read_text(), 60):
        raise RuntimeError("the gateway did not reload within 60 s")
    time.sleep(5)
    is_stopped.set()
    writer.join()
    log(f"the longest write before the reload took {baseline_seconds:.2f} s")

exit_with_verdict(
    max(latencies) > MAX_WAIT_SECONDS,
    f"with {VOLUME_COUNT} idle volumes, the longest write in a reload took {max(latencies):.2f} s",
)
