"""A client of a working gateway waits 4 s for a read when the volume's owner pauses, although the takeover ends much
earlier.

Trigger: a read is forwarded to the owner, which has just been paused. In the control the owner is killed instead.

Cause: RoutedSession::call_owner looks nothing up. It compares the route only once per second (kRouteCheckInterval),
and the route changes only in VolumeRouter::refresh_idle_routes, which also runs once per second and skips the first
second. A takeover by the same gateway wakes neither of them.
"""

import signal
import threading
import time

import nbd
from cluster_helper import IS_CONTROL, KIB, MIB, Cluster, connect_nbd, exit_with_verdict

ATTEMPT_COUNT = 16
MAX_LATENCY_SECONDS = 3.5  # The promised 3 s, and a margin for the takeover itself.


def read_until_stopped(handle, stop):
    """Local requests keep the volume at its owner."""
    try:
        while not stop.wait(0.05):
            handle.pread(4 * KIB, 0)
    except nbd.Error:
        pass


def measure_read(cluster, index):
    cluster.wait_until_healthy()
    stop, pids = threading.Event(), cluster.get_pids()
    local_reader = threading.Thread(
        target=read_until_stopped, args=(cluster.create_volume(f"vm{index}", 16 * MIB), stop)
    )
    local_reader.start()
    handle = connect_nbd(cluster.get_uri(f"vm{index}", "gateway1"))
    time.sleep(1 + index / ATTEMPT_COUNT)
    handle.pwrite(b"x" * 4 * KIB, 0)
    handle.pread(4 * KIB, 0)
    cluster.send_signal(["gateway0"], signal.SIGKILL if IS_CONTROL else signal.SIGSTOP, pids)
    start_time = time.monotonic()
    handle.pread(4 * KIB, 0)
    latency = time.monotonic() - start_time
    stop.set()
    cluster.kill_processes(["gateway0"])
    local_reader.join()
    handle.shutdown()
    cluster.run_command("volume", "delete", f"vm{index}", "--force", "--permanent")
    cluster.run_local("start", "gateway0")
    return round(latency, 2)


def main():
    with Cluster() as cluster:
        latencies = [measure_read(cluster, index) for index in range(ATTEMPT_COUNT)]
    exit_with_verdict(max(latencies) > MAX_LATENCY_SECONDS, f"the forwarded reads took {latencies} s")


main()
