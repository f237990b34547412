"""Fails disks, and measures their rebuild from outside the cluster."""

import re
import time
from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime

from bench.local_cluster import KIB, JsonObject, LocalCluster

FRAGMENT_BYTES = 512 * KIB
POLL_INTERVAL_SECONDS = 0.01
# The disks' counters reach the controller with heartbeats.
COUNTER_DELAY_SECONDS = 3


@dataclass(frozen=True)
class RebuildTimes:
    """Polling cannot time an event exactly. Its error is charged to the transfer, which the projection multiplies."""
    detection_seconds: float
    transfer_seconds: float
    detection_unix_time: float


@dataclass(frozen=True)
class DiskShare:
    disk_id: int
    machine: str
    read_bytes: int
    written_bytes: int
    fair_share_bytes: float

    @property
    def share_ratio(self) -> float:
        return self.written_bytes / self.fair_share_bytes


def time_rebuild(cluster: LocalCluster, disk_id: int, fault: str, timeout_seconds: float) -> RebuildTimes:
    """Injects `fault` and returns when health is `ok` again."""
    return time_recovery(cluster, lambda: cluster.inject_fault(disk_id, fault), timeout_seconds)


def time_recovery(cluster: LocalCluster, inject_fault: Callable[[], None], timeout_seconds: float) -> RebuildTimes:
    """A command spends most of its time starting up and acts just before it exits, so the clock starts at its exit."""
    failed_count = cluster.api.get("/v1/status")["disk_counts"]["failed"]
    inject_fault()
    start_time = detection_time = time.monotonic()
    while True:
        poll_time = time.monotonic()
        status = cluster.api.get("/v1/status")
        if status["disk_counts"]["failed"] == failed_count:
            detection_time = poll_time
        elif status["health"] == "ok":
            transfer_seconds = time.monotonic() - detection_time
            return RebuildTimes(detection_time - start_time, transfer_seconds, time.time() - transfer_seconds)
        if poll_time > start_time + timeout_seconds:
            raise TimeoutError(f"the rebuild did not end within {timeout_seconds} s: {status}")
        # Polls take at most a tenth of the leader's time.
        time.sleep(min(max(POLL_INTERVAL_SECONDS, 10 * (time.monotonic() - poll_time)), 0.1))


def read_settled_disks(cluster: LocalCluster) -> dict[int, JsonObject]:
    time.sleep(COUNTER_DELAY_SECONDS)
    return cluster.get_disks()


def compute_shares(disks_before: dict[int, JsonObject], disks_after: dict[int, JsonObject]) -> list[DiskShare]:
    """Returns the repair traffic of each eligible disk, which is every disk that has not failed."""
    eligible_disks = [disk for disk in disks_after.values() if disk["state"] != "failed"]

    def get_increase(disk: JsonObject, counter: str) -> int:
        return int(disk[counter] - disks_before[disk["id"]][counter])

    rebuilt_bytes = sum(get_increase(disk, "repair_written_bytes") for disk in eligible_disks)
    total_weight = sum(disk["weight"] for disk in eligible_disks)
    return [DiskShare(disk["id"], disk["machine"], get_increase(disk, "repair_read_bytes"),
                      get_increase(disk, "repair_written_bytes"),
                      max(rebuilt_bytes * disk["weight"] / total_weight, FRAGMENT_BYTES))
            for disk in eligible_disks]


def find_first_read_seconds(cluster: LocalCluster, times: RebuildTimes) -> float | None:
    """Returns the time from detection to the first repair read, if a node has logged one."""
    delays = [datetime.fromisoformat(timestamp).timestamp() - times.detection_unix_time
              for path in (cluster.directory / "logs").glob("node*.log")
              for timestamp in re.findall(r"^(\S+) .* repair_reads_started$", path.read_text(), re.MULTILINE)]
    return min((delay for delay in delays if delay >= 0), default=None)
