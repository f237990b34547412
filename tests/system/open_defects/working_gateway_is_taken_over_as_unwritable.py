"""A gateway whose writes all succeed within about 0.1 s is taken over, which closes all of its connections.

Trigger: 2 of 12 machines are down, as in a rack's reboot, and a third has a starved processor, so that some batches
take about 70 ms. A volume of the gateway has an idle connection on another gateway, as in a live migration. With

--control that idle connection is left out. The script runs 4 gateway threads only to reach the verdict sooner.

Cause: Journal::replicate_batch (src/journal/journal.cc) marks a member as unhealthy for 1 s when one batch is 30 ms
late, and soon has marked it in all lanes. JournalOwner::is_writable then reports false, because count_healthy is 9.
OwnerMonitor::tick (src/controller/volumes/owner_monitor.cc) takes 5 s of such reports for an inability to write. It
ignores Journal::writable_at, by which health knows that client writes have succeeded. The idle gateway sends no
batch, so it counts as writable, although it has the same disks.
"""

import threading
import time

from cluster_helper import IS_CONTROL, KIB, Cluster, exit_with_verdict
from unix_nbd import NbdClient

VOLUME_COUNT = 4
TIMEOUT_SECONDS = 150
DATA = bytes(4 * KIB)


class Writer(threading.Thread):
    """Writes at depth 1 until its connection closes or has_ended is set."""

    def __init__(self, uri, has_ended):
        super().__init__(daemon=True)
        self.client, self.has_ended = NbdClient(uri), has_ended
        self.write_count, self.failure_count, self.max_latency_seconds, self.is_disconnected = 0, 0, 0, False

    def run(self):
        try:
            while not self.has_ended.is_set():
                start_time = time.monotonic()
                self.failure_count += self.client.write_data(0, DATA) != 0
                self.write_count += 1
                self.max_latency_seconds = max(self.max_latency_seconds, time.monotonic() - start_time)
        except ConnectionError:
            self.is_disconnected = True
            self.has_ended.set()


with Cluster("--set", f"gateway.threads={VOLUME_COUNT}", disk_size="256M") as cluster:
    has_ended, writers, idle_clients = threading.Event(), [], []
    for index in range(VOLUME_COUNT):
        cluster.run_command("volume", "create", f"vm{index}", "--size", "64M")
        writers.append(Writer(cluster.get_uri(f"vm{index}", "gateway0"), has_ended))
    for index in range(0 if IS_CONTROL else VOLUME_COUNT):
        idle_clients.append(NbdClient(cluster.get_uri(f"vm{index}", "gateway1")))
    cluster.kill_processes(["node0", "node1"])
    cluster.run_local("degrade", "node2", "--processor-percent", 35)
    start_time = time.monotonic()
    for writer in writers:
        writer.start()
    has_ended.wait(TIMEOUT_SECONDS)
    seconds = time.monotonic() - start_time
    has_ended.set()
    for writer in writers:
        writer.join()
    takeovers = [
        line
        for path in (cluster.directory / "logs").glob("controller*.log")
        for line in path.read_text().splitlines()
        if "recoverer_assigned" in line
    ]
    print(*takeovers, sep="\n")
summary = (
    f"{sum(writer.write_count for writer in writers)} writes, of which "
    f"{sum(writer.failure_count for writer in writers)} failed and the slowest took "
    f"{max(writer.max_latency_seconds for writer in writers):.2f} s"
)
if any(writer.is_disconnected for writer in writers):
    exit_with_verdict(True, f"a takeover closed a connection after {seconds:.0f} s and {summary}")
exit_with_verdict(False, f"no connection closed in {seconds:.0f} s and {summary}")
