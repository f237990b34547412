"""Times clones on one gateway that read the same blocks of their image, and as many that each read different ones."""

import argparse
import json
import subprocess

from bench.benchmark_cluster import create_client_parser, run_client_cluster, save_results
from bench.local_cluster import MIB, JsonObject, LocalCluster
from bench.process_metrics import read_event_counts


def run_checked_fio(mode: str, size_bytes: int, jobs: list[tuple[str, int]], *options: str) -> float:
    """Returns the seconds of the slowest job, which is a URI and an offset. Every 128 KiB hold their offset and a
    checksum, which a read verifies."""
    command = ["fio", "--thread", "--ioengine=nbd", f"--rw={mode}", "--bs=128K", f"--size={size_bytes}",
               "--verify=crc32c", f"--do_verify={int(mode == 'read')}", "--verify_fatal=1", "--verify_state_save=0",
               "--group_reporting", "--output-format=json", *options]
    for uri, offset in jobs:
        command += ["--name=job", f"--uri={uri}", f"--offset={offset}"]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    return float(json.loads(output[output.index("{"):])["jobs"][0][mode]["runtime"]) / 1e3


def time_reads(cluster: LocalCluster, name: str, jobs: list[tuple[str, int]], size_bytes: int) -> JsonObject:
    initial_counts = read_event_counts(cluster, ["gateway0"])
    seconds = run_checked_fio("read", size_bytes, jobs)
    loaded_mib = (read_event_counts(cluster, ["gateway0"]) - initial_counts)["cache.blocks_loaded"] / 256
    print(f"{name}: {seconds:.2f} s, {loaded_mib:.0f} MiB from the disks", flush=True)
    return {"name": name, "seconds": seconds, "loaded_mib": loaded_mib}


def parse_options() -> argparse.Namespace:
    parser = create_client_parser(__doc__, gateway_count=1)
    parser.set_defaults(disk_mib=256)
    parser.add_argument("--clones", type=int, default=48)
    parser.add_argument("--read-mib", type=int, default=16, help="by each clone")
    parser.add_argument("--disk-mib-per-second", type=int, default=10)
    parser.add_argument("--runs", type=int, default=3, help="each reads blocks that no earlier one has read")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    read_bytes = options.read_mib * MIB
    # Half of each stride is left out, so that no read-ahead loads the blocks of another reader.
    stride_bytes = 2 * read_bytes
    run_bytes = (options.clones + 1) * stride_bytes
    rows = []
    with run_client_cluster(options, disks_per_machine=2, is_sparse=True) as cluster:
        image_uri = cluster.create_volume("image", options.runs * run_bytes)
        run_checked_fio("write", options.runs * run_bytes, [(image_uri, 0)], "--iodepth=32", "--zonemode=strided",
                        f"--zonesize={read_bytes}", f"--zoneskip={read_bytes}",
                        f"--io_size={options.runs * run_bytes // 2}")
        cluster.run_command("snapshot", "create", "image", "golden")
        for index in range(options.clones):
            cluster.run_command("volume", "clone", "image", "golden", f"clone{index}")
        uris = [cluster.get_uri(f"clone{index}", "gateway0") for index in range(options.clones)]
        cluster.set_throttle(options.disk_mib_per_second * MIB, 0)
        for start in range(0, options.runs * run_bytes, run_bytes):
            different_jobs = [(uri, start + (1 + index) * stride_bytes) for index, uri in enumerate(uris)]
            rows += [time_reads(cluster, "different blocks", different_jobs, read_bytes),
                     time_reads(cluster, "the same blocks", [(uri, start) for uri in uris], read_bytes)]
            print(f"Ratio: {rows[-1]['seconds'] / rows[-2]['seconds']:.2f}", flush=True)
    save_results(options, rows)


if __name__ == "__main__":
    main()
