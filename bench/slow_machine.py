"""Rebuilds a disk under client load while other machines are slow, and compares with a healthy cluster."""

import argparse
import contextlib
import dataclasses
import os
import threading
import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from dataclasses import dataclass

from bench.benchmark_cluster import create_load, create_parser, create_volumes, run_cluster, save_results
from bench.client_measurement import parse_report
from bench.fault_injection import degrade_node, inject_disk_fault, partition_network, pause_processes
from bench.focused_fill import fill_disks
from bench.load_generator import LoadGenerator
from bench.local_cluster import MIB, ClusterShape, JsonObject, LocalCluster, wait_until
from bench.rebuild import compute_volume_mib
from bench.rebuild_measurement import compute_shares, read_settled_disks
from bench.rebuild_profiles import PROFILES, Profile

SLOWDOWN_FACTOR = 13
DETECTION_SECONDS = 10
# The links limit both healthy rebuilds to 30 s or more.
SLOW_PROFILES = {
    "small": Profile(24, 12, 500, iops=100, failures=1, lost_mib=600, disk_mib=1024, volumes=8, gateways=2),
    "spread": dataclasses.replace(PROFILES["spread"], bandwidth_divisor=750),
}

Fault = Callable[[LocalCluster, Profile, JsonObject], AbstractContextManager[None]]
FAULTS: dict[str, Fault] = {
    "healthy": lambda cluster, profile, disk: contextlib.nullcontext(),
    "link": lambda cluster, profile, disk: degrade_node(
        cluster, disk["machine"], "--link-bandwidth", profile.link_bytes_per_second // SLOWDOWN_FACTOR),
    "loss": lambda cluster, profile, disk: degrade_node(cluster, disk["machine"], "--loss-percent", 20),
    "large-packets": lambda cluster, profile, disk: degrade_node(cluster, disk["machine"], "--max-packet-size", 1500),
    "processor": lambda cluster, profile, disk: degrade_node(cluster, disk["machine"], "--processor-percent", 2),
    "disk": lambda cluster, profile, disk: inject_disk_fault(
        cluster, disk["path"], "slow", "--bandwidth", profile.disk_bytes_per_second // SLOWDOWN_FACTOR),
    "frozen": lambda cluster, profile, disk: pause_processes(cluster, [disk["machine"]]),
    "partition": lambda cluster, profile, disk: partition_network(
        cluster, [disk["machine"]], [name for name in cluster.get_pids("node") if name != disk["machine"]][::2]),
}


@dataclass(frozen=True)
class Measurement:
    rebuild_seconds: float
    steady_p99_ms: float
    rebuild_p99_ms: float
    written_ratio: float
    max_share_ratio: float
    slow_machines: list[str]


def time_rebuild(cluster: LocalCluster, disk: JsonObject, timeout_seconds: float) -> float:
    """Health cannot mark the end, because it stays degraded while a machine is frozen."""
    cluster.inject_fault(disk["path"], "fail")
    start_time = time.monotonic()
    wait_until(lambda: any(f"disk {disk['id']} (" in problem and "holds no data" in problem
                           for problem in cluster.api.get("/v1/status")["problems"]),
               f"disk {disk['id']} is rebuilt", timeout_seconds)
    return time.monotonic() - start_time


def measure_fault(cluster: LocalCluster, profile: Profile, load: LoadGenerator, fault: Fault,
                  options: argparse.Namespace) -> Measurement:
    wait_until(lambda: not any(disk["is_slow"] for disk in cluster.get_disks().values()), "no disk is slow", 300)
    up_disks = [disk for disk in cluster.get_disks().values() if disk["state"] == "up"]
    machines = [disk["machine"] for disk in up_disks]
    victim, *others = sorted({disk["machine"]: disk for disk in up_disks}.values(),
                             key=lambda disk: -machines.count(disk["machine"]))
    fill_disks(cluster, load, [f"volume{index}" for index in range(profile.volumes)], [victim["id"]])
    cluster.wait_for_health("ok", profile.timeout_seconds)
    cluster.set_throttle(profile.disk_bytes_per_second, profile.link_bytes_per_second)
    load.run(*profile.load_options, "--duration", DETECTION_SECONDS)
    with contextlib.ExitStack() as faults:
        def start_faults() -> None:
            for disk in others[:options.slow_count]:
                faults.enter_context(fault(cluster, profile, disk))

        if not options.during:
            start_faults()
            load.run(*profile.load_options, "--duration", DETECTION_SECONDS)
        steady_report = load.run(*profile.load_options, "--duration", options.seconds)
        disks_before = cluster.get_disks()
        with load.start(*profile.load_options, "--timeout", 120) as run:
            timer = threading.Timer(options.during, start_faults)
            if options.during:
                timer.start()
            seconds = time_rebuild(cluster, victim, profile.timeout_seconds)
            timer.cancel()
            slow_machines = sorted({disk["machine"] for disk in cluster.get_disks().values() if disk["is_slow"]})
            rebuild_report = run.stop()
    shares = compute_shares(disks_before, read_settled_disks(cluster))
    cluster.set_throttle(0, 0)
    os.truncate(victim["path"], 0)  # Frees its memory.
    return Measurement(seconds, parse_report(steady_report).p99_us / 1e3, parse_report(rebuild_report).p99_us / 1e3,
                       sum(share.written_bytes for share in shares) / disks_before[victim["id"]]["used_bytes"],
                       max(share.share_ratio for share in shares), slow_machines)


def format_row(name: str, row: Measurement, healthy: Measurement) -> str:
    return (f"{name:13} rebuild {row.rebuild_seconds:5.1f} s ({row.rebuild_seconds / healthy.rebuild_seconds:.2f}x), "
            f"p99 before it {row.steady_p99_ms:.1f} ms ({row.steady_p99_ms / healthy.steady_p99_ms:.2f}x), "
            f"in it {row.rebuild_p99_ms:.1f} ms ({row.rebuild_p99_ms / healthy.rebuild_p99_ms:.2f}x), "
            f"written {row.written_ratio:.3f}x, busiest disk {row.max_share_ratio:.2f}x, "
            f"slow: {' '.join(row.slow_machines) or 'none'}")


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--profile", choices=SLOW_PROFILES, default="small")
    parser.add_argument("--faults", nargs="*", choices=list(FAULTS)[1:], default=list(FAULTS)[1:])
    parser.add_argument("--slow-count", type=int, default=1, help="the machines that have the fault")
    parser.add_argument("--during", type=float, default=0, metavar="SECONDS",
                        help="start the fault this long after the disk has failed, instead of before")
    parser.add_argument("--seconds", type=float, default=15, help="the duration of the load before each rebuild")
    parser.add_argument("--lost-mib", type=int, help="overrides the profile")
    parser.add_argument("--bandwidth-divisor", type=int, help="overrides the profile")
    options = parser.parse_args()
    if options.slow_count > 1 and "partition" in options.faults:
        parser.error("a local cluster has one partition at a time, so that fault needs --slow-count 1")
    profile = dataclasses.replace(SLOW_PROFILES[options.profile], **{
        name: getattr(options, name) for name in ("lost_mib", "bandwidth_divisor") if getattr(options, name)})
    shape = ClusterShape(profile.machines, profile.disks_per_machine, profile.disk_mib * MIB, profile.gateways,
                         ("cluster.encryption=always", *options.set))
    rows: dict[str, Measurement] = {}
    with run_cluster(options, shape) as cluster:
        uris = create_volumes(cluster, profile.volumes, compute_volume_mib(profile) * MIB)
        load = create_load(cluster, options, uris)
        for name in ("healthy", *options.faults):
            rows[name] = measure_fault(cluster, profile, load, FAULTS[name], options)
            print(format_row(name, rows[name], rows["healthy"]), flush=True)
        load.verify_volumes("--depth", 2, "--threads", 4)
        cluster.wait_for_health("ok", profile.timeout_seconds)
        cluster.run_command("verify")
    save_results(options, {name: dataclasses.asdict(row) for name, row in rows.items()})
    print("No client error, no wrong read, no damaged chunk:")
    for name, row in rows.items():
        print(format_row(name, row, rows["healthy"]))


if __name__ == "__main__":
    main()
