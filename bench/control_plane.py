"""Measures the memory and times of a controller and a gateway with the full-size placement map, on real processes."""

import re
import signal
import time

from bench.benchmark_cluster import create_parser, run_cluster
from bench.local_cluster import GIB, MIB, ClusterShape, LocalCluster, wait_until
from bench.process_metrics import read_peak_memory_bytes

DISKS_PER_MACHINE = 12
DISK_BYTES = 4 * GIB  # From 2,400 MiB on, a disk is in as many ranges as one of 8 TB.


def read_log_events(cluster: LocalCluster, name: str, event: str) -> list[str]:
    """Returns the fields of each line for `event` in the log of the process `name`."""
    return re.findall(rf" {event} (.*)", cluster.get_log_path(name).read_text())


def format_peak_memory(cluster: LocalCluster, name: str) -> str:
    return f"peak_memory_mib={read_peak_memory_bytes(cluster.get_pids()[name]) // MIB}"


def get_leader(cluster: LocalCluster) -> str:
    return str(cluster.api.get("/v1/status")["leader"])


def measure_failover(cluster: LocalCluster) -> str:
    old_leader = get_leader(cluster)
    cluster.kill_processes([old_leader])
    start_time = time.monotonic()
    leader = get_leader(cluster)
    failover_seconds = time.monotonic() - start_time
    cluster.start_processes([old_leader])
    cluster.wait_for_health("ok", 600)
    return (f"{read_log_events(cluster, leader, 'placement_map_loaded')[-1]} "
            f"seconds_from_kill_to_answer={failover_seconds:.2f} {format_peak_memory(cluster, leader)}")


def measure_gateway_start(cluster: LocalCluster) -> str:
    """A gateway opens its journal as soon as it has the whole map."""
    journal_count = len(read_log_events(cluster, "gateway0", "journal_opened"))
    cluster.restart_processes(["gateway0"], signal.SIGTERM)
    start_time = time.monotonic()
    wait_until(lambda: len(read_log_events(cluster, "gateway0", "journal_opened")) > journal_count,
               "the gateway opens a journal")
    return f"seconds={time.monotonic() - start_time:.2f} {format_peak_memory(cluster, 'gateway0')}"


def main() -> None:
    parser = create_parser(__doc__, has_output=False)
    parser.add_argument("--machines", type=int, default=200, help=f"each has {DISKS_PER_MACHINE} disks")
    parser.add_argument("--repeats", type=int, default=3, help="of the failover and of the gateway's start")
    options = parser.parse_args()
    shape = ClusterShape(options.machines, DISKS_PER_MACHINE, DISK_BYTES, settings=tuple(options.set))
    with run_cluster(options, shape) as cluster:
        leader = get_leader(cluster)
        creations = [fields for name in cluster.get_pids("controller")
                     for fields in read_log_events(cluster, name, "placement_map_created")]
        print(f"first_map {creations[0]} {format_peak_memory(cluster, leader)}", flush=True)
        for _ in range(options.repeats):
            print(f"new_leader {measure_failover(cluster)}", flush=True)
            print(f"gateway_start {measure_gateway_start(cluster)}", flush=True)
        print(f"etcd {format_peak_memory(cluster, 'etcd0')}")


if __name__ == "__main__":
    main()
