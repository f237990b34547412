"""What the client benchmarks share: their cluster, and the rate, latency and CPU time of one load."""

import argparse
import contextlib
import os
import resource
import shutil
import signal
import sys
import tempfile
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from bench.load_generator import LoadGenerator
from bench.local_cluster import (BINARY_DIRECTORY, MIB, ClusterShape, CommandError, JsonObject, LocalCluster,
                                 run_local_cluster)
from bench.rebuild_measurement import time_rebuild

CLOCK_TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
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
        fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
        role = name.rstrip("0123456789")
        seconds[role] = seconds.get(role, 0) + (int(fields[11]) + int(fields[12])) / CLOCK_TICKS_PER_SECOND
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
    disk_id = next(disk_id for disk_id, disk in cluster.get_disks().items() if 0 in disk["lane_indexes"])
    with load.start(*options) as run:
        run.wait_for_increase("write_count", 1)
        with run.mark_interval():
            times = time_rebuild(cluster, disk_id, "fail", REBUILD_TIMEOUT_SECONDS)
        return parse_report(run.stop(), "marked", times.detection_seconds + times.transfer_seconds)


def parse_pinning(text: str) -> tuple[str, range]:
    role, cores = text.split("=")
    first_core, last_core = map(int, cores.split("-"))
    if role not in ("node", "gateway", "client"):
        raise ValueError(role)
    return role, range(first_core, last_core + 1)


def pin_processes(cluster: LocalCluster, role: str, cores: range) -> None:
    if role == "client":
        os.sched_setaffinity(0, cores)
        return
    for index, pid in enumerate(cluster.get_pids(role).values()):
        os.sched_setaffinity(pid, [cores[index % len(cores)]])


def add_cluster_options(parser: argparse.ArgumentParser, gateway_count: int) -> None:
    parser.add_argument("--strew", type=Path, default=BINARY_DIRECTORY / "strew", help="the binary to measure")
    parser.add_argument("--strew-load", type=Path, default=BINARY_DIRECTORY / "strew_load")
    parser.add_argument("--data-directory", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--disk-mib", type=int, default=2048, help="the size of each of the 16 disks")
    parser.add_argument("--gateways", type=int, default=gateway_count, help="gateway processes")
    parser.add_argument("--threads", type=int, default=1, help="of each gateway")
    parser.add_argument("--nbd-transport", choices=("unix", "tcp"), default="unix")
    parser.add_argument("--set", action="append", default=[], metavar="SECTION.KEY=VALUE", help="a cluster setting")
    parser.add_argument("--pin", action="append", default=[], type=parse_pinning, metavar="ROLE=FIRST-LAST",
                        help="pins each node or gateway to one of these cores, or the client to all of them")
    parser.add_argument("--seconds", type=float, default=15, help="the duration of each measurement")
    parser.add_argument("--output", type=Path, help="file for all results as JSON")


def preallocate_file(path: Path) -> None:
    with path.open("r+b") as disk_file:
        os.posix_fallocate(disk_file.fileno(), 0, path.stat().st_size)


@contextlib.contextmanager
def run_benchmark_cluster(options: argparse.Namespace, machine_count: int = 16,
                          disks_per_machine: int = 1, is_sparse: bool = False) -> Iterator[LocalCluster]:
    """Yields a running cluster. A failed command or a timeout ends the program."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the cluster on the way out.
    settings = [f"local.nbd_transport={options.nbd_transport}", *options.set]
    if options.threads > 1:
        settings.append(f"gateway.threads={options.threads}")
    shape = ClusterShape(machine_count, disks_per_machine, options.disk_mib * MIB, options.gateways,
                         settings=tuple(settings))
    directory = Path(tempfile.mkdtemp(prefix="strew-bench-", dir=options.data_directory))
    try:
        with run_local_cluster(options.strew, directory / "cluster", shape) as cluster:
            with ThreadPoolExecutor(16) as pool:
                list(pool.map(preallocate_file, [] if is_sparse else cluster.directory.glob("node*/disk*")))
            for role, cores in options.pin:
                pin_processes(cluster, role, cores)
            yield cluster
    except (CommandError, TimeoutError) as error:
        sys.exit(f"error: {error}")
    finally:
        shutil.rmtree(directory)


def create_volumes(cluster: LocalCluster, volume_count: int, size_bytes: int, volume_skew: float = 0) -> list[str]:
    """Returns the URIs of new volumes. Each goes to the least loaded gateway, for rates of that Zipf exponent."""
    loads = [0.0] * cluster.shape.gateway_count
    gateway_indexes = []
    for index in range(volume_count):
        gateway_indexes.append(loads.index(min(loads)))
        loads[gateway_indexes[-1]] += (index + 1) ** -volume_skew

    def create_volume(index: int) -> str:
        return cluster.create_volume(f"volume{index}", size_bytes, f"gateway{gateway_indexes[index]}")

    with ThreadPoolExecutor(8) as pool:
        return list(pool.map(create_volume, range(volume_count)))
