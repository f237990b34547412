"""Measures each phase of the takeover of a gateway whose journal is full of small writes."""

import argparse
import time
from datetime import datetime

from bench.benchmark_cluster import create_load, create_parser, create_volumes, run_cluster, save_results
from bench.fault_injection import kill_and_restart, pause_processes
from bench.load_generator import LoadGenerator
from bench.local_cluster import GIB, MIB, ClusterShape, JsonObject, LocalCluster, wait_until
from bench.process_metrics import read_peak_memory_bytes, sum_cpu_seconds

VOLUME_BYTES = 256 * MIB
FAULTS = {"kill": kill_and_restart, "pause": pause_processes}
PHASE_EVENTS = ("recoverer_assigned", "takeover_started", "journal_decided", "journal_recovered", "takeover_finished")


def find_event_time(cluster: LocalCluster, event: str, start_time: float) -> float | None:
    """Returns the seconds from `start_time` to the next log line of any controller or gateway for `event`."""
    times = [datetime.fromisoformat(line.split()[0]).timestamp() - start_time
             for role in ("controller", "gateway") for name in cluster.get_pids(role)
             for line in cluster.get_log_path(name).read_text().splitlines() if f" {event} " in line]
    return min((round(seconds, 2) for seconds in times if seconds > 0), default=None)


def measure_takeover(cluster: LocalCluster, load: LoadGenerator, options: argparse.Namespace, fault: str) -> JsonObject:
    def get_uris(gateway: str) -> list[str]:
        return [cluster.get_uri(f"volume{index}", gateway) for index in range(options.volumes)]

    def are_all_attached() -> bool:
        return all(volume["gateway"] == "gateway0" for volume in cluster.query_list("volume", "list"))

    cluster.restart_processes(["gateway1"])  # Resets its peak memory.
    load.uris, next_uris = get_uris("gateway0"), get_uris("gateway1")
    with load.start("--reconnect", "--rate", 100, "--sizes", "4K", "--write-percent", 0) as run:
        wait_until(are_all_attached, "gateway0 serves all volumes")
        run.stop()
    cluster.wait_for_health("ok")
    load.run("--sizes", options.write_size, "--write-percent", 100, "--pattern", "uniform", "--depth", 32,
             "--passes", options.written_mib * MIB / (options.volumes * VOLUME_BYTES))
    load.uris = next_uris
    recoverer_pid = cluster.get_pids()["gateway1"]
    initial_cpu_seconds = sum_cpu_seconds([recoverer_pid])
    result: JsonObject = {"fault": fault}
    start_time = time.time()
    with FAULTS[fault](cluster, ["gateway0"]):
        for kind, write_percent in (("read", 0), ("write", 100)):
            load.run("--reconnect", "--sizes", "4K", "--passes", 1e-4, "--write-percent", write_percent)
            result[f"first_{kind}"] = round(time.time() - start_time, 2)
        result["cpu_seconds"] = round(sum_cpu_seconds([recoverer_pid]) - initial_cpu_seconds, 2)
        result["peak_mib"] = read_peak_memory_bytes(recoverer_pid) // MIB
        load.verify_volumes()
    return result | {event: find_event_time(cluster, event, start_time) for event in PHASE_EVENTS}


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS), help="what happens to the gateway")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each fault, in rotation")
    parser.add_argument("--volumes", type=int, default=4, help="of 256 MiB each")
    parser.add_argument("--write-size", default="4K", help="of the writes that fill the journal")
    parser.add_argument("--written-mib", type=int, default=256, help="the journal keeps about the last 128 MiB")
    options = parser.parse_args()
    results = []
    with run_cluster(options, ClusterShape(12, 1, 4 * GIB, gateway_count=2, settings=tuple(options.set))) as cluster:
        load = create_load(cluster, options, create_volumes(cluster, options.volumes, VOLUME_BYTES))
        for fault in options.faults * options.repeats:
            results.append(measure_takeover(cluster, load, options, fault))
            print(" ".join(f"{key}={value}" for key, value in results[-1].items()), flush=True)
    save_results(options, results)


if __name__ == "__main__":
    main()
