"""Raises the queue depth far past saturation, and measures small writes beside large requests."""

import argparse
import time

from bench.benchmark_cluster import create_client_parser, create_load, create_volumes, run_client_cluster, save_results
from bench.client_measurement import parse_report
from bench.load_generator import LoadGenerator
from bench.local_cluster import MIB, JsonObject, LocalCluster
from bench.process_metrics import read_peak_memory_bytes

MACHINE_COUNT = 13
VOLUME_BYTES = 16 * MIB
POLL_INTERVAL_SECONDS = 0.5
SMALL_WRITES = ("--sizes", "4K", "--write-percent", 100, "--depth", 1)
LARGE_REQUESTS = ("--sizes", "2M", "--pattern", "uniform", "--depth", 8)


def parse_options() -> argparse.Namespace:
    parser = create_client_parser(__doc__, gateway_count=16)
    parser.add_argument("--limit", choices=("disks", "links", "processors"), default="disks", help="the bottleneck")
    parser.add_argument("--mib-per-second", type=int, default=25, help="of each disk or link")
    parser.add_argument("--volumes-per-gateway", type=int, default=1)
    parser.add_argument("--depths", type=int, nargs="+", default=[1, 4, 16, 100], help="requests per volume")
    parser.add_argument("--size", default="1M", help="of each request")
    parser.add_argument("--write-percent", type=int, default=90)
    parser.set_defaults(disk_mib=1024)
    return parser.parse_args()


def read_max_memory_mib(cluster: LocalCluster, role: str) -> int:
    return max(map(read_peak_memory_bytes, cluster.get_pids(role).values())) // MIB


def measure_depth(cluster: LocalCluster, load: LoadGenerator, options: argparse.Namespace, depth: int) -> JsonObject:
    """The throughput covers the time until the last request has ended."""
    suspect_ids: set[int] = set()
    with load.start("--sizes", options.size, "--pattern", "uniform", "--write-percent", options.write_percent,
                    "--depth", depth, "--timeout", 300, "--threads", 4, allow_errors=True) as run:
        end_time = time.monotonic() + options.seconds
        while time.monotonic() < end_time:
            time.sleep(POLL_INTERVAL_SECONDS)
            suspect_ids.update(disk["id"] for disk in cluster.api.get("/v1/disks") if disk["state"] != "up")
        report = run.stop()
    result = parse_report(report)
    return {"depth": depth, "mib_per_second": result.size_bytes / result.seconds / MIB, "p99_ms": result.p99_us / 1e3,
            "error_count": sum(report["total"]["errors"].values()), "suspect_count": len(suspect_ids),
            "node_mib": read_max_memory_mib(cluster, "node"), "gateway_mib": read_max_memory_mib(cluster, "gateway")}


def measure_neighbor(cluster: LocalCluster, options: argparse.Namespace) -> JsonObject:
    """Returns the p99 of small writes in ms: alone, and beside 8 writes or reads of 2 MiB on the same gateway."""
    small, large = (create_load(cluster, options, [cluster.create_volume(name, 4 * VOLUME_BYTES, "gateway0")], name)
                    for name in ("small", "large"))
    large.fill_volumes()

    def measure_p99_ms() -> float:
        return parse_report(small.run(*SMALL_WRITES, "--duration", options.seconds / 3)).p99_us / 1e3

    results = {"alone": measure_p99_ms()}
    for name, write_percent in (("beside writes", 100), ("beside reads", 0)):
        with large.start(*LARGE_REQUESTS, "--write-percent", write_percent) as run:
            run.wait_for_increase("write_count" if write_percent else "read_count", 1)
            results[name] = measure_p99_ms()
            run.stop()
    return results


def main() -> None:
    options = parse_options()
    with run_client_cluster(options, MACHINE_COUNT, is_sparse=True) as cluster:
        uris = create_volumes(cluster, options.gateways * options.volumes_per_gateway, VOLUME_BYTES)
        load = create_load(cluster, options, uris)
        load.fill_volumes("--depth", 2)
        bandwidth = options.mib_per_second * MIB
        cluster.set_throttle(bandwidth if options.limit == "disks" else 0, bandwidth if options.limit == "links" else 0)
        neighbor = measure_neighbor(cluster, options)
        rows = [measure_depth(cluster, load, options, depth) for depth in options.depths]
    peak = max(row["mib_per_second"] for row in rows)
    print("Depth    MiB/s  Of peak    p99 ms  Errors  Suspect disks  Node MiB  Gateway MiB")
    for row in rows:
        print(f"{row['depth']:5}{row['mib_per_second']:9.1f}{row['mib_per_second'] / peak:9.0%}{row['p99_ms']:10.0f}"
              f"{row['error_count']:8}{row['suspect_count']:15}{row['node_mib']:10}{row['gateway_mib']:13}")
    print("Small writes: p99", ", ".join(f"{p99_ms:.1f} ms {name}" for name, p99_ms in neighbor.items()))
    save_results(options, {"depths": rows, "small_write_p99_ms": neighbor})


if __name__ == "__main__":
    main()
