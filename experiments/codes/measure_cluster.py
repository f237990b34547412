"""The cluster measurements of journal/design/codes.md.

From the repository root: python3 -m experiments.codes.measure_cluster

`clients` compares the codes on write throughput, CPU and degraded reads. `aged` measures what a rebuild reads after a
cloud load on 200 volumes.
"""

import argparse
import contextlib
import os
import random
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from bench.load_generator import LoadGenerator
from bench.local_cluster import BINARY_DIRECTORY, MIB, ClusterShape, LocalCluster, run_local_cluster

COUNTER_DELAY_SECONDS = 3


@contextlib.contextmanager
def run_cluster(options: argparse.Namespace, shape: ClusterShape, volume_count: int,
                volume_mib: int) -> Iterator[tuple[LocalCluster, LoadGenerator]]:
    with tempfile.TemporaryDirectory(dir=options.data_directory) as directory:
        with run_local_cluster(options.strew, Path(directory) / "cluster", shape) as cluster:
            uris = [cluster.create_volume(f"volume{index}", volume_mib * MIB) for index in range(volume_count)]
            yield cluster, LoadGenerator(uris, Path(directory) / "load", options.strew.with_name("strew_load"))


def get_cpu_seconds(cluster: LocalCluster, role: str) -> float:
    fields = [Path(f"/proc/{pid}/stat").read_text().split() for pid in cluster.get_pids(role).values()]
    return sum(int(entry[13]) + int(entry[14]) for entry in fields) / os.sysconf("SC_CLK_TCK")


def measure_clients(options: argparse.Namespace, code: str) -> None:
    shape = ClusterShape(12, 1, 512 * MIB, settings=(f"gateway.code={code}",))
    with run_cluster(options, shape, 4, 256) as (cluster, load):
        load.fill_volumes("--sizes", "4M", "--depth", 2, "--passes", 2)
        for size in ("1M", "4M"):
            start_cpu_seconds = get_cpu_seconds(cluster, "gateway")
            start_time = time.monotonic()
            load.fill_volumes("--sizes", size, "--depth", 4, "--threads", 2, "--passes", 3)
            gigabytes = 3 * 4 * 256 * MIB / 1e9
            print(f"{code}: {size} writes {gigabytes / (time.monotonic() - start_time):.2f} GB/s, "
                  f"{gigabytes / (get_cpu_seconds(cluster, 'gateway') - start_cpu_seconds):.2f} GB per gateway CPU s")
        cluster.set_throttle(25_000_000, 125_000_000)
        for dead_count in range(3):
            if dead_count > 0:
                cluster.kill_processes([f"node{5 * dead_count}"])
                time.sleep(COUNTER_DELAY_SECONDS)
            reads = load.run("--rate", 2000, "--sizes", "4K", "--write-percent", 0, "--pattern", "uniform",
                             "--duration", 5)["total"]["reads"]
            print(f"{code}: 4K reads, {dead_count} dead machines: p50 {reads['p50_us']} us, p99 {reads['p99_us']} us")


def measure_read_amplification(cluster: LocalCluster) -> str:
    def count_bytes(counter: str) -> int:
        return sum(disk[counter] for disk in cluster.get_disks().values())

    read_bytes, written_bytes = count_bytes("repair_read_bytes"), count_bytes("repair_written_bytes")
    disk_id = random.choice([disk["id"] for disk in cluster.get_disks().values() if disk["state"] == "up"])
    cluster.inject_fault(disk_id, "fail")
    while cluster.get_disks()[disk_id]["state"] != "failed":
        time.sleep(0.1)
    cluster.wait_for_health("ok")
    time.sleep(COUNTER_DELAY_SECONDS)
    written_bytes = count_bytes("repair_written_bytes") - written_bytes
    return f"{(count_bytes('repair_read_bytes') - read_bytes) / written_bytes:.3f} of {written_bytes / MIB:.0f} MiB"


def measure_aged_volumes(options: argparse.Namespace) -> None:
    shape = ClusterShape(16, 1, 512 * MIB, 2, tuple(options.set))
    with run_cluster(options, shape, 200, options.volume_mib) as (cluster, load):
        if options.fill_size:
            load.fill_volumes("--sizes", options.fill_size, "--depth", 1, "--threads", 2)
        with load.start("--preset", "cloud", "--rate", options.rate, "--threads", 2) as run:
            time.sleep(options.seconds)
            print("bytes read per byte rebuilt, under load:", measure_read_amplification(cluster))
            run.stop()
        time.sleep(options.idle_seconds)
        for _ in range(3):
            print("bytes read per byte rebuilt, after the load:", measure_read_amplification(cluster))
        print("live MiB:", sum(volume["live_bytes"] for volume in cluster.query_list("volume", "list")) // MIB)
        load.verify_volumes("--depth", 1, "--threads", 2)
        print(cluster.run_command("verify"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=("clients", "aged"))
    parser.add_argument("--strew", type=Path, default=BINARY_DIRECTORY / "strew")
    parser.add_argument("--data-directory", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--set", action="append", default=[], metavar="SECTION.KEY=VALUE")
    parser.add_argument("--volume-mib", type=int, default=16)
    parser.add_argument("--fill-size", default="1M", help="the request size of the fill; empty for thin volumes")
    parser.add_argument("--rate", type=int, default=2000)
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--idle-seconds", type=int, default=60)
    options = parser.parse_args()
    if options.measurement == "aged":
        measure_aged_volumes(options)
    else:
        for code in 3 * ["reed-solomon", "clay"]:
            measure_clients(options, code)


if __name__ == "__main__":
    main()
