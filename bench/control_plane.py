"""Measures the leader with the full-size placement map and catalog: in the steady state, through a disk failure and a
change of leader, and after a power loss of everything. Stand-ins play the nodes and gateways, each over TLS.
After the power loss all guests reconnect at once. --output gets the worst repeat of each main figure."""

import argparse
import contextlib
import signal
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

from bench.benchmark_cluster import create_parser, save_results
from bench.local_cluster import BINARY_DIRECTORY, MIB, CommandError, wait_until
from bench.process_metrics import read_peak_memory_bytes, read_thread_cpu_seconds, sum_cpu_seconds
from bench.stand_in_cluster import StandInCluster, create_stand_in_cluster

STAND_IN_EVENTS = ("view.received_bytes", "view.relayed_bytes", "node.range_repaired", "gateway.volumes_listed",
                   "gateway.call_failed", "gateway.foreign_takeover", "gateway.fenced", "gateway.guest_refused",
                   "gateway.volume_lookup", "gateway.client_record_late", "node.lookup_relayed",
                   "gateway.heartbeat_answered")
CONTROLLER_EVENTS = ("term_started", "disk_suspicion_changed")


def parse_options() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--driver", type=Path, default=BINARY_DIRECTORY / "strew_control_driver")
    parser.add_argument("--machines", type=int, default=200, help="each has 12 disks, 8 gateways and 200 volumes")
    parser.add_argument("--volumes", type=int, help="instead of 200 per machine")
    parser.add_argument("--snapshots", type=int, default=8, help="of each volume")
    parser.add_argument("--root-bytes", type=int, default=1024, help="of each volume and snapshot")
    parser.add_argument("--etcd-members", type=int, default=3, choices=(1, 3, 5))
    parser.add_argument("--encryption", default="always", choices=("always", "never"),
                        help="never spares a small host the handshakes, but then gives no headline figure")
    parser.add_argument("--seconds", type=float, default=20, help="of each steady state")
    parser.add_argument("--timeout", type=float, default=300, help="the seconds that each phase may take")
    parser.add_argument("--repeats", type=int, default=3, help="of all phases")
    parser.add_argument("--phases", nargs="+", choices=PHASES, default=list(PHASES), help="of each repeat")
    parser.add_argument("--controller-cpus", metavar="LIST", help="pins the controllers, as taskset --cpu-list does")
    parser.add_argument("--other-cpus", metavar="LIST", help="pins etcd and the stand-ins")
    options = parser.parse_args()
    options.gateways = 8 * options.machines
    options.volumes = options.volumes or 200 * options.machines
    return options


def get_leader(cluster: StandInCluster) -> str:
    return str(cluster.api.get("/v1/status", cluster.options.timeout)["leader"])


def wait_for_count(cluster: StandInCluster, event: str, expected_count: int) -> None:
    try:
        wait_until(lambda: cluster.read_event_counts()[event] >= expected_count,
                   f"the count of {event} is {expected_count}", cluster.options.timeout)
    except TimeoutError as error:
        raise TimeoutError(f"{error}: {dict(cluster.read_event_counts())}") from None


def wait_until_healthy(cluster: StandInCluster) -> None:
    deadline = time.monotonic() + cluster.options.timeout
    while (status := cluster.api.get("/v1/status", cluster.options.timeout))["health"] != "ok":
        if time.monotonic() > deadline:
            raise TimeoutError(f"health is still {status['health']}: {status['problems']}")
        time.sleep(1)


@contextlib.contextmanager
def report_phase(cluster: StandInCluster, phase: str) -> Iterator[dict[str, float]]:
    """Prints the figures that the caller adds, and what the phase has cost the controller that leads at its end."""
    def read_counts() -> Counter[str]:
        return cluster.read_event_counts() + Counter({event: cluster.count_controller_events(event)
                                                      for event in CONTROLLER_EVENTS})

    start_counts = read_counts()
    start_cpu_seconds = {name: sum_cpu_seconds([process.pid]) for name, process in cluster.processes.items()}
    start_time = time.monotonic()
    figures: dict[str, float] = {}
    yield figures
    leader = get_leader(cluster)
    figures["seconds"] = time.monotonic() - start_time
    for role, name in (("leader", leader), ("etcd", "etcd0")):
        pid = cluster.processes[name].pid
        figures[f"{role}_cores"] = (sum_cpu_seconds([pid]) - start_cpu_seconds.get(name, 0)) / figures["seconds"]
        figures[f"{role}_peak_mib"] = read_peak_memory_bytes(pid) // MIB
    counts = read_counts() - start_counts
    figures |= {event.split(".")[-1]: counts[event] for event in CONTROLLER_EVENTS + STAND_IN_EVENTS if counts[event]}
    print(phase, *(f"{name}={round(value, 2)}" for name, value in figures.items()), flush=True)


def start_cluster(cluster: StandInCluster) -> None:
    cluster.start_etcd()
    cluster.fill_catalog()
    cluster.start_controllers()
    cluster.start_stand_ins("nodes", cluster.options.machines)
    wait_until(lambda: cluster.count_controller_events("control_log_holders_changed"),
               "the holders have the control state", cluster.options.timeout)
    cluster.start_stand_ins("gateways", cluster.options.gateways)
    wait_for_count(cluster, "gateway.serving", cluster.options.gateways)
    wait_until_healthy(cluster)


def measure_steady_state(cluster: StandInCluster) -> dict[str, float]:
    with report_phase(cluster, "steady_state") as figures:
        pid = cluster.processes[get_leader(cluster)].pid
        start_time, start_seconds = time.monotonic(), read_thread_cpu_seconds(pid)
        time.sleep(cluster.options.seconds)
        max_seconds = max(seconds - start_seconds.get(thread, 0)
                          for thread, seconds in read_thread_cpu_seconds(pid).items())
        figures["leader_thread_cores"] = max_seconds / (time.monotonic() - start_time)
    return {"leader_thread_cores": figures["leader_thread_cores"]}


def measure_disk_failure(cluster: StandInCluster) -> dict[str, float]:
    repaired_count = cluster.read_event_counts()["node.range_repaired"]
    with report_phase(cluster, "disk_failure") as figures:
        start_time = time.monotonic()
        cluster.send_signal("nodes0", signal.SIGUSR1)
        wait_for_count(cluster, "node.range_repaired", repaired_count + 1)
        wait_until(lambda: cluster.api.get("/v1/repair")["degraded_ranges"] == 0, "all ranges are committed",
                   cluster.options.timeout)
        figures["seconds_to_last_commit"] = time.monotonic() - start_time
        time.sleep(cluster.options.seconds / 2)
    return {"disk_failure_seconds": figures["seconds_to_last_commit"]}


def measure_overload(cluster: StandInCluster) -> dict[str, float]:
    """A disk fails while the gateways send their periodic requests at a tenth of the usual intervals."""
    cluster.send_signal("gateways", signal.SIGUSR1)
    with report_phase(cluster, "overload"):
        time.sleep(cluster.options.seconds)
    seconds = measure_disk_failure(cluster)["disk_failure_seconds"]
    cluster.send_signal("gateways", signal.SIGUSR1)
    return {"overloaded_disk_failure_seconds": seconds}


def measure_leader_change(cluster: StandInCluster, signal_number: signal.Signals) -> dict[str, float]:
    """SIGSTOP leaves the connections open and silent, as the power loss of a machine does."""
    old_leader = get_leader(cluster)
    wait_until(lambda: all(map(cluster.is_standby_ready, set(cluster.list_processes("controller")) - {old_leader})),
               "the other controllers have loaded the state", cluster.options.timeout)
    change_count = cluster.read_event_counts()["gateway.term_changed"]
    with report_phase(cluster, f"leader_{signal_number.name}") as figures:
        start_time = time.monotonic()
        if signal_number == signal.SIGKILL:
            cluster.kill_processes(old_leader)
        else:
            cluster.send_signal(old_leader, signal_number)
        for name, gateway_count in (("answer", 1), ("last_gateway", cluster.options.gateways)):
            wait_for_count(cluster, "gateway.term_changed", change_count + gateway_count)
            figures[f"seconds_from_kill_to_{name}"] = time.monotonic() - start_time
        cluster.kill_processes(old_leader)
        cluster.start_controllers()
        time.sleep(cluster.options.seconds)
    return {"leader_change_seconds": figures["seconds_from_kill_to_last_gateway"]}


def measure_power_loss(cluster: StandInCluster) -> dict[str, float]:
    cluster.send_signal("nodes", signal.SIGUSR2)
    for role in ("controller", "gateways", "etcd"):
        cluster.kill_processes(role)
    with report_phase(cluster, "power_loss") as figures:
        start_time = time.monotonic()
        cluster.start_etcd()
        cluster.start_controllers()
        cluster.send_signal("nodes", signal.SIGUSR2)
        cluster.start_stand_ins("gateways", cluster.options.gateways)
        for name, event, count in (("first_journal", "gateway.journal_opened", 1),
                                   ("last_journal", "gateway.journal_opened", cluster.options.gateways),
                                   ("last_adoption", "gateway.volume_adopted", cluster.options.volumes),
                                   ("last_guest", "gateway.guest_served", cluster.options.volumes),
                                   ("last_snapshot_listing", "gateway.snapshots_listed", cluster.options.volumes)):
            wait_for_count(cluster, event, count)
            figures[f"seconds_to_{name}"] = time.monotonic() - start_time
        if (adopted_count := cluster.read_event_counts()["gateway.volume_adopted"]) != cluster.options.volumes:
            raise CommandError(f"{adopted_count} volumes were adopted; expected {cluster.options.volumes}")
        wait_until_healthy(cluster)
    return {"power_loss_seconds": figures["seconds_to_last_guest"]}


PHASES: dict[str, Callable[[StandInCluster], dict[str, float]]] = {
    "steady-state": measure_steady_state,
    "disk-failure": measure_disk_failure,
    "overload": measure_overload,
    "killed-leader": lambda cluster: measure_leader_change(cluster, signal.SIGKILL),
    "stopped-leader": lambda cluster: measure_leader_change(cluster, signal.SIGSTOP),
    "power-loss": measure_power_loss,
}


def main() -> None:
    options = parse_options()
    worst_figures: dict[str, float] = {}
    with create_stand_in_cluster(options) as cluster:
        with report_phase(cluster, "first_start"):
            start_cluster(cluster)
        for phase in options.phases * options.repeats:
            for name, value in PHASES[phase](cluster).items():
                worst_figures[name] = max(value, worst_figures.get(name, value))
    print("worst", *(f"{name}={value:.2f}" for name, value in worst_figures.items()))
    save_results(options, worst_figures)


if __name__ == "__main__":
    main()
