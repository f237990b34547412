"""Measures the cost of TLS: the same loads on fresh clusters without it, with internal TLS, and with NBD TLS too."""

import argparse
import copy
import os
import statistics
from collections.abc import Iterator
from functools import partial

from bench.benchmark_cluster import (CLIENT_MACHINE_COUNT, create_client_parser, create_load, create_volumes,
                                     run_client_cluster, save_results)
from bench.client_measurement import measure_load
from bench.local_cluster import MIB, JsonObject
from bench.peer_table import AGED_WORKLOADS, FRESH_WORKLOADS, VOLUME_COUNT, run_strew_load

# The NBD transport and cluster.encryption of each mode.
MODES = {"plain": ("tcp", "remote"), "internal": ("tcp", "always"), "internal+nbd": ("tls", "always")}
WORKLOAD_NAMES = ("read_sequential", "write_sequential", "read_qd1", "read_peak", "write_qd1", "write_peak")
# Low enough that GC has little to do, because its pace would hide the difference.
LIVE_FRACTION_OF_RAW_SPACE = 0.1
LOAD_THREAD_COUNT = 4


def measure_mode(mode: str, common_options: argparse.Namespace) -> Iterator[JsonObject]:
    options = copy.copy(common_options)
    options.nbd_transport, encryption = MODES[mode]
    options.set = [*options.set, f"cluster.encryption={encryption}"]
    volume_mib = int(CLIENT_MACHINE_COUNT * options.disk_mib * LIVE_FRACTION_OF_RAW_SPACE / VOLUME_COUNT)
    with run_client_cluster(options) as cluster:
        uris = create_volumes(cluster, VOLUME_COUNT, volume_mib * MIB)
        load = create_load(cluster, options, uris)
        load.fill_volumes("--threads", LOAD_THREAD_COUNT)
        for name in WORKLOAD_NAMES:
            workload = (FRESH_WORKLOADS | AGED_WORKLOADS)[name]
            run_load = partial(run_strew_load, load, LOAD_THREAD_COUNT, workload, options.seconds)
            yield measure_load(cluster, name, run_load) | {"mode": mode}
        load.verify_volumes("--threads", LOAD_THREAD_COUNT)


def print_summary(rows: list[JsonObject]) -> None:
    print("\nIOPS of each run; median CPU us per request in gateways and nodes; median of the mean latency in ms")
    for name in WORKLOAD_NAMES:
        for mode in dict.fromkeys(row["mode"] for row in rows):
            runs = [row for row in rows if (row["name"], row["mode"]) == (name, mode)]
            cpu_us = statistics.median(row["cpu_us_per_request"]["gateway"] + row["cpu_us_per_request"]["node"]
                                       for row in runs)
            latency_ms = statistics.median(row["mean_ms"] for row in runs)
            print(f"{name:17}{mode:13}{' '.join(str(row['iops']) for row in runs):22}{cpu_us:8.1f}{latency_ms:8.3f}")


def main() -> None:
    parser = create_client_parser(__doc__, gateway_count=4)
    parser.add_argument("--cores", type=int, default=14, help="for the daemons and the client together")
    parser.add_argument("--runs", type=int, default=3, help="of each mode, in alternation")
    parser.add_argument("--modes", nargs="+", choices=MODES, default=list(MODES))
    parser.set_defaults(seconds=5, disk_mib=1024)
    options = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:options.cores])
    rows: list[JsonObject] = []
    for run_index in range(options.runs):
        for mode in options.modes:
            print(f"Run {run_index + 1}: {mode}", flush=True)
            rows.extend(measure_mode(mode, options))
    print_summary(rows)
    save_results(options, rows)


if __name__ == "__main__":
    main()
