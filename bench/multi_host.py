"""Benchmarks on separate machines. Each subcommand is one step on one host; docs/benchmarks.md has their order."""

import argparse
import contextlib
import dataclasses
import gzip
import json
import math
import re
import resource
import signal
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.activity_sampler import SampledNode, read_processor_sample, sample_nodes
from bench.host_processes import START_TIMEOUT_SECONDS, HostProcesses, sleep_until
from bench.load_generator import LoadGenerator
from bench.local_cluster import BINARY_DIRECTORY, MIB, CommandError, JsonObject, wait_until
from bench.multi_host_control import CONTROL_STEPS, ControlHost
from bench.process_metrics import read_peak_memory_bytes
from bench.rebuild_measurement import DiskShare, compute_shares, read_settled_disks
from bench.rebuild_profiles import READ_BYTES_PER_LOST_BYTE, SMALL_REQUEST_OPTIONS
from bench.reference_cluster import REFERENCE_DISK_BYTES_PER_SECOND, REFERENCE_LINK_BYTES_PER_SECOND
from bench.time_breakdown import format_breakdown

NODE_PORT = 7702
FIRST_GATEWAY_PORT = 7710
LOADER_COUNT = 2


class Host(HostProcesses):
    """The steps with real nodes and gateways."""

    def get_disk_path(self, node_index: int, disk_index: int) -> Path:
        return self.directory / f"node{node_index}" / f"disk{disk_index}"

    def start_node(self) -> None:
        """The directory is laid out as a local cluster's, so that `strew local throttle` and `fault` work on it."""
        options = self.options
        with self.cluster.config_path.open("a") as config_file:
            config_file.write(f"\n[local]\nbase_port = {NODE_PORT}\nmachines = 12\n")
        for node_index in range(options.nodes):
            paths = [self.get_disk_path(node_index, disk_index) for disk_index in range(options.disks)]
            paths[0].parent.mkdir()
            for path in paths:
                with path.open("wb") as disk_file:
                    disk_file.truncate(options.disk_mib * MIB)
            self.start_role("node", f"{self.name}-{node_index}" if node_index else self.name, NODE_PORT + node_index,
                            "--emulation-file", self.directory / "emulation",
                            *(("--rack", options.rack) if options.rack else ()), *(f"--disk={path}" for path in paths))

    def start_gateway(self, name: str, index: int, *arguments: object) -> None:
        self.start_role("gateway", name, FIRST_GATEWAY_PORT + index, "--nbd-listen",
                        f"unix:{self.directory / name}.sock", *arguments)

    def create_volumes(self, load_name: str, gateways: list[str], volume_count: int, size_mib: int) -> LoadGenerator:
        def create_volume(index: int) -> str:
            body = {"name": f"{self.name}-{load_name}{index}", "size_bytes": size_mib * MIB}
            export_name = self.cluster.api.post("/v1/volumes", body)["export_name"]
            return f"nbd+unix:///{export_name}?socket={self.directory / gateways[index % len(gateways)]}.sock"

        self.cluster.api.get("/v1/status")
        with ThreadPoolExecutor(4) as pool:
            uris = list(pool.map(create_volume, range(volume_count * len(gateways))))
        (self.directory / f"{load_name}.uris").write_text("\n".join(uris))
        return self.open_load(load_name)

    def open_load(self, load_name: str) -> LoadGenerator:
        return LoadGenerator((self.directory / f"{load_name}.uris").read_text().split(), self.directory / load_name,
                             self.options.binary_directory / "strew_load")

    def start_gateways(self) -> None:
        """Also creates and fills the volumes. Those of the loaders lie in the ranges of the disks that will fail."""
        options, start_time = self.options, time.monotonic()
        wait_until(lambda: self.cluster.api.get("/v1/status")["health"] == "ok", "health is ok", START_TIMEOUT_SECONDS)
        disk_ids = [disk["id"] for disk in self.cluster.api.get("/v1/disks")
                    if disk["machine"] in options.victims.split(",") and disk["path"].endswith("/disk0")]
        gateways = [f"{self.name}-gateway{index}" for index in range(options.gateways)]
        loaders = [f"{self.name}-loader{index}" for index in range(LOADER_COUNT)]
        for index, name in enumerate(loaders, len(gateways)):
            self.start_gateway(name, index, *([f"--benchmark-disks={','.join(map(str, disk_ids))}"] * bool(disk_ids)))
        cold_load = self.create_volumes("cold", loaders, 1, options.cold_mib // LOADER_COUNT)
        fill_options = ("--preset", "fill", "--reconnect", "--timeout", START_TIMEOUT_SECONDS)
        with cold_load.start(*fill_options, "--sizes", "4M", "--depth", 2, "--rate", options.cold_rate) as cold_fill:
            hot_load = self.create_volumes("hot", gateways, options.volumes, options.volume_mib)
            idle_load = self.create_volumes("idle", gateways, options.idle_volumes, 1)
            print(f"created after {time.monotonic() - start_time:.0f} s", flush=True)
            wait_until(lambda: self.cluster.api.get("/v1/status")["volume_count"] >= options.total_volumes,
                       "all hosts have created their volumes", START_TIMEOUT_SECONDS)
            for index, name in enumerate(gateways):
                self.start_gateway(name, index)
            # Like guests, these idle connections stay open between the measurements.
            self.start_process("guests", self.options.binary_directory / "strew_load", "--rate", 1e-9, "--reconnect",
                               "--write-percent", 0, "--timeout", START_TIMEOUT_SECONDS, *hot_load.uris,
                               *idle_load.uris)
            idle_load.run(*fill_options, "--span", "4K")
            hot_load.run(*fill_options, "--sizes", "512K", "--depth", 1, "--rate", options.hot_rate)
            print(f"hot volumes filled after {time.monotonic() - start_time:.0f} s", flush=True)
            cold_fill.wait()
            print(f"cold volumes filled after {time.monotonic() - start_time:.0f} s", flush=True)

    def save_result(self, result: JsonObject) -> None:
        path = self.options.output_directory / f"{self.options.label}-{self.name}.json.gz"
        path.write_bytes(gzip.compress(json.dumps(result).encode()))

    def sample_node(self) -> None:
        options, result = self.options, {}
        divisor = options.bandwidth_divisor
        self.cluster.set_throttle(*(rate // divisor if divisor else 0
                                    for rate in (REFERENCE_DISK_BYTES_PER_SECOND, REFERENCE_LINK_BYTES_PER_SECOND)))
        nodes = [SampledNode(name, pid, self.cluster.get_log_path(name))
                 for name, pid in self.list_running_processes(self.name).items()]
        sleep_until(options.fault_time - 1)
        with sample_nodes(nodes, options.sample_interval_ms / 1000) as samples:
            if options.victim == self.name:
                sleep_until(options.fault_time)
                self.cluster.inject_fault(str(self.get_disk_path(0, 0)), "fail")
                result["fault_time"] = time.time()
            sleep_until(options.end_time)
        self.save_result(result | {"samples": samples, "bandwidth_divisor": divisor})

    def poll_repair(self) -> None:
        disks_before = self.cluster.get_disks()
        sleep_until(self.options.fault_time - 1)
        polls = []
        while time.time() < self.options.end_time:
            degraded_count = self.cluster.api.get("/v1/repair")["degraded_ranges"]
            polls.append({"time": time.time(), "degraded_ranges": degraded_count})
            time.sleep(self.options.sample_interval_ms / 1000)
        shares = compute_shares(disks_before, read_settled_disks(self.cluster))
        self.save_result({"polls": polls, "shares": [dataclasses.asdict(share) for share in shares]})

    def run_load(self) -> None:
        options = self.options
        common_options = ("--reconnect", "--timeout", 60)
        with contextlib.ExitStack() as stack:
            runs = [stack.enter_context(self.open_load(name).start(*load_options, *common_options, allow_errors=True))
                    for name, load_options in (
                        ("hot", (*SMALL_REQUEST_OPTIONS, "--rate", options.iops, "--threads", 2)),
                        ("cold", ("--write-percent", 0, "--sizes", "4K", "--pattern", "uniform", "--rate", 20)))]
            start_time = time.time()
            sleep_until(options.fault_time)
            before = read_processor_sample(runs[0].pid)
            sleep_until(options.end_time)
            after = read_processor_sample(runs[0].pid)
            hot_report, cold_report = (run.stop() for run in runs)
        # The generator's clock starts once it has connected, so its windows are counted from the end.
        self.save_result({"load": hot_report, "cold_load": cold_report["total"], "start_time": start_time,
                          "end_time": after["time"], "host_busy_fraction": (
                              (after["host_busy_seconds"] - before["host_busy_seconds"])
                              / (after["time"] - before["time"]))})

    def start_load(self) -> None:
        """Unlike run_load, it continues in the background, so that faults can be injected between the steps."""
        (self.directory / "load.json").unlink(missing_ok=True)
        self.start_process("load", self.options.binary_directory / "strew_load", *SMALL_REQUEST_OPTIONS,
                           "--state", self.directory / "hot" / "state", "--report", self.directory / "load.json",
                           "--rate", self.options.iops, "--reconnect", "--timeout", START_TIMEOUT_SECONDS,
                           *self.open_load("hot").uris)
        wait_until(lambda: self.get_output_path("load").stat().st_size, "the load runs", START_TIMEOUT_SECONDS)

    def stop_load(self) -> None:
        self.signal_processes(["load"], signal.SIGTERM)
        self.wait_for_exits(["load"])
        report_path = self.directory / "load.json"
        report = json.loads(report_path.read_text())
        self.save_result({"load": report, "end_time": report_path.stat().st_mtime})
        print(f"{report['wrong_block_count']} wrong blocks; failed requests: {report['total']['errors']}")
        for kind in ("reads", "writes"):
            total = report["total"][kind]
            print(f"{total['count']} {kind}: median {total['p50_us'] / 1e3:.1f} ms, p99 {total['p99_us'] / 1e3:.0f} "
                  f"ms, longest {total['max_us'] / 1e3:.0f} ms")
        if report["wrong_block_count"]:
            raise CommandError(f"the load read wrong data: see {self.cluster.get_log_path('load')}")

    def print_gateway_usage(self) -> None:
        """The counts are those since each gateway's start."""
        def read_counts(name: str) -> list[str]:
            return re.findall(r" event_counts(.*)\n", self.cluster.get_log_path(name).read_text())

        collected_count, pids = 0, self.list_running_processes(f"{self.name}-gateway")
        for name in pids:
            line_count = len(read_counts(name))
            self.signal_processes([name], signal.SIGUSR1)
            wait_until(lambda: len(read_counts(name)) > line_count, f"{name} logs its counters")
            collected_count += sum(map(int, re.findall(r" gc.chunks_collected=(\d+)", read_counts(name)[-1])))
        print(f"GC has collected {collected_count} chunks; the largest gateway had "
              f"{max(map(read_peak_memory_bytes, pids.values())) // MIB} MiB")

    def restart_processes(self) -> None:
        """Kills this host's servers at fault_time, if a power cut has not, and starts them at end_time."""
        self.restart_servers()
        if (self.directory / "hot.uris").exists():
            # A running load owns the expected contents of the hot volumes.
            for name in ("idle",) if self.list_running_processes("load") else ("idle", "hot"):
                self.open_load(name).verify_volumes("--span", "4K", "--timeout", START_TIMEOUT_SECONDS)
            print(f"all volumes answered after {time.time() - self.options.end_time:.1f} s")

    def verify_volumes(self) -> None:
        for name in ("hot", "cold"):
            report = self.open_load(name).verify_volumes("--depth", 1 if name == "hot" else 8, "--threads", 4)
            print(name, report["total"]["reads"]["bytes"], "bytes are right")


def format_latencies(hosts: list[JsonObject], start_time: float, end_time: float) -> str:
    """Covers the windows of one second that overlap the interval."""
    def list_windows(host: JsonObject) -> list[JsonObject]:
        first_time = host["end_time"] - host["load"]["elapsed_seconds"]
        return list(host["load"]["seconds"][max(0, int(start_time - first_time)):int(end_time - first_time) + 1])

    windows = [window for host in hosts for window in list_windows(host)]
    request_count = sum(window[kind]["count"] for window in windows for kind in ("reads", "writes"))
    parts = [f"{request_count * len(hosts) // len(windows)} IOPS"]
    for kind in ("reads", "writes"):
        p50, p99 = ([window[kind][key] / 1000 for window in windows] for key in ("p50_us", "p99_us"))
        parts.append(f"{kind}: median {statistics.median(p50):.1f} ms, p99 {statistics.median(p99):.1f} ms in the "
                     f"median second of a host and {max(p99):.0f} ms in the worst")
    return "; ".join(parts)


def format_shares(shares: list[DiskShare], bandwidth_divisor: int) -> str:
    """The limit is the time in which the links of all machines carry the bytes that Clay must read."""
    written_bytes = sum(share.written_bytes for share in shares)
    text = (f"Of {len(shares)} disks, {sum(share.read_bytes > 0 for share in shares)} were read and "
            f"{sum(share.written_bytes > 0 for share in shares)} written. The busiest wrote "
            f"{max(share.share_ratio for share in shares):.2f} times its fair share of {written_bytes / 1e6:.0f} MB.")
    if bandwidth_divisor:
        link_bytes_per_second = REFERENCE_LINK_BYTES_PER_SECOND / bandwidth_divisor
        machine_count = len({share.machine for share in shares})
        limit_seconds = READ_BYTES_PER_LOST_BYTE["Clay"] * written_bytes / machine_count / link_bytes_per_second
        text += f" The links' limit is {limit_seconds:.2f} s."
    return text


def print_report(options: argparse.Namespace) -> None:
    results = [json.loads(gzip.decompress(path.read_bytes()))
               for path in options.output_directory.rglob(f"{options.label}-*.json.gz")]
    hosts = [result for result in results if "load" in result]
    fault_time = next((result["fault_time"] for result in results if "fault_time" in result), None)
    print(f"{len(hosts)} client hosts, {statistics.mean(host['host_busy_fraction'] for host in hosts):.0%} busy; "
          f"{sum(sum(host['load']['total']['errors'].values()) for host in hosts)} failed requests")
    if fault_time is None:
        print(format_latencies(hosts, hosts[0]["end_time"] - 10, hosts[0]["end_time"] - 1))
        return
    polls = next(result["polls"] for result in results if "polls" in result)
    degraded_time = next(poll["time"] for poll in polls if poll["time"] > fault_time and poll["degraded_ranges"])
    healthy_time = next((poll["time"] for poll in polls
                         if poll["time"] > degraded_time and not poll["degraded_ranges"]), math.inf)
    print(f"Before the fault: {format_latencies(hosts, fault_time - 5, fault_time - 1)}\n"
          f"During the rebuild: {format_latencies(hosts, fault_time, min(healthy_time, polls[-1]['time']))}\n"
          f"The leader had degraded ranges after {degraded_time - fault_time:.2f} s.")
    print(format_shares([DiskShare(**share) for result in results for share in result.get("shares", [])],
                        max(result.get("bandwidth_divisor", 0) for result in results)))
    print(format_breakdown({name: series for result in results for name, series in result.get("samples", {}).items()},
                           fault_time, healthy_time))


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m bench.multi_host", description=__doc__)
    parser.add_argument("step", choices=[*STEPS, *CONTROL_STEPS, "report"])
    parser.add_argument("--host", help="the name by which the other machines reach this one")
    parser.add_argument("--listen-host", default="0.0.0.0", help="the IP address on which the processes listen")
    parser.add_argument("--directory", type=Path, help="has the files that `strew init` wrote, and gets the disks")
    parser.add_argument("--binary-directory", type=Path, default=BINARY_DIRECTORY)
    parser.add_argument("--etcd-directory", type=Path, help="for etcd's data, on a disk")
    parser.add_argument("--output-directory", type=Path, help="for the results. `report` searches it for all hosts'")
    parser.add_argument("--label", default="rebuild", help="names one measurement's results")
    parser.add_argument("--victims", default="", help="the hosts whose first disks will fail, comma-separated")
    parser.add_argument("--rack", default="", help="the label of this host's nodes")
    parser.add_argument("--role", choices=("nodes", "gateways"), help="of the stand-ins")
    parser.add_argument("--victim", help="the host whose first disk fails in this measurement")
    for name, default, description in (
            ("nodes", 1, "per host; each counts as a machine, and the first has the host's name"),
            ("sample-interval-ms", 50, "of sample-node and poll-repair"),
            ("disks", 12, "per node"), ("disk-mib", 65536, "the size of each sparse file"),
            ("gateways", 24, "per host"), ("volumes", 25, "per gateway"),
            ("volume-mib", 1, "the size of each of those"), ("hot-rate", 250, "writes of 512 KiB/s that fill them"),
            ("idle-volumes", 1, "further ones per gateway, which get no load"),
            ("machines", 1000, "of the whole cluster of stand-ins; each has 8 gateways and 200 volumes"),
            ("share-index", 0, "which of the equal shares of the stand-ins this host plays"),
            ("share-count", 1, "the hosts that play that role"), ("snapshots", 8, "of each stand-in's volume"),
            ("root-bytes", 1024, "of each of those volumes and snapshots"),
            ("total-volumes", 0, "of all hosts, including the loaders'"),
            ("cold-rate", 8, "writes of 4 MiB per second; a failing disk's machine gets an eighth of all hosts' bytes"),
            ("cold-mib", 1024, "what this host writes into the ranges of the failing disks"),
            ("iops", 6000, "of this host"), ("bandwidth-divisor", 0, "of the reference hardware; 0 is unthrottled"),
            ("timeout", START_TIMEOUT_SECONDS, "the seconds for which a step waits for a count of the stand-ins"),
            ("fault-time", 0, "a Unix time"), ("end-time", 0, "a Unix time")):
        parser.add_argument(f"--{name}", type=int, default=default, help=description)
    return parser


STEPS = {step.__name__.replace("_", "-"): step
         for step in (Host.start_node, Host.start_gateways, Host.sample_node, Host.poll_repair, Host.run_load,
                      Host.start_load, Host.stop_load, Host.print_gateway_usage, Host.restart_processes,
                      Host.verify_volumes)}


def main(arguments: list[str]) -> None:
    options = create_parser().parse_args(arguments)
    if options.step == "report":
        print_report(options)
        return
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    if options.step in STEPS:
        STEPS[options.step](Host(options))
    else:
        CONTROL_STEPS[options.step](ControlHost(options))


if __name__ == "__main__":
    main(sys.argv[1:])
