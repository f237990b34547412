"""Measures the rate, latency and CPU time of one client load."""

import os
import resource
from collections.abc import Callable
from dataclasses import dataclass

from bench.load_generator import LoadGenerator
from bench.local_cluster import JsonObject, LocalCluster
from bench.process_metrics import sum_cpu_seconds
from bench.rebuild_measurement import time_rebuild

REBUILD_TIMEOUT_SECONDS = 120


@dataclass(frozen=True)
class LoadResult:
    """Of reads and writes, the percentiles are those of the slower kind."""
    request_count: int
    size_bytes: int
    seconds: float
    mean_us: float
    p99_us: float
    max_us: float


def parse_report(report: JsonObject, section: str = "total", seconds: float | None = None) -> LoadResult:
    """Summarizes one section of a report of strew_load."""
    kinds = [report[section]["reads"], report[section]["writes"]]
    request_count = sum(kind["count"] for kind in kinds)
    return LoadResult(request_count, sum(kind["bytes"] for kind in kinds), seconds or report["elapsed_seconds"],
                      sum(kind["mean_us"] * kind["count"] for kind in kinds) / max(request_count, 1),
                      max(kind["p99_us"] for kind in kinds), max(kind["max_us"] for kind in kinds))


def read_cpu_seconds(pids: dict[str, int]) -> dict[str, float]:
    """Returns the CPU time of each role. That of the load generators, once they have exited, is under `client`."""
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    seconds = {"client": children.ru_utime + children.ru_stime}
    for name, pid in pids.items():
        role = name.rstrip("0123456789")
        seconds[role] = seconds.get(role, 0) + sum_cpu_seconds([pid])
    return seconds


def measure_load(cluster: LocalCluster, name: str, run_load: Callable[[], LoadResult],
                 victim: str | None = None) -> JsonObject:
    """Runs the load, and prints and returns its row of the results. victim is a process that the load kills."""
    pids = {process: pid for process, pid in cluster.get_pids().items() if process != victim}
    initial_seconds = read_cpu_seconds(pids)
    result = run_load()
    cpu_seconds = {role: total - initial_seconds[role] for role, total in read_cpu_seconds(pids).items()}
    request_count = max(result.request_count, 1)
    row: JsonObject = {
        "name": name, "iops": round(result.request_count / result.seconds), "seconds": round(result.seconds, 1),
        "mb_per_second": round(result.size_bytes / result.seconds / 1e6),
        "iops_per_core": round(result.request_count / sum(cpu_seconds.values())),
        "mean_ms": round(result.mean_us / 1e3, 3), "p99_ms": result.p99_us / 1e3, "max_ms": result.max_us / 1e3,
        "cpu_us_per_request": {role: round(1e6 * total / request_count, 1) for role, total in cpu_seconds.items()},
        "load_average": round(os.getloadavg()[0], 1)}
    cpu_us = row["cpu_us_per_request"]
    print(f"{name:22}{row['iops']:8} IOPS{row['mb_per_second']:6} MB/s{row['iops_per_core']:7} per core  "
          f"mean {row['mean_ms']:.3f} p99 {row['p99_ms']:.2f} max {row['max_ms']:.1f} ms  CPU us: "
          f"client {cpu_us['client']} gateway {cpu_us['gateway']} node {cpu_us['node']}", flush=True)
    return row


def run_through_rebuild(cluster: LocalCluster, load: LoadGenerator, *options: object) -> LoadResult:
    """Fails a disk of a journal's first lane under load, and summarizes the requests until health is `ok` again."""
    disk_id = cluster.list_lane_disks()[0]["id"]
    with load.start(*options) as run:
        run.wait_for_increase("write_count", 1)
        with run.mark_interval():
            times = time_rebuild(cluster, disk_id, "fail", REBUILD_TIMEOUT_SECONDS)
        return parse_report(run.stop(), "marked", times.detection_seconds + times.transfer_seconds)
