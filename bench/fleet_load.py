"""Serves a whole fleet's load from one machine: skewed 4 KiB requests to many volumes, also through a disk failure."""

import argparse
import json
import sys

from bench.client_measurement import (add_cluster_options, create_volumes, measure_load, parse_report,
                                      run_benchmark_cluster, run_through_rebuild)
from bench.load_generator import LoadGenerator
from bench.local_cluster import MIB

LOAD_OPTIONS = ("--sizes", "4K", "--write-percent", 75, "--pattern", "zipf", "--uniform-read-percent", 50)


def parse_options(arguments: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m bench.fleet_load", description=__doc__)
    add_cluster_options(parser, gateway_count=14)
    parser.add_argument("--iops", type=int, default=300_000)
    parser.add_argument("--volumes", type=int, default=1000)
    parser.add_argument("--volume-mib", type=int, default=12)
    parser.add_argument("--volume-skew", type=float, default=0.8, help="the Zipf exponent of the volumes' rates")
    parser.add_argument("--load-threads", type=int, default=8)
    parser.add_argument("--runs", type=int, default=3, help="before the disk fails")
    return parser.parse_args(arguments)


def main(arguments: list[str]) -> None:
    options = parse_options(arguments)
    load_options = (*LOAD_OPTIONS, "--rate", options.iops, "--volume-skew", options.volume_skew,
                    "--threads", options.load_threads)
    with run_benchmark_cluster(options) as cluster:
        load = LoadGenerator(create_volumes(cluster, options.volumes, options.volume_mib * MIB, options.volume_skew),
                             cluster.directory.parent / "load", options.strew_load)
        load.fill_volumes("--depth", 1, "--threads", options.load_threads)
        rows = [measure_load(cluster, "healthy",
                             lambda: parse_report(load.run(*load_options, "--duration", options.seconds)))
                for _ in range(options.runs)]
        rows.append(measure_load(cluster, "rebuild", lambda: run_through_rebuild(cluster, load, *load_options)))
        load.verify_volumes("--depth", 1, "--threads", options.load_threads)
    if options.output:
        options.output.write_text(json.dumps(rows))


if __name__ == "__main__":
    main(sys.argv[1:])
