"""Saturates one volume, and measures the latency of lightly loaded volumes on the same gateway."""

from bench.benchmark_cluster import create_client_parser, create_load, create_volumes, run_client_cluster, save_results
from bench.client_measurement import measure_load, parse_report
from bench.fleet_load import LOAD_OPTIONS
from bench.local_cluster import MIB

NEIGHBOR_COUNT = 16
NEIGHBOR_IOPS = 1500
LARGE_OPTIONS = ("--sizes", "1M", "--pattern", "sequential")
BUSY_OPTIONS = {"small": LOAD_OPTIONS, "large-reads": (*LARGE_OPTIONS, "--write-percent", 0),
                "large-writes": (*LARGE_OPTIONS, "--write-percent", 100)}


def main() -> None:
    parser = create_client_parser(__doc__, gateway_count=1)
    parser.add_argument("--depth", type=int, default=256, help="of the busy volume")
    parser.add_argument("--load", choices=BUSY_OPTIONS, default="small", help="of the busy volume")
    parser.add_argument("--aging-passes", type=float, default=0, help="of random 4 KiB writes to the busy volume")
    options = parser.parse_args()
    with run_client_cluster(options) as cluster:
        busy_uri = cluster.create_volume("busy", 4 * options.disk_mib * MIB, "gateway0")
        busy = create_load(cluster, options, [busy_uri], "busy")
        neighbors = create_load(cluster, options, create_volumes(cluster, NEIGHBOR_COUNT, 32 * MIB), "neighbors")
        busy.fill_volumes()
        if options.aging_passes > 0:
            busy.run("--sizes", "4K", "--write-percent", 100, "--pattern", "uniform", "--depth", 128,
                     "--passes", options.aging_passes)
        neighbors.fill_volumes()
        with neighbors.start(*LOAD_OPTIONS, "--rate", NEIGHBOR_IOPS) as run:
            run.wait_for_increase("write_count", 1)
            with run.mark_interval():
                busy_row = measure_load(cluster, "busy", lambda: parse_report(
                    busy.run(*BUSY_OPTIONS[options.load], "--depth", options.depth, "--duration", options.seconds)))
            result = parse_report(run.stop(), "marked", options.seconds)
    print(f"Neighbors: p99 {result.p99_us / 1e3:.2f} ms, maximum {result.max_us / 1e3:.1f} ms")
    save_results(options, {"busy": busy_row, "neighbor_p99_ms": result.p99_us / 1e3})


if __name__ == "__main__":
    main()
