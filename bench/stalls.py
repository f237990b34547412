"""Measures the longest client stall during single faults, and the time until a dead gateway's volumes are served."""

import argparse
import contextlib
import functools
import os
import signal
import time
from collections.abc import Callable, Iterator

from bench.benchmark_cluster import create_load, create_parser, create_volumes, run_cluster, save_results
from bench.fault_injection import inject_disk_fault, kill_and_restart, pause_processes
from bench.load_generator import MIXED_LOAD, LoadGenerator
from bench.local_cluster import MIB, ClusterShape, JsonObject, LocalCluster, open_processes, wait_until
from bench.reference_cluster import REFERENCE_DISK_BYTES_PER_SECOND, REFERENCE_LINK_BYTES_PER_SECOND

VOLUME_COUNT = 4
VOLUME_BYTES = 256 * MIB
MACHINE_BYTES = 2048 * MIB  # A disk of this size allows the largest journal.
# The load continues for this long after a fault, to include the stalls that a returning process causes.
RECOVERY_SECONDS = 3
WAKEUP_INTERVAL_SECONDS = 0.002

Fault = Callable[[LocalCluster], contextlib.AbstractContextManager[object]]


def choose_lane_disk(cluster: LocalCluster) -> JsonObject:
    """Returns the disk that is in the most lanes, and so is the most likely to be in an active one."""
    return max(cluster.get_disks().values(), key=lambda disk: len(disk["lane_indexes"]))


@contextlib.contextmanager
def restart_gateway(cluster: LocalCluster) -> Iterator[None]:
    cluster.restart_processes(["gateway0"])
    yield


@contextlib.contextmanager
def reload_gateway(cluster: LocalCluster) -> Iterator[None]:
    log_path = cluster.get_log_path("gateway0")
    start_count = log_path.read_text().count("process_started")
    with open_processes(["gateway0"], cluster.get_pids) as processes:
        processes.send_signal(signal.SIGHUP)
    yield
    wait_until(lambda: log_path.read_text().count("process_started") > start_count, "the gateway has reloaded")


FAULTS: dict[str, Fault] = {
    "none": lambda cluster: contextlib.nullcontext(),
    "kill_node": lambda cluster: kill_and_restart(cluster, [choose_lane_disk(cluster)["machine"]]),
    "pause_node": lambda cluster: pause_processes(cluster, [choose_lane_disk(cluster)["machine"]]),
    "kill_leader": lambda cluster: kill_and_restart(cluster, [cluster.get_status()["leader"]]),
    "pause_leader": lambda cluster: pause_processes(cluster, [cluster.get_status()["leader"]]),
    "hang_disk": lambda cluster: inject_disk_fault(cluster, choose_lane_disk(cluster)["path"], "pause"),
    "slow_disk": lambda cluster: inject_disk_fault(cluster, choose_lane_disk(cluster)["path"], "slow"),
    "reload_gateway": reload_gateway,
}
# What happens to gateway0, and the gateway that the client connects to next.
FAILOVERS: dict[str, tuple[Fault, str]] = {
    "restart_gateway": (restart_gateway, "gateway0"),
    "kill_gateway": (lambda cluster: kill_and_restart(cluster, ["gateway0"]), "gateway1"),
    "pause_gateway": (lambda cluster: pause_processes(cluster, ["gateway0"]), "gateway1"),
}


def measure_wakeup_delay(duration_seconds: float) -> float:
    """Sleeps in short steps and returns the longest delay of a wake-up, which shows stalls of the host itself."""
    end_time = time.monotonic() + duration_seconds
    max_delay_seconds = 0.0
    while (start_time := time.monotonic()) < end_time:
        time.sleep(WAKEUP_INTERVAL_SECONDS)
        max_delay_seconds = max(max_delay_seconds, time.monotonic() - start_time - WAKEUP_INTERVAL_SECONDS)
    return max_delay_seconds


def measure_stall(cluster: LocalCluster, load: LoadGenerator, options: argparse.Namespace, fault: Fault) -> JsonObject:
    with load.start("--rate", options.rate, *MIXED_LOAD) as run:
        run.wait_for_increase("write_count")
        with run.mark_interval():
            with fault(cluster):
                delay_seconds = measure_wakeup_delay(options.fault_seconds)
            delay_seconds = max(delay_seconds, measure_wakeup_delay(RECOVERY_SECONDS))
        report = run.stop()
    worst_p99_us = max(second[kind]["p99_us"] for second in report["seconds"][1:] for kind in ("reads", "writes"))
    return {f"{kind}_{statistic}_ms": round(report["marked"][f"{kind}s"][f"{statistic}_us"] / 1000, 1)
            for kind in ("read", "write") for statistic in ("p99", "max")} | {
                "worst_second_p99_ms": round(worst_p99_us / 1000, 1), "host_max_ms": int(delay_seconds * 1000)}


def measure_failover(cluster: LocalCluster, load: LoadGenerator, options: argparse.Namespace, fault: Fault,
                     next_gateway: str) -> JsonObject:
    """Injects `fault` while gateway0 serves all volumes, and times the next read and write of every volume."""
    def get_uris(gateway: str) -> list[str]:
        return [cluster.get_uri(f"volume{index}", gateway) for index in range(VOLUME_COUNT)]

    def are_all_attached() -> bool:
        return all(volume["gateway"] == "gateway0" for volume in cluster.query_list("volume", "list"))

    original_uris, load.uris = load.uris, get_uris("gateway0")
    result = {}
    with load.start("--rate", options.rate, "--timeout", 2, *MIXED_LOAD, allow_errors=True) as run:
        load.uris = get_uris(next_gateway)
        wait_until(are_all_attached, "gateway0 serves all volumes")
        time.sleep(options.fault_seconds / 2)  # Fills the journal.
        start_time = time.monotonic()
        with fault(cluster):
            run.stop()
            for kind, write_percent in (("read", 0), ("write", 100)):
                load.run("--reconnect", "--sizes", "4K", "--passes", 1e-4, "--write-percent", write_percent)
                result[f"first_{kind}_seconds"] = round(time.monotonic() - start_time, 2)
    load.uris = original_uris
    return result


def run_cases(cluster: LocalCluster, options: argparse.Namespace) -> list[JsonObject]:
    load = create_load(cluster, options, create_volumes(cluster, VOLUME_COUNT, VOLUME_BYTES))
    load.fill_volumes()
    cluster.set_throttle(options.disk_mib_per_second * MIB, options.link_mib_per_second * MIB)
    if options.peak_percent:
        options.rate = load.measure_peak_iops(*MIXED_LOAD) * options.peak_percent // 100
        print(f"rate={options.rate}", flush=True)
    measurements = {name: functools.partial(measure_stall, fault=fault) for name, fault in FAULTS.items()}
    measurements |= {name: functools.partial(measure_failover, fault=fault, next_gateway=gateway)
                     for name, (fault, gateway) in FAILOVERS.items()}
    results = []
    for name in options.cases * options.repeats:
        cluster.wait_for_health("ok")
        result = {"case": name} | measurements[name](cluster, load, options) | {"load_average": int(os.getloadavg()[0])}
        print(" ".join(f"{key}={value}" for key, value in result.items()), flush=True)
        results.append(result)
    cluster.set_throttle(0, 0)
    load.verify_volumes()
    cluster.wait_for_health("ok")
    cluster.run_command("verify")
    return results


def parse_options() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--cases", nargs="+", choices=[*FAULTS, *FAILOVERS], default=[*FAULTS, *FAILOVERS],
                        metavar="CASE", help="the faults to inject")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each case, in rotation")
    parser.add_argument("--fault-seconds", type=float, default=20, help="the duration of each fault")
    parser.add_argument("--rate", type=int, default=1000, help="client requests per second")
    parser.add_argument("--peak-percent", type=int, help="replaces --rate by this share of the highest rate")
    parser.add_argument("--machines", type=int, default=12, help="with 12, every lane and chunk is on every machine")
    parser.add_argument("--disks-per-machine", type=int, default=1, help="with 1, every lane is on every disk")
    parser.add_argument("--disk-mib-per-second", type=int, default=REFERENCE_DISK_BYTES_PER_SECOND // MIB,
                        help="0 is unlimited")
    parser.add_argument("--link-mib-per-second", type=int, default=REFERENCE_LINK_BYTES_PER_SECOND // MIB,
                        help="0 is unlimited")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    shape = ClusterShape(options.machines, options.disks_per_machine, MACHINE_BYTES // options.disks_per_machine,
                         gateway_count=2, settings=tuple(options.set))
    with run_cluster(options, shape) as cluster:
        results = run_cases(cluster, options)
    save_results(options, results)


if __name__ == "__main__":
    main()
