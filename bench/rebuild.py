"""The main job: serve verified client load while the cluster rebuilds a dead disk. See docs/benchmarks.md."""

import argparse
import contextlib
import dataclasses
import os
import random
import signal
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from bench.activity_sampler import SampledNode, sample_nodes
from bench.benchmark_cluster import (create_data_directory, create_load, create_parser, create_volumes,
                                     preallocate_disks, save_results)
from bench.focused_fill import fill_disks
from bench.load_generator import LoadGenerator
from bench.local_cluster import MIB, ClusterShape, LocalCluster, run_local_cluster
from bench.process_metrics import (read_host_idle_seconds, read_peak_memory_bytes, read_processor_name,
                                   sample_stolen_cores, sum_cpu_seconds)
from bench.rebuild_measurement import (RebuildTimes, compute_shares, find_first_read_seconds, read_settled_disks,
                                       time_recovery)
from bench.rebuild_profiles import PROFILES, SMALL_REQUEST_OPTIONS, Profile, draw_profile
from bench.rebuild_report import Rebuild, format_rebuild, format_summary, make_results
from bench.reference_cluster import DATA_FRAGMENT_COUNT, STORAGE_OVERHEAD
from bench.tc_links import ShapedLinks, create_bridge, move_nodes_behind_links
from bench.time_breakdown import format_breakdown

CHUNK_MIB = 4
SAMPLE_INTERVAL_SECONDS = 0.025


@dataclass
class MainJob:
    cluster: LocalCluster
    profile: Profile
    fault: str
    links: ShapedLinks | None
    options: argparse.Namespace

    def set_throttle(self, is_enabled: bool) -> None:
        link_bytes_per_second = self.profile.link_bytes_per_second * is_enabled
        if self.links:
            self.links.set_bandwidth(link_bytes_per_second)
        self.cluster.set_throttle(self.profile.disk_bytes_per_second * is_enabled,
                                  0 if self.links else link_bytes_per_second)

    def choose_victims(self, in_journal_lane: bool, generator: random.Random) -> list[int]:
        """Prefers a disk in a journal's first lane, which is the one that a healthy journal uses, or a disk in none."""
        disks = [disk for disk in self.cluster.get_disks().values() if disk["state"] == "up"]
        preferred = [disk for disk in disks if (0 in disk["lane_indexes"]) == in_journal_lane]
        victim = generator.choice(preferred or disks)
        if self.fault == "kill":
            return [disk["id"] for disk in disks if disk["machine"] == victim["machine"]]
        return [victim["id"]]

    @contextlib.contextmanager
    def print_breakdown(self, nodes: list[SampledNode]) -> Iterator[list[RebuildTimes]]:
        """With --breakdown, samples the nodes, and describes the rebuilds that the caller adds to the list."""
        recoveries: list[RebuildTimes] = []
        if not self.options.breakdown:
            yield recoveries
            return
        with sample_nodes(nodes, SAMPLE_INTERVAL_SECONDS) as samples:
            time.sleep(5 * SAMPLE_INTERVAL_SECONDS)
            yield recoveries
            time.sleep(5 * SAMPLE_INTERVAL_SECONDS)
        for times in recoveries:
            print(format_breakdown(samples, times.detection_unix_time - times.detection_seconds,
                                   times.detection_unix_time + times.transfer_seconds), flush=True)

    def measure_rebuild(self, disk_ids: list[int], load: LoadGenerator, earliest_fault_time: float) -> Rebuild:
        cluster = self.cluster
        cluster.wait_for_health("ok", self.profile.timeout_seconds)
        time.sleep(max(0, earliest_fault_time - self.profile.warmup_seconds - time.monotonic()))
        self.set_throttle(True)
        pids = cluster.get_pids() | (self.links.node_pids if self.links else {})
        leader_pid = pids[cluster.api.get("/v1/status")["leader"]]
        load_options = self.profile.load_options
        if self.profile.peak_percent:
            load_options = (*SMALL_REQUEST_OPTIONS, "--threads", 4)
            load_options += ("--rate", load.measure_peak_iops(*load_options) * self.profile.peak_percent // 100)
        with load.start(*load_options, "--timeout", 120) as run:
            load_start_time = time.time()
            time.sleep(self.profile.warmup_seconds)
            disks_before = cluster.get_disks()
            victim = disks_before[disk_ids[0]]
            node_pids = [pid for name, pid in pids.items() if name.startswith("node") and
                         (self.fault != "kill" or name != victim["machine"])]

            def inject_fault() -> None:
                if self.fault == "kill" and self.links:
                    os.kill(pids[victim["machine"]], signal.SIGKILL)  # An unreaped child keeps its PID.
                elif self.fault == "kill":
                    cluster.kill_processes([victim["machine"]])
                else:
                    cluster.inject_fault(victim["path"], self.fault)

            node_cpu_seconds, leader_cpu_seconds = sum_cpu_seconds(node_pids), sum_cpu_seconds([leader_pid])
            idle_seconds = read_host_idle_seconds()
            sampled_nodes = [SampledNode(name, pid, cluster.get_log_path(name)) for name, pid in pids.items()
                             if pid in node_pids]
            with (self.print_breakdown(sampled_nodes) as recoveries, sample_stolen_cores() as stolen_cores,
                  run.mark_interval()):
                times = time_recovery(cluster, inject_fault, self.profile.timeout_seconds)
                recoveries.append(times)
            idle_seconds = read_host_idle_seconds() - idle_seconds
            node_cpu_seconds = sum_cpu_seconds(node_pids) - node_cpu_seconds
            leader_cpu_seconds = sum_cpu_seconds([leader_pid]) - leader_cpu_seconds
            shares = compute_shares(disks_before, read_settled_disks(cluster))
            report = run.stop()
        self.set_throttle(False)
        for disk_id in disk_ids:
            os.truncate(disks_before[disk_id]["path"], 0)  # Frees its memory.
        return Rebuild(disk_ids, any(0 in disks_before[disk_id]["lane_indexes"] for disk_id in disk_ids),
                       sum(disks_before[disk_id]["used_bytes"] for disk_id in disk_ids), times, shares, report,
                       times.detection_unix_time - times.detection_seconds - load_start_time,
                       find_first_read_seconds(cluster, times), node_cpu_seconds, leader_cpu_seconds,
                       read_peak_memory_bytes(leader_pid), idle_seconds, stolen_cores)

    def run(self, generator: random.Random) -> list[Rebuild]:
        profile = self.profile
        names = [f"volume{index}" for index in range(profile.volumes)]
        load = self.create_volumes(profile.lost_mib)
        if not profile.lost_mib:
            load.fill_volumes("--sizes", "4M", "--depth", 2, "--threads", 4)
        rebuilds = []
        for index in range(profile.failures):
            earliest_fault_time = time.monotonic() + profile.quiet_seconds
            if profile.small_lost_mib and index == (profile.failures + 1) // 2:
                self.verify(load)
                for name in names:
                    self.cluster.run_command("volume", "delete", name, "--force", "--permanent")
                load = self.create_volumes(profile.small_lost_mib)
            disk_ids = self.choose_victims(index % 2 == 0, generator)
            if profile.lost_mib:
                fill_disks(self.cluster, load, names, disk_ids)
            rebuilds.append(self.measure_rebuild(disk_ids, load, earliest_fault_time))
            print(format_rebuild(rebuilds[-1], profile), flush=True)
        self.verify(load)
        return rebuilds

    def create_volumes(self, lost_mib: int) -> LoadGenerator:
        volume_mib = compute_volume_mib(dataclasses.replace(self.profile, lost_mib=lost_mib))
        print(f"Filling {self.profile.volumes} volumes of {volume_mib} MiB", flush=True)
        uris = create_volumes(self.cluster, self.profile.volumes, volume_mib * MIB)
        return create_load(self.cluster, self.options, uris, f"load{lost_mib}")

    def verify(self, load: LoadGenerator) -> None:
        load.verify_volumes("--depth", 2, "--threads", 4)
        self.cluster.wait_for_health("ok", self.profile.timeout_seconds)
        self.cluster.run_command("verify")


def compute_volume_mib(profile: Profile) -> int:
    data_mib = (profile.lost_mib * DATA_FRAGMENT_COUNT or
                profile.machines * profile.disks_per_machine * profile.fill_mib_per_disk / STORAGE_OVERHEAD)
    return max(1, round(data_mib / profile.volumes / CHUNK_MIB)) * CHUNK_MIB


def create_double_size_disks(directory: Path, shape: ClusterShape) -> None:
    """Creates every second disk of each machine before `strew local up`, which keeps the files that exist."""
    for machine_index in range(shape.machine_count):
        (directory / f"node{machine_index}").mkdir(parents=True)
        for disk_index in range(0, shape.disks_per_machine, 2):
            with (directory / f"node{machine_index}" / f"disk{disk_index}").open("wb") as disk_file:
                disk_file.truncate(2 * shape.disk_size_bytes)


def run_main_job(profile: Profile, options: argparse.Namespace, directory: Path) -> list[Rebuild]:
    shape = ClusterShape(profile.machines, profile.disks_per_machine, profile.disk_mib * MIB, profile.gateways,
                         (*(["cluster.encryption=always"] if options.tls else []), *options.set))
    print(f"Processor: {os.cpu_count()} x {read_processor_name()}")
    print(f"Starting {profile.machines} machines x {profile.disks_per_machine} disks at "
          f"1/{profile.bandwidth_divisor or 1} of the bandwidth in {directory}", flush=True)
    if options.mixed_weights:
        create_double_size_disks(directory / "cluster", shape)
    if options.tc:
        create_bridge()
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(run_local_cluster(options.strew, directory / "cluster", shape))
        links = stack.enter_context(move_nodes_behind_links(cluster)) if options.tc else None
        if profile.lost_mib and profile.bandwidth_divisor <= 1:
            # A real disk needs no page faults. Fragments take the lowest free sectors.
            stored_mib = profile.lost_mib * DATA_FRAGMENT_COUNT * STORAGE_OVERHEAD
            preallocate_disks(cluster, int(1.25 * stored_mib / profile.machines / profile.disks_per_machine + 48) * MIB)
        rebuilds = MainJob(cluster, profile, options.fault, links, options).run(random.Random(options.seed))
    return rebuilds


def parse_options(arguments: list[str]) -> tuple[Profile, argparse.Namespace]:
    parser = create_parser(__doc__)
    parser.add_argument("--profile", choices=[*PROFILES, "random"], default="full-rate")
    parser.add_argument("--fault", choices=("fail", "pause", "kill"), default="fail",
                        help="a disk returns errors, a disk goes silent, or a whole machine dies")
    parser.add_argument("--mixed-weights", action="store_true", help="double the size of every second disk")
    parser.add_argument("--tc", action="store_true", help="shape the links with tc; run it under `unshare --net`")
    parser.add_argument("--no-tls", dest="tls", action="store_false",
                        help="only to compare with a version that has no TLS; it gives no headline figure")
    parser.add_argument("--breakdown", action="store_true",
                        help="show where each rebuild's time went; the sampling costs processor time")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 32),
                        help="selects the disks that fail, and the random profile")
    field_names = [field.name for field in dataclasses.fields(Profile)]
    for name in field_names:
        parser.add_argument("--" + name.replace("_", "-"), type=int, metavar="N", help="overrides the profile")
    options = parser.parse_args(arguments)
    overrides = {name: getattr(options, name) for name in field_names if getattr(options, name) is not None}
    for name, value in overrides.items():
        minimum = 0 if name in ("lost_mib", "iops", "bandwidth_divisor", "small_lost_mib", "quiet_seconds",
                                "cloud_load") else 1
        if value < minimum:
            parser.error(f"--{name.replace('_', '-')} must be at least {minimum}, not {value}")
    profile = draw_profile(random.Random(options.seed)) if options.profile == "random" else PROFILES[options.profile]
    return dataclasses.replace(profile, **overrides), options


def main(arguments: list[str]) -> None:
    profile, options = parse_options(arguments)
    with create_data_directory(options) as directory:
        results = make_results(run_main_job(profile, options, directory), profile, options.seed)
    save_results(options, results)
    summary = results["summary"]
    fill = "a fill of only the failing disks' ranges" if profile.lost_mib else "an even fill"
    print(f"All {profile.failures} rebuilds, after {fill}: {summary['total_lost_bytes'] / MIB:.0f} MiB lost, "
          f"{summary['sample_seconds']:.1f} s of latency samples, no client error, no wrong read, no damaged chunk\n"
          f"{format_summary(summary)}")


if __name__ == "__main__":
    main(sys.argv[1:])
