"""Serves a whole fleet's load from one machine: skewed 4 KiB requests to many volumes, also through a disk failure."""

import argparse

from bench.benchmark_cluster import create_client_parser, create_load, create_volumes, run_client_cluster, save_results
from bench.client_measurement import measure_load, parse_report, run_through_rebuild
from bench.local_cluster import MIB

LOAD_OPTIONS = ("--sizes", "4K", "--write-percent", 75, "--pattern", "zipf", "--uniform-read-percent", 50)


def parse_options() -> argparse.Namespace:
    parser = create_client_parser(__doc__, gateway_count=14)
    parser.add_argument("--iops", type=int, default=300_000)
    parser.add_argument("--volumes", type=int, default=1000)
    parser.add_argument("--volume-mib", type=int, default=12)
    parser.add_argument("--volume-skew", type=float, default=0.8, help="the Zipf exponent of the volumes' rates")
    parser.add_argument("--load-threads", type=int, default=8)
    parser.add_argument("--runs", type=int, default=3, help="before the disk fails")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    load_options = (*LOAD_OPTIONS, "--rate", options.iops, "--volume-skew", options.volume_skew,
                    "--threads", options.load_threads)
    with run_client_cluster(options) as cluster:
        uris = create_volumes(cluster, options.volumes, options.volume_mib * MIB, options.volume_skew)
        load = create_load(cluster, options, uris)
        load.fill_volumes("--depth", 1, "--threads", options.load_threads)
        rows = [measure_load(cluster, "healthy",
                             lambda: parse_report(load.run(*load_options, "--duration", options.seconds)))
                for _ in range(options.runs)]
        rows.append(measure_load(cluster, "rebuild", lambda: run_through_rebuild(cluster, load, *load_options)))
        load.verify_volumes("--depth", 1, "--threads", options.load_threads)
    save_results(options, rows)


if __name__ == "__main__":
    main()
