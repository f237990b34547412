"""Times snapshots and clones of a full volume under load, and serves a boot storm from the clones."""

import argparse
import shutil
import statistics
import time

from bench.benchmark_cluster import create_client_parser, create_load, create_volumes, run_client_cluster, save_results
from bench.client_measurement import measure_load, parse_report
from bench.load_generator import LoadGenerator
from bench.local_cluster import MIB, JsonObject, LocalCluster

WRITE_LOAD = ("--sizes", "4K", "--write-percent", 70, "--pattern", "uniform", "--depth", 32)
READ_LOAD = ("--sizes", "4K", "--write-percent", 0, "--pattern", "uniform", "--depth", 32)
# Every clone goes through the same addresses at the same time.
BOOT_LOAD = ("--sizes", "4K,16K,128K", "--size-weights", "50,30,20", "--write-percent", 5, "--pattern", "sequential",
             "--depth", 2, "--threads", 4)
# Nodes report their usage twice a second, and an unused volume is attached after 10 s.
SETTLING_SECONDS = 12


def parse_options() -> argparse.Namespace:
    parser = create_client_parser(__doc__, gateway_count=4)
    parser.add_argument("--volume-mib", type=int, default=2048)
    parser.add_argument("--snapshots", type=int, default=20, help="taken under load")
    parser.add_argument("--snapshot-interval", type=float, default=1, help="in seconds")
    parser.add_argument("--clones", type=int, default=200)
    parser.add_argument("--boot-mib", type=int, default=64, help="what each clone transfers")
    return parser.parse_args()


def time_command(cluster: LocalCluster, *arguments: object) -> float:
    start_time = time.monotonic()
    cluster.run_command(*arguments)
    return time.monotonic() - start_time


def summarize_times(name: str, seconds: list[float]) -> JsonObject:
    print(f"{name:22}{len(seconds):8} commands  median {statistics.median(seconds):.3f} max {max(seconds):.3f} s",
          flush=True)
    return {"name": name, "seconds": seconds}


def measure_used_bytes(cluster: LocalCluster) -> int:
    time.sleep(SETTLING_SECONDS)
    return sum(int(disk["used_bytes"]) for disk in cluster.get_disks().values())


def measure_snapshots(cluster: LocalCluster, load: LoadGenerator, options: argparse.Namespace) -> list[JsonObject]:
    def measure_reads(name: str) -> JsonObject:
        return measure_load(cluster, name, lambda: parse_report(load.run(*READ_LOAD, "--duration", options.seconds)))

    rows = [measure_load(cluster, "no snapshot",
                         lambda: parse_report(load.run(*WRITE_LOAD, "--duration", options.seconds))),
            measure_reads("reads, no snapshot")]
    snapshot_seconds, clone_seconds = [], []

    def take_snapshots() -> JsonObject:
        with load.start(*WRITE_LOAD) as run:
            for index in range(options.snapshots):
                time.sleep(options.snapshot_interval)
                snapshot_seconds.append(time_command(cluster, "snapshot", "create", "volume0", f"snapshot{index}"))
                clone_seconds.append(time_command(cluster, "volume", "clone", "volume0", f"snapshot{index}", "copy"))
                cluster.run_command("volume", "delete", "copy", "--permanent")
            return run.stop()

    rows.append(measure_load(cluster, "taking snapshots", lambda: parse_report(take_snapshots())))
    return [*rows, summarize_times("snapshot under load", snapshot_seconds),
            summarize_times("clone under load", clone_seconds), measure_reads(f"reads, {options.snapshots} snapshots")]


def measure_boot_storm(cluster: LocalCluster, options: argparse.Namespace) -> list[JsonObject]:
    create_load(cluster, options, [cluster.create_volume("image", options.volume_mib * MIB)], "image").fill_volumes()
    cluster.run_command("snapshot", "create", "image", "golden")
    initial_bytes = measure_used_bytes(cluster)
    names = [f"clone{index}" for index in range(options.clones)]
    rows = [summarize_times("clone", [time_command(cluster, "volume", "clone", "image", "golden", name)
                                      for name in names])]
    clone_bytes = measure_used_bytes(cluster) - initial_bytes
    print(f"{options.clones} clones of {options.volume_mib} MiB take {clone_bytes / MIB:.1f} MiB of raw space")
    uris = [cluster.get_uri(name, f"gateway{index % options.gateways}") for index, name in enumerate(names)]
    load = create_load(cluster, options, uris, "clones")
    shutil.copy(cluster.directory.parent / "image" / "state", cluster.directory.parent / "clones")
    boot_options = (*BOOT_LOAD, "--clones", "--passes", options.boot_mib / options.volume_mib)
    rows.append(measure_load(cluster, "boot storm", lambda: parse_report(load.run(*boot_options))))
    owners = [volume["gateway"] for volume in cluster.query_list("volume", "list") if volume["name"] in names]
    print(f"the storm took {rows[-1]['seconds']} s; clones per gateway:", *map(owners.count, sorted(set(owners))))
    return [*rows, {"name": "space of clones", "used_bytes": clone_bytes}]


def main() -> None:
    options = parse_options()
    with run_client_cluster(options) as cluster:
        rows = measure_boot_storm(cluster, options)
    with run_client_cluster(options) as cluster:
        load = create_load(cluster, options, create_volumes(cluster, 1, options.volume_mib * MIB))
        load.fill_volumes()
        rows += measure_snapshots(cluster, load, options)
        load.verify_volumes()
    save_results(options, rows)


if __name__ == "__main__":
    main()
