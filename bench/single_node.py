"""Measures what one node can do: repair in both directions beside a real machine's client load, encrypted.

The node is a real process on its own cores. strew_node_driver plays its controller, peers and gateways on the others.
"""

import argparse
import contextlib
import json
import os
import re
import secrets
import signal
import subprocess
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import IO

from bench.benchmark_cluster import create_data_directory, create_parser, preallocate_file, save_results
from bench.local_cluster import BINARY_DIRECTORY, MIB, CommandError, JsonObject, reserve_ports, wait_until
from bench.process_metrics import read_peak_memory_bytes, read_thread_usage, sum_cpu_seconds

DISK_COUNT = 12
HELPER_PORT_COUNT = 144
DISK_BYTES_PER_SECOND = 250_000_000
LINK_BYTES_PER_SECOND = 1_250_000_000
MAX_DRIVER_THREAD_COUNT = 12
# The driver sends the clients' requests from one thread for this many of its cores, or else from its main thread.
DRIVER_CORES_PER_CLIENT_THREAD = 7
MAX_CLIENT_THREAD_COUNT = 4
# Above this share of its cores, the driver may have been the limit.
MAX_DRIVER_UTILIZATION = 0.8
# Counted under the cloud load at 190 IOPS per gateway, with commit f58c9f2. They are fixed, so that all versions get
# the same requests.
RPCS_PER_CLIENT_REQUEST = {"append": 13.2, "renewal": 3.3, "read": 0.57}


def parse_options() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--driver", type=Path, default=BINARY_DIRECTORY / "strew_node_driver", help="the driver")
    parser.add_argument("--cores", type=int, default=4, help="of the node; the driver gets the others")
    parser.add_argument("--code", choices=("clay", "reed-solomon"), default="clay")
    parser.add_argument("--unthrottled", action="store_true", help="do not emulate the reference disks and link")
    parser.add_argument("--seconds", type=int, default=60, help="the duration with repair")
    parser.add_argument("--baseline-seconds", type=int, default=10, help="the duration with clients alone")
    parser.add_argument("--warmup-seconds", type=int, default=2, help="before each of the two")
    parser.add_argument("--connections", type=int, default=1600, help="of gateways")
    parser.add_argument("--iops", type=float, default=1500, help="of the clients, per machine")
    for kind, count in RPCS_PER_CLIENT_REQUEST.items():
        parser.add_argument(f"--{kind}-rate", type=float, help=f"per second, instead of {count} times --iops")
    parser.add_argument("--disk-mib", type=int, default=320, help="the size of each disk, of which peers read 40%%")
    parser.add_argument("--chunks-per-range", type=int, default=24, help="a full disk has 3,333")
    parser.add_argument("--full-catalogs", type=int, choices=range(DISK_COUNT + 1), default=0, metavar="COUNT",
                        help="this many disks also list 16 million fragments, for 2.5 GiB of memory each")
    options = parser.parse_args()
    for kind, count in RPCS_PER_CLIENT_REQUEST.items():
        if getattr(options, f"{kind}_rate") is None:
            setattr(options, f"{kind}_rate", count * options.iops)
        if getattr(options, f"{kind}_rate") < 0:
            parser.error(f"--iops and --{kind}-rate must not be negative")
    for name in ("cores", "seconds", "baseline_seconds", "connections", "append_rate", "disk_mib", "chunks_per_range"):
        if getattr(options, name) <= 0:
            parser.error(f"--{name.replace('_', '-')} must be positive")
    if options.cores >= len(os.sched_getaffinity(0)):
        parser.error(f"--cores {options.cores} leaves the driver none of the {len(os.sched_getaffinity(0))} cores")
    return options


@contextlib.contextmanager
def run_pinned(command: Sequence[object], cores: Collection[int],
               log_file: IO[str] | None = None) -> Iterator[subprocess.Popen[str]]:
    with subprocess.Popen(["taskset", "--cpu-list", ",".join(map(str, cores)), *map(str, command)], text=True,
                          stdout=subprocess.PIPE, stderr=log_file) as process:
        try:
            yield process
        finally:
            process.kill()


def write_config(path: Path, settings: JsonObject, overrides: Sequence[str]) -> None:
    for name, text in (override.split("=", 1) for override in overrides):
        settings[name] = int(text) if text.isdigit() else text
    path.write_text("".join(f"{name} = {json.dumps(value)}\n" for name, value in settings.items()))


def read_busy_ms(cores: Collection[int]) -> int:
    """Returns the time that `cores` have spent in any state but idle, iowait and steal."""
    rows = {name: values for name, *values in map(str.split, Path("/proc/stat").read_text().splitlines())}
    tick_count = sum(int(rows[f"cpu{core}"][column]) for core in cores for column in (0, 1, 2, 5, 6))
    return 1000 * tick_count // os.sysconf("SC_CLK_TCK")


@dataclass(frozen=True)
class NodeRun:
    node: subprocess.Popen[str]
    driver: subprocess.Popen[str]
    log_path: Path

    def read_driver_line(self) -> JsonObject:
        if not self.driver.stdout or not (line := self.driver.stdout.readline()):
            raise CommandError(f"the driver failed. The node's log ends with:\n{self.log_path.read_text()[-2000:]}")
        return dict(json.loads(line))

    def read_log_fields(self, event: str) -> list[Counter[str]]:
        return [Counter({name: int(value) for name, value in re.findall(r"(\S+)=(\d+)", line)})
                for line in re.findall(rf" {event}(.*)\n", self.log_path.read_text())]

    def sample_counters(self) -> Counter[str]:
        """Also makes the node log and reset its iteration profile."""
        cpu_ms = {f"{name}_cpu_ms": round(1000 * sum_cpu_seconds([process.pid]))
                  for name, process in (("node", self.node), ("driver", self.driver))}
        for thread_id, usage in read_thread_usage(self.node.pid).items():
            cpu_ms[f"thread{thread_id}_cpu_ms"] = usage.cpu_ns // 10**6
        cpu_ms["main_thread_cpu_ms"] = cpu_ms[f"thread{self.node.pid}_cpu_ms"]
        cpu_ms["node_cores_cpu_ms"] = read_busy_ms(os.sched_getaffinity(self.node.pid))
        line_count = len(self.read_log_fields("iteration_profile"))
        self.node.send_signal(signal.SIGUSR1)
        wait_until(lambda: len(self.read_log_fields("iteration_profile")) > line_count, "the node logs its counters")
        return self.read_log_fields("event_counts")[-1] + Counter(cpu_ms)

    def measure_phase(self) -> JsonObject:
        self.read_driver_line()
        start_counters = self.sample_counters()
        totals = self.read_driver_line()
        counters = self.sample_counters() - start_counters
        counters["busiest_thread_cpu_ms"] = max(count for name, count in counters.items() if name.startswith("thread"))
        cores = {name: counters[f"{name}_cpu_ms"] / 1000 / totals["seconds"]
                 for name in ("node", "main_thread", "busiest_thread", "node_cores", "driver")}
        return totals | self.read_driver_line() | {"counters": counters, "cores": cores,
                                                   "iterations": self.read_log_fields("iteration_profile")[-1]}


def measure_node(options: argparse.Namespace, directory: Path, base_port: int) -> JsonObject:
    cores = sorted(os.sched_getaffinity(0))
    node_cores, driver_cores = cores[:options.cores], cores[options.cores:]
    client_thread_count = min(len(driver_cores) // DRIVER_CORES_PER_CLIENT_THREAD, MAX_CLIENT_THREAD_COUNT)
    driver_thread_count = max(1, min(len(driver_cores) - max(1, client_thread_count), MAX_DRIVER_THREAD_COUNT))
    node_address, controller_address = f"127.0.0.1:{base_port}", f"127.0.0.1:{base_port + 1}"
    key_path, config_path, emulation_path, log_path = (
        directory / name for name in ("cluster.key", "strew.toml", "emulation", "node.log"))
    key_path.touch(0o600)
    key_path.write_text(secrets.token_hex(32))
    write_config(config_path, {"cluster.key_file": str(key_path), "cluster.controller_addresses": [controller_address],
                               "cluster.encryption": "always", "node.bulk_threads": max(1, options.cores - 1)},
                 options.set)
    node_command = [options.strew, "node", "--config", config_path, "--name", "node", "--listen", node_address,
                    "--benchmark-iterations", *([] if options.unthrottled else ["--emulation-file", emulation_path])]
    if options.full_catalogs > 0:
        subprocess.run([options.driver.with_name("strew_catalog_bench"), "fill", directory, str(options.full_catalogs)],
                       check=True)
    for path in (directory / f"disk{index}" for index in range(DISK_COUNT)):
        if not path.exists():
            path.touch()
            os.truncate(path, options.disk_mib * MIB)
            preallocate_file(path, options.disk_mib * MIB)
        node_command += ["--disk", path]
    driver_options = vars(options) | {
        "key_file": key_path, "emulation_file": emulation_path, "node_address": node_address,
        "controller_address": controller_address, "first_helper_port": base_port + 2,
        "driver_threads": driver_thread_count, "client_threads": client_thread_count,
        "fragments_per_disk": options.disk_mib * 4 // 5,
        "disk_bandwidth": DISK_BYTES_PER_SECOND, "link_bandwidth": LINK_BYTES_PER_SECOND}

    with run_pinned([options.driver, json.dumps(driver_options, default=str)], driver_cores) as driver, \
            log_path.open("w") as log_file, run_pinned(node_command, node_cores, log_file) as node:
        run = NodeRun(node, driver, log_path)
        baseline, repair = run.measure_phase(), run.measure_phase()
        if driver.wait() != 0:
            raise CommandError("the driver failed while it compared the rebuilt fragments")
        final_counters = run.sample_counters()
        peak_memory_bytes = read_peak_memory_bytes(node.pid)
    rates = [repair[f"{direction}_bytes"] / repair["seconds"] / 1e9 for direction in ("inbound", "outbound")]
    driver_core_count = min(len(driver_cores), driver_thread_count + max(1, client_thread_count))
    return {"baseline": baseline, "repair": repair, "final_counters": final_counters, "summary": {
        "inbound_gb_per_second": rates[0], "outbound_gb_per_second": rates[1], "peak_memory_bytes": peak_memory_bytes,
        "cpu_seconds_per_gb": (repair["cores"]["node"] - baseline["cores"]["node"]) / (sum(rates) / 2),
        "is_driver_saturated": repair["cores"]["driver"] > MAX_DRIVER_UTILIZATION * driver_core_count}}


def print_report(options: argparse.Namespace, results: JsonObject) -> None:
    print(f"One node on {options.cores} cores, {options.code}, disks in {options.data_directory}, "
          f"{'unthrottled' if options.unthrottled else 'reference bandwidth'}")
    for title, phase in (("Clients alone", results["baseline"]), ("With repair", results["repair"])):
        print("{}, {:.0f} s: node {node:.2f} cores, its main thread {main_thread:.2f}, its busiest "
              "{busiest_thread:.2f}, driver {driver:.2f}".format(title, phase["seconds"], **phase["cores"]))
        for kind in ("appends", "renewals", "reads"):
            print("  {:.0f} {}/s: p50 {p50_ms:.2f} ms, p99 {p99_ms:.2f} ms, worst second's p99 "
                  "{worst_second_p99_ms:.2f} ms".format(phase[kind]["count"] / phase["seconds"], kind, **phase[kind]))
        print("  CPU time of the main thread's {count} iterations: p50 {p50_us} us, p99.9 {p999_us} us, "
              "max {max_us} us".format(**phase["iterations"]))
    summary = results["summary"]
    if summary["is_driver_saturated"]:
        print("The driver's cores were saturated, so the node may be able to do more.")
    cores = results["repair"]["cores"]
    print(f"Other processes and interrupts used {max(0, cores['node_cores'] - cores['node']):.2f} of the node's cores.")
    print(f"Peak memory of the node: {summary['peak_memory_bytes'] / MIB:.0f} MiB")
    print("Repair: {inbound_gb_per_second:.2f} GB/s in, {outbound_gb_per_second:.2f} GB/s out, "
          "{cpu_seconds_per_gb:.2f} CPU s/GB".format(**summary))


def main() -> None:
    options = parse_options()
    with create_data_directory(options) as directory, reserve_ports(2 + HELPER_PORT_COUNT) as base_port:
        results = measure_node(options, directory, base_port)
    save_results(options, results)
    print_report(options, results)


if __name__ == "__main__":
    main()
