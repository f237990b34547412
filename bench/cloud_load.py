"""Serves the cloud load from machines with 12 disks each, encrypted, at the reference bandwidth: before any garbage
exists, in GC's steady state, and through the death of a machine. Like a real cluster, it has 8 gateways per machine, so
few requests share a batch. It reports the cost of a request."""

import argparse
import time
from collections import Counter

from bench.benchmark_cluster import create_client_parser, create_load, create_volumes, run_client_cluster, save_results
from bench.client_measurement import measure_load, parse_report
from bench.load_generator import LoadGenerator
from bench.local_cluster import MIB, JsonObject, LocalCluster
from bench.process_metrics import read_thread_usage, sum_cpu_seconds
from bench.reference_cluster import REFERENCE_DISK_BYTES_PER_SECOND, REFERENCE_LINK_BYTES_PER_SECOND
from bench.steady_state import compute_amplification, get_volume_bytes, read_counters, read_increase, run_cloud_load

DISKS_PER_MACHINE = 12
# A journal is held at 128 MiB and coded 8+4. On real disks that space is negligible, and here it must not displace the
# garbage, by which GC's cost is set.
JOURNAL_DISK_BYTES = 192 * MIB


def parse_options() -> argparse.Namespace:
    parser = create_client_parser(__doc__, gateway_count=112)
    parser.set_defaults(disk_mib=8192, seconds=10)  # Smaller disks would shorten the journals.
    parser.add_argument("--machines", type=int, default=14)
    parser.add_argument("--open-percent", type=int, default=5,
                        help="the share of each sparse disk that GC treats as its capacity, which saves memory")
    parser.add_argument("--iops-per-machine", type=int, nargs="+", default=[1500], help="several are run in turn")
    parser.add_argument("--burst-factors", type=int, nargs="+", default=[100], help="0 is for no bursts")
    parser.add_argument("--volumes", type=int, default=2800)
    parser.add_argument("--volume-skew", type=float, default=0.5, help="the Zipf exponent of the volumes' rates")
    parser.add_argument("--live-percent", type=float, default=70, help="of the usable capacity beside the journals")
    parser.add_argument("--aging-passes", type=float, default=2, help="multiples of the live data, written first")
    parser.add_argument("--load-threads", type=int, default=3)
    parser.add_argument("--runs", type=int, default=3, help="before the machine dies")
    options = parser.parse_args()
    if get_chunk_percent(options) <= 0:
        parser.error(f"the journals of {options.gateways} gateways need more than --open-percent of the disks")
    return options


def get_chunk_percent(options: argparse.Namespace) -> float:
    """Returns the share of each disk that is open to GC and not taken by journals."""
    raw_bytes = options.machines * DISKS_PER_MACHINE * options.disk_mib * MIB
    return float(options.open_percent - 100 * options.gateways * JOURNAL_DISK_BYTES / raw_bytes)


def read_role_usage(pids: dict[str, int]) -> Counter[str]:
    usage: Counter[str] = Counter()
    for name, pid in pids.items():
        if (role := name.rstrip("0123456789")) in ("gateway", "node"):
            for thread_id, thread in read_thread_usage(pid).items():
                usage[f"{role}_{'main' if thread_id == pid else 'other'}_us"] += thread.cpu_ns // 1000
                usage[f"{role}_context_switches"] += thread.scheduled_count
    return usage


def compute_request_cost(report: JsonObject, counters: Counter[str]) -> dict[str, float]:
    """report["usage"] covers the marked interval of the load, and `counters` all of it."""
    marked_count, total_count = (max(1, report[section]["reads"]["count"] + report[section]["writes"]["count"])
                                 for section in ("marked", "total"))
    totals = {"gateway_packets": counters["data_segs_out"], "gateway_sent_bytes": counters["bytes_sent"],
              "synced_writes": counters["disk.synced"], "disk_written_bytes": counters["disk.written_bytes"]}
    return ({name: round(value / marked_count, 1) for name, value in sorted(report["usage"].items())} |
            {name: round(value / total_count, 1) for name, value in totals.items()})


def measure_run(cluster: LocalCluster, load: LoadGenerator, options: argparse.Namespace, name: str,
                iops_per_machine: int, burst_factor: int, victim: str | None = None) -> JsonObject:
    """Kills the victim, if any, at the start of the measurement."""
    report: JsonObject = {}

    def run_load() -> JsonObject:
        with load.start("--preset", "cloud", "--rate", iops_per_machine * options.machines, "--threads",
                        options.load_threads, "--volume-skew", options.volume_skew,
                        "--burst-factor", burst_factor) as run:
            run.wait_for_increase("write_count", 1)  # After all have connected, it takes 2 s.
            pids = {name: pid for name, pid in cluster.get_pids().items() if name != victim} | {"client": run.pid}
            usage = read_role_usage(pids)
            cpu_seconds = sum_cpu_seconds(pids.values())
            with run.mark_interval():
                start_time = time.monotonic()
                if victim:
                    cluster.kill_processes([victim])
                time.sleep(start_time + options.seconds - time.monotonic())
            report["cores"] = round((sum_cpu_seconds(pids.values()) - cpu_seconds) / options.seconds, 1)
            report["usage"] = read_role_usage(pids) - usage
            report.update(run.stop())
        return report

    counters = read_counters(cluster)
    row = measure_load(cluster, name, lambda: parse_report(run_load(), "marked", options.seconds), victim)
    counters = read_increase(cluster, counters)
    figures = {
        "burst_factor": burst_factor, "cores": report["cores"],
        **{f"{kind}_p99_ms": report["marked"][kind]["p99_us"] / 1e3 for kind in ("reads", "writes")},
        "write_amplification": compute_amplification(counters,
                                                     report["total"]["writes"]["bytes"])["write_amplification"],
        "paced_writes": counters["volume.write_paced"], "blocked_writes": counters["volume.write_delayed"]}
    print("   ", *(f"{name}={value}" for name, value in figures.items()), flush=True)
    request_cost = compute_request_cost(report, counters)
    print("    per request:", *(f"{name}={value}" for name, value in request_cost.items()), flush=True)
    return row | figures | {"request_cost": request_cost, "counters": counters, "report": report}


def main() -> None:
    options = parse_options()
    options.set[:0] = ["cluster.encryption=always", f"gateway.spare_capacity_percent={100 - options.open_percent}"]
    with run_client_cluster(options, options.machines, DISKS_PER_MACHINE, is_sparse=True) as cluster:
        volume_bytes = get_volume_bytes(cluster, options.live_percent * get_chunk_percent(options) / 100,
                                        options.volumes)
        load = create_load(cluster, options, create_volumes(cluster, options.volumes, volume_bytes))
        threads = ("--threads", options.load_threads)
        load.fill_volumes("--sizes", "4M", "--depth", 1, *threads)
        cluster.set_throttle(REFERENCE_DISK_BYTES_PER_SECOND, REFERENCE_LINK_BYTES_PER_SECOND)
        last_setting = (options.iops_per_machine[-1], options.burst_factors[-1])
        rows = [measure_run(cluster, load, options, "fresh", *last_setting)]
        if options.aging_passes > 0:
            measure_load(cluster, "aging", lambda: parse_report(run_cloud_load(
                load, max(options.iops_per_machine) * options.machines,
                options.aging_passes * volume_bytes * options.volumes, "--volume-skew", options.volume_skew, *threads)))
        rows += [measure_run(cluster, load, options, "healthy", rate, burst_factor)
                 for rate in options.iops_per_machine for burst_factor in options.burst_factors
                 for _ in range(options.runs)]
        victim = cluster.list_lane_disks()[0]["machine"]
        rows.append(measure_run(cluster, load, options, "machine_death", *last_setting, victim))
        load.verify_volumes("--depth", 1, *threads)
    save_results(options, rows)


if __name__ == "__main__":
    main()
