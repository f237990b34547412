"""Ages volumes until GC is in its steady state, and measures its cost: write amplification, the evenness of the
throughput, sequential reads, and optionally the bytes that a rebuild reads."""

import argparse
import time

from bench.benchmark_cluster import create_client_parser, create_load, create_volumes, run_client_cluster, save_results
from bench.client_measurement import LoadResult, measure_load, parse_report
from bench.load_generator import LoadGenerator
from bench.local_cluster import JsonObject, LocalCluster
from bench.rebuild_measurement import compute_shares, read_settled_disks, time_rebuild
from bench.steady_state import compute_amplification, get_volume_bytes, read_counters, read_increase, run_cloud_load

REBUILD_TIMEOUT_SECONDS = 300
MERGE_SECONDS = 130  # A short chunk is merged within twice gateway.merge_age.


def parse_options() -> argparse.Namespace:
    parser = create_client_parser(__doc__, gateway_count=1)
    parser.set_defaults(seconds=3)
    parser.add_argument("--load", choices=("cloud", "uniform"), default="cloud")
    parser.add_argument("--live-percent", type=float, default=80, help="of the usable capacity")
    parser.add_argument("--volumes", type=int, default=8)
    parser.add_argument("--iops", type=int, default=12_000, help="of the cloud load")
    parser.add_argument("--aging-passes", type=float, default=2, help="multiples of the live data, written first")
    parser.add_argument("--passes", type=float, default=0.3, help="the same for each measurement")
    parser.add_argument("--runs", type=int, default=3, help="of the writes")
    parser.add_argument("--read-runs", type=int, default=3, help="of the sequential reads, before and after")
    parser.add_argument("--rebuild-iops", type=int, default=0,
                        help="at the end, fail a disk under the cloud load at this rate, and another after it")
    return parser.parse_args()


def write_passes(load: LoadGenerator, options: argparse.Namespace, live_bytes: int, pass_count: float) -> JsonObject:
    if options.load == "cloud":
        return run_cloud_load(load, options.iops, pass_count * live_bytes, "--threads", 2)
    return load.run("--sizes", "4K", "--write-percent", 100, "--pattern", "uniform", "--depth", 32, "--threads", 2,
                    "--passes", pass_count)


def measure_writes(cluster: LocalCluster, load: LoadGenerator, options: argparse.Namespace,
                   live_bytes: int) -> JsonObject:
    report: JsonObject = {}

    def run_load() -> JsonObject:
        report.update(write_passes(load, options, live_bytes, options.passes))
        return report

    initial_counters = read_counters(cluster)
    row = measure_load(cluster, options.load, lambda: parse_report(run_load()))
    counters = read_increase(cluster, initial_counters)
    # In the last seconds some volumes have finished their passes.
    windows = report["seconds"][:max(1, len(report["seconds"]) * 4 // 5)]
    rates = sorted(window["reads"]["count"] + window["writes"]["count"] for window in windows)
    status = cluster.api.get("/v1/status")
    figures = compute_amplification(counters, report["total"]["writes"]["bytes"]) | {
        "slowest_second": rates[0], "fastest_second": rates[-1], "paced_writes": counters["volume.write_paced"],
        "blocked_writes": counters["volume.write_delayed"],
        "used_percent": round(100 * status["used_bytes"] / status["capacity_bytes"], 1)}
    print("   ", *(f"{name}={value}" for name, value in figures.items()), flush=True)
    return row | figures | {"counters": counters}


def measure_reads(cluster: LocalCluster, load: LoadGenerator, state: str,
                  options: argparse.Namespace) -> list[JsonObject]:
    """Reads every volume once, and then the two that the cloud load writes most."""
    def read_all_volumes() -> LoadResult:
        return parse_report(load.verify_volumes("--depth", max(1, 64 // options.volumes), "--threads", 2))

    return [row for _ in range(options.read_runs) for row in (
        measure_load(cluster, f"read_{state}", read_all_volumes),
        measure_load(cluster, f"read_{state}_busiest", lambda: parse_report(load.run(
            "--preset", "verify", "--passes", 0, "--depth", 32, "--threads", 2, "--active-volumes", 2,
            "--duration", options.seconds))))]


def measure_rebuild_reads(cluster: LocalCluster, name: str) -> JsonObject:
    disks, initial_counters = cluster.get_disks(), read_counters(cluster)
    disk_id = min(disk_id for disk_id, disk in disks.items() if disk["state"] == "up")
    time_rebuild(cluster, disk_id, "fail", REBUILD_TIMEOUT_SECONDS)
    shares = compute_shares(disks, read_settled_disks(cluster))
    ratio = sum(share.read_bytes for share in shares) / sum(share.written_bytes for share in shares)
    print(f"{name}: {ratio:.2f} bytes read per byte rebuilt", flush=True)
    return {"name": name, "read_bytes_per_byte": ratio, "counters": read_increase(cluster, initial_counters)}


def measure_rebuilds(cluster: LocalCluster, load: LoadGenerator, rate: int) -> list[JsonObject]:
    with load.start("--preset", "cloud", "--rate", rate) as run:
        time.sleep(MERGE_SECONDS)
        loaded_row = measure_rebuild_reads(cluster, "rebuild_under_load")
        run.stop()
    time.sleep(MERGE_SECONDS)
    return [loaded_row, measure_rebuild_reads(cluster, "rebuild_after_load")]


def main() -> None:
    options = parse_options()
    with run_client_cluster(options) as cluster:
        volume_bytes = get_volume_bytes(cluster, options.live_percent, options.volumes)
        live_bytes = volume_bytes * options.volumes
        load = create_load(cluster, options, create_volumes(cluster, options.volumes, volume_bytes))
        load.fill_volumes("--sizes", "4M", "--depth", 1, "--threads", 2)
        rows = measure_reads(cluster, load, "fresh", options)
        rows.append(measure_load(cluster, "aging",
                                 lambda: parse_report(write_passes(load, options, live_bytes, options.aging_passes))))
        rows += [measure_writes(cluster, load, options, live_bytes) for _ in range(options.runs)]
        rows += measure_reads(cluster, load, "aged", options)
        if options.rebuild_iops > 0:
            rows += measure_rebuilds(cluster, load, options.rebuild_iops)
        load.verify_volumes("--depth", 1, "--threads", 2)
    save_results(options, rows)


if __name__ == "__main__":
    main()
