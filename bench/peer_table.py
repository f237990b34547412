"""Measures the workloads on which Strew is compared with other block stores: 16 disks, 8 volumes and 14 cores."""

import argparse
import json
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial

from bench.benchmark_cluster import (CLIENT_MACHINE_COUNT, create_client_parser, create_load, create_volumes,
                                     run_client_cluster, save_results)
from bench.client_measurement import LoadResult, measure_load, parse_report, run_through_rebuild
from bench.fault_injection import pause_processes
from bench.load_generator import LoadGenerator
from bench.local_cluster import MIB, JsonObject, LocalCluster
from bench.reference_cluster import USABLE_FRACTION

VOLUME_COUNT = 8
LIVE_FRACTION = 0.7
FAULT_LOAD_OPTIONS = ("--sizes", "4K", "--write-percent", 70, "--pattern", "uniform")


@dataclass(frozen=True)
class Workload:
    size: str
    pattern: str
    write_percent: int
    depth: int
    volume_count: int = VOLUME_COUNT


FRESH_WORKLOADS = {
    "write_sequential": Workload("1M", "sequential", 100, 8),
    "read_sequential": Workload("1M", "sequential", 0, 8),
    "read_sequential_qd1": Workload("64K", "sequential", 0, 1, volume_count=1),
}
AGED_WORKLOADS = {
    "write_peak": Workload("4K", "uniform", 100, 32),
    "mixed_zipf": Workload("4K", "zipf", 70, 32),
    "read_peak": Workload("4K", "uniform", 0, 32),
    "write_qd1": Workload("4K", "uniform", 100, 1, volume_count=1),
    "read_qd1": Workload("4K", "uniform", 0, 1, volume_count=1),
    "read_sequential_aged": FRESH_WORKLOADS["read_sequential"],
    "write_sequential_aged": FRESH_WORKLOADS["write_sequential"],
}
ROW_NAMES = [*FRESH_WORKLOADS, *AGED_WORKLOADS, "pause", "rebuild"]


def run_strew_load(load: LoadGenerator, thread_count: int, workload: Workload, seconds: float,
                   *options: object) -> LoadResult:
    return parse_report(load.run("--sizes", workload.size, "--pattern", workload.pattern, "--depth", workload.depth,
                                 "--write-percent", workload.write_percent, "--duration", seconds,
                                 "--active-volumes", workload.volume_count, "--threads", thread_count, *options))


def run_fio(uris: list[str], workload: Workload, seconds: float) -> LoadResult:
    command = ["fio", "--thread", "--ioengine=nbd", "--group_reporting", "--norandommap", "--randrepeat=0",
               "--output-format=json", "--time_based", f"--runtime={round(seconds * 1000)}ms", f"--bs={workload.size}",
               f"--iodepth={workload.depth}", f"--rwmixwrite={workload.write_percent}",
               "--rw=rw" if workload.pattern == "sequential" else "--rw=randrw",
               "--random_distribution=" + ("zipf:1.1" if workload.pattern == "zipf" else "random")]
    for uri in uris[:workload.volume_count]:
        command += ["--name=job", f"--uri={uri}"]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    job = json.loads(output[output.index("{"):])["jobs"][0]
    kinds = [job[kind] for kind in ("read", "write") if job[kind]["total_ios"] > 0]
    request_count = sum(kind["total_ios"] for kind in kinds)
    return LoadResult(request_count, sum(kind["io_bytes"] for kind in kinds), kinds[0]["runtime"] / 1e3,
                      sum(kind["lat_ns"]["mean"] * kind["total_ios"] for kind in kinds) / request_count / 1e3,
                      max(kind["clat_ns"]["percentile"]["99.000000"] for kind in kinds) / 1e3,
                      max(kind["lat_ns"]["max"] for kind in kinds) / 1e3)


def run_through_pause(cluster: LocalCluster, load: LoadGenerator, options: argparse.Namespace) -> LoadResult:
    """Stops the node of a disk in a journal's first lane for `pause_seconds`, and resumes it."""
    machine = cluster.list_lane_disks()[0]["machine"]
    with load.start("--rate", options.fault_iops, *FAULT_LOAD_OPTIONS) as run:
        run.wait_for_increase("write_count", 1)
        with pause_processes(cluster, [machine]):
            time.sleep(options.pause_seconds)
        time.sleep(2)
        return parse_report(run.stop())


def measure_rows(cluster: LocalCluster, options: argparse.Namespace) -> Iterator[JsonObject]:
    """The rows with faults come last, because a failed disk stays failed."""
    volume_mib = int(CLIENT_MACHINE_COUNT * options.disk_mib * USABLE_FRACTION * LIVE_FRACTION / VOLUME_COUNT)
    uris = create_volumes(cluster, VOLUME_COUNT, volume_mib * MIB,
                          frontend=options.generator if options.generator in ("vhost", "nvme") else "nbd")
    load = create_load(cluster, options, uris)
    load.fill_volumes("--threads", 4)
    run_workload: Callable[[Workload, float], LoadResult] = (
        partial(run_fio, uris) if options.generator == "fio" else partial(run_strew_load, load, options.load_threads))

    def measure_workloads(workloads: dict[str, Workload]) -> Iterator[JsonObject]:
        for name in filter(options.rows.__contains__, workloads):
            for _ in range(options.runs):
                yield measure_load(cluster, name, partial(run_workload, workloads[name], options.seconds))

    yield from measure_workloads(FRESH_WORKLOADS)
    if options.aging_seconds > 0 and not options.rows.isdisjoint(AGED_WORKLOADS):
        row = measure_load(cluster, "aging", partial(run_strew_load, load, options.load_threads,
                                                     AGED_WORKLOADS["write_peak"], options.aging_seconds,
                                                     "--passes", 2))
        row["passes"] = round(row["mb_per_second"] * 1e6 * row["seconds"] / (VOLUME_COUNT * volume_mib * MIB), 2)
        print(f"The live data was overwritten {row['passes']} times", flush=True)
        yield row
    yield from measure_workloads(AGED_WORKLOADS)
    if options.generator == "fio":
        return
    for _ in range(options.pause_runs if "pause" in options.rows else 0):
        yield measure_load(cluster, "pause", partial(run_through_pause, cluster, load, options))
        cluster.wait_for_health("ok")
    if "rebuild" in options.rows:
        yield measure_load(cluster, "rebuild", partial(run_through_rebuild, cluster, load, "--rate", options.fault_iops,
                                                       *FAULT_LOAD_OPTIONS))
    if options.verify:
        load.verify_volumes("--threads", 4)


def parse_options() -> argparse.Namespace:
    parser = create_client_parser(__doc__, gateway_count=4)
    parser.add_argument("--first-core", type=int, default=0)
    parser.add_argument("--cores", type=int, default=14, help="for the daemons and the client together")
    parser.add_argument("--generator", choices=("strew_load", "vhost", "nvme", "fio"), default="strew_load",
                        help="vhost and nvme are strew_load over vhost-user and NVMe/TCP. fio checks no reads, and "
                        "skips the rows with faults")
    parser.add_argument("--rows", nargs="+", choices=ROW_NAMES, default=ROW_NAMES, metavar="ROW",
                        help=" ".join(ROW_NAMES))
    parser.add_argument("--load-threads", type=int, default=3)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--aging-seconds", type=float, default=1800,
                        help="limits the two passes of random writes that bring GC to its steady state")
    parser.add_argument("--pause-runs", type=int, default=3)
    parser.add_argument("--pause-seconds", type=float, default=20)
    parser.add_argument("--fault-iops", type=int, default=1000, help="the rate of the rows with faults")
    parser.add_argument("--no-verify", dest="verify", action="store_false", help="do not read everything at the end")
    options = parser.parse_args()
    options.rows = set(options.rows)
    return options


def main() -> None:
    options = parse_options()
    os.sched_setaffinity(0, range(options.first_core, options.first_core + options.cores))
    rows = []
    try:
        with run_client_cluster(options) as cluster:
            for row in measure_rows(cluster, options):
                rows.append(row)
    finally:
        save_results(options, rows)


if __name__ == "__main__":
    main()
