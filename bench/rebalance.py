"""Adds a disk, adds a machine, and drains a disk while another fails, all under verified client load."""

import argparse
import math
import os
import signal
import statistics
import sys
import time
from collections.abc import Callable

from bench.benchmark_cluster import create_load, create_parser, create_volumes, run_cluster, save_results
from bench.load_generator import LoadGenerator
from bench.local_cluster import MIB, ClusterShape, JsonObject, LocalCluster, wait_until
from bench.rebuild_measurement import read_settled_disks, time_rebuild
from bench.rebuild_profiles import SMALL_REQUEST_OPTIONS
from bench.reference_cluster import REFERENCE_DISK_BYTES_PER_SECOND, REFERENCE_LINK_BYTES_PER_SECOND, STORAGE_OVERHEAD

VOLUME_COUNT = 16
TIMEOUT_SECONDS = 600
BASELINE_SECONDS = 10
MAX_MOVED_PER_SHARE = 1.1
MAX_FILL_ERROR = 0.05
MAX_P99_MS = 10

Disks = dict[int, JsonObject]
# Starts a change, and returns the function that waits for its end and gives figures of its own.
Change = Callable[[LocalCluster], Callable[[], JsonObject]]


def sum_field(disks: Disks, field: str) -> int:
    return sum(disk[field] for disk in disks.values())


def compute_fill_error(disks: Disks) -> float:
    """Returns the largest relative difference between a disk's fill, by its weight, and the mean."""
    fills = [float(disk["used_bytes"] / disk["weight"]) for disk in disks.values()]
    return max(abs(fill / statistics.mean(fills) - 1) for fill in fills)


def wait_for_rebalance_state(cluster: LocalCluster, state: str) -> JsonObject:
    wait_until(lambda: cluster.api.get("/v1/repair")["rebalance_state"] == state, f"rebalancing is {state}",
               TIMEOUT_SECONDS)
    return {}


def start_nothing(_cluster: LocalCluster) -> Callable[[], JsonObject]:
    def wait_for_samples() -> JsonObject:
        time.sleep(BASELINE_SECONDS)
        return {}
    return wait_for_samples


def start_addition(cluster: LocalCluster, command: str, *arguments: str) -> Callable[[], JsonObject]:
    """Returns when the data starts to move, so that the idle time before does not dilute the percentiles."""
    cluster.run_command("local", command, cluster.directory, *arguments)
    wait_for_rebalance_state(cluster, "moving")
    return lambda: wait_for_rebalance_state(cluster, "idle")


def choose_lane_disks(cluster: LocalCluster) -> list[int]:
    """Returns the disks of the journals' active lanes, one per machine."""
    return list({disk["machine"]: disk["id"] for disk in cluster.list_lane_disks()
                 if disk["state"] == "up"}.values())


def start_drain(cluster: LocalCluster, has_failure: bool) -> Callable[[], JsonObject]:
    drained_id, failed_id, *_ = choose_lane_disks(cluster)

    def get_drained_state() -> str:
        return str(cluster.api.get(f"/v1/disks/{drained_id}")["state"])

    def drain_and_wait() -> JsonObject:
        result: JsonObject = {}
        cluster.run_command("disk", "drain", drained_id)
        if has_failure:
            times = time_rebuild(cluster, failed_id, "fail", TIMEOUT_SECONDS)
            result = {"rebuild_seconds": round(times.detection_seconds + times.transfer_seconds, 1),
                      "is_repaired_first": get_drained_state() == "draining"}
        wait_until(lambda: get_drained_state() == "drained", "the drain ends", TIMEOUT_SECONDS)
        return result
    return drain_and_wait


CHANGES: dict[str, Change] = {
    "none": start_nothing,
    "add_disk": lambda cluster: start_addition(cluster, "add-disk", "node3"),
    "add_machine": lambda cluster: start_addition(cluster, "add-machine"),
    "drain": lambda cluster: start_drain(cluster, False),
    "drain_and_fail": lambda cluster: start_drain(cluster, True),
}


def describe_addition(before: Disks, after: Disks) -> JsonObject:
    added = {disk_id: disk for disk_id, disk in after.items() if disk_id not in before}
    if not added:
        return {}
    share_bytes = sum_field(after, "used_bytes") * sum_field(added, "weight") / sum_field(after, "weight")
    moved_bytes = sum_field(after, "repair_written_bytes") - sum_field(before, "repair_written_bytes")
    return {"moved_mib": moved_bytes // MIB, "moved_per_share": round(moved_bytes / share_bytes, 3)}


def empty_journals(cluster: LocalCluster) -> None:
    """Journals take a tenth of these small disks' data, and would hide the fill that placement is responsible for."""
    cluster.restart_processes(cluster.get_pids("gateway"), signal.SIGTERM)
    cluster.wait_for_health("ok", TIMEOUT_SECONDS)


def measure_change(cluster: LocalCluster, load: LoadGenerator, options: argparse.Namespace, name: str) -> JsonObject:
    with load.start("--rate", options.iops, *SMALL_REQUEST_OPTIONS) as run:
        time.sleep(options.warmup_seconds)
        before = cluster.get_disks()
        wait_for_end = CHANGES[name](cluster)
        start_time = time.monotonic()
        with run.mark_interval():
            result: JsonObject = {"change": name} | wait_for_end()
        result["seconds"] = round(time.monotonic() - start_time, 1)
        report = run.stop()
    empty_journals(cluster)
    after = read_settled_disks(cluster)
    up_disks = {disk_id: disk for disk_id, disk in after.items() if disk["state"] == "up"}
    return (result | describe_addition(before, after) | {"fill_error": round(compute_fill_error(up_disks), 3)} |
            {f"{kind}_p99_ms": round(report["marked"][f"{kind}s"]["p99_us"] / 1000, 1)
             for kind in ("read", "write")} |
            {"p99_ms_by_second": ",".join(f"{max(second['reads']['p99_us'], second['writes']['p99_us']) / 1000:.0f}"
                                          for second in report["seconds"][-math.ceil(result["seconds"]) - 1:]),
             "load_average": int(os.getloadavg()[0])})


def list_misses(result: JsonObject) -> list[str]:
    limits: dict[str, float] = {"read_p99_ms": MAX_P99_MS, "write_p99_ms": MAX_P99_MS}
    if "moved_per_share" in result:
        limits |= {"moved_per_share": MAX_MOVED_PER_SHARE, "fill_error": MAX_FILL_ERROR}
    misses = [field for field, limit in limits.items() if result[field] > limit]
    return misses + ([] if result.get("is_repaired_first", True) else ["is_repaired_first"])


def run_changes(cluster: LocalCluster, options: argparse.Namespace) -> list[JsonObject]:
    data_mib = options.machines * options.disks_per_machine * options.fill_mib_per_disk / STORAGE_OVERHEAD
    uris = create_volumes(cluster, VOLUME_COUNT, round(data_mib / VOLUME_COUNT / 4) * 4 * MIB)
    load = create_load(cluster, options, uris)
    load.fill_volumes("--sizes", "4M", "--depth", 2, "--threads", 4)
    cluster.set_throttle(round(REFERENCE_DISK_BYTES_PER_SECOND / options.bandwidth_divisor),
                         round(REFERENCE_LINK_BYTES_PER_SECOND / options.bandwidth_divisor))
    results = []
    for name in options.changes:
        cluster.wait_for_health("ok", TIMEOUT_SECONDS)
        results.append(measure_change(cluster, load, options, name))
        print(*(f"{key}={value}" for key, value in results[-1].items()),
              f"missed={','.join(list_misses(results[-1])) or 'none'}", flush=True)
    cluster.set_throttle(0, 0)
    load.verify_volumes("--depth", 2, "--threads", 4)
    cluster.wait_for_health("ok", TIMEOUT_SECONDS)
    cluster.run_command("verify")
    return results


def parse_options() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--changes", nargs="+", choices=CHANGES, default=list(CHANGES), metavar="CHANGE",
                        help="in the order in which they are made")
    parser.add_argument("--machines", type=int, default=24, help="before the additions")
    parser.add_argument("--disks-per-machine", type=int, default=4, help="of 1 GiB")
    parser.add_argument("--fill-mib-per-disk", type=int, default=160, help="after coding")
    parser.add_argument("--gateways", type=int, default=4, help="gateway processes")
    parser.add_argument("--iops", type=int, default=4800, help="of 4 to 16 KiB, 75%% writes, open loop")
    parser.add_argument("--bandwidth-divisor", type=float, default=10, help="of 250 MB/s per disk and 10 Gb/s per link")
    parser.add_argument("--warmup-seconds", type=float, default=8, help="of load before each change")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    shape = ClusterShape(options.machines, options.disks_per_machine, 1024 * MIB, options.gateways, tuple(options.set))
    with run_cluster(options, shape) as cluster:
        results = run_changes(cluster, options)
    save_results(options, results)
    sys.exit(int(any(map(list_misses, results))))


if __name__ == "__main__":
    main()
