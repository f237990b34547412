"""The steps of bench.multi_host for the controllers, and for the stand-ins of bench.control_plane on separate hosts.

No host commands another. A measurement is one step that all hosts run with the same times. Each acts on the processes
that it has, and prints what those have seen."""

import json
import signal
import subprocess
import time
from collections import Counter

from bench.control_plane import CONTROLLER_EVENTS, STAND_IN_EVENTS
from bench.host_processes import START_TIMEOUT_SECONDS, HostProcesses, sleep_until
from bench.local_cluster import MIB, wait_until
from bench.process_metrics import read_peak_memory_bytes, read_thread_cpu_seconds
from bench.stand_in_cluster import STAND_INS_PER_PROCESS, read_latest_counts

FIRST_STAND_IN_PORT = 8000
MIN_HOLDER_COUNT = 12
GATEWAYS_PER_MACHINE = 8
VOLUMES_PER_GATEWAY = 25


class ControlHost(HostProcesses):
    def start_etcd(self) -> None:
        hosts = [address.partition(":")[0] for address in self.cluster.cluster_settings["controller_addresses"]]
        listen_host = self.options.listen_host
        certificates = self.directory / "etcd-certificates"
        self.cluster.run_command("etcd-certificate", certificates)
        tls_options = {"trusted-ca-file": "ca-cert.pem", "cert-file": "server-cert.pem", "key-file": "server-key.pem"}
        self.start_process(
            "etcd", "etcd", "--name", self.name, "--data-dir", self.options.etcd_directory,
            f"--listen-client-urls=https://{listen_host}:2379", f"--advertise-client-urls=https://{self.name}:2379",
            f"--listen-peer-urls=https://{listen_host}:2380",
            f"--initial-advertise-peer-urls=https://{self.name}:2380",
            "--initial-cluster=" + ",".join(f"{host}=https://{host}:2380" for host in hosts),
            "--quota-backend-bytes=8589934592", "--snapshot-count=10000", "--pre-vote",
            *(f"--{prefix}{option}={certificates / name}" for prefix in ("", "peer-")
              for option, name in tls_options.items()))

    def start_controller(self) -> None:
        """Also starts etcd, unless start_etcd has."""
        if "etcd" not in self.read_commands():
            self.start_etcd()
        self.start_role("controller", self.name, 7700, "--api-listen", f"{self.options.listen_host}:7701")

    def make_driver_command(self, **role_options: object) -> list[str]:
        gateway_count = GATEWAYS_PER_MACHINE * self.options.machines
        return [str(self.options.binary_directory / "strew_control_driver"), json.dumps(role_options | {
            "config": str(self.cluster.config_path), "machines": self.options.machines, "gateways": gateway_count,
            "volumes": VOLUMES_PER_GATEWAY * gateway_count, "snapshots": self.options.snapshots,
            "root_bytes": self.options.root_bytes, "node_host": self.name, "first_node_port": FIRST_STAND_IN_PORT})]

    def fill_catalog(self) -> None:
        subprocess.run(self.make_driver_command(role="catalog"), check=True)

    def start_stand_ins(self) -> None:
        """The gateways start once the nodes hold the control state."""
        options = self.options
        count = options.machines * (GATEWAYS_PER_MACHINE if options.role == "gateways" else 1)
        indexes = list(range(options.share_index, count, options.share_count))
        step = STAND_INS_PER_PROCESS[options.role]
        if options.role == "gateways":
            wait_until(lambda: self.cluster.api.get("/v1/status", START_TIMEOUT_SECONDS)["control_copy_count"]
                       >= MIN_HOLDER_COUNT, "the nodes hold the control state", 2 * START_TIMEOUT_SECONDS)
        start_time = time.time()
        for offset in range(0, len(indexes), step):
            self.start_process(f"{options.role}{offset}",
                               *self.make_driver_command(role=options.role, indexes=indexes[offset:offset + step]))
        self.print_time_until("gateway.serving", self.count_gateways(), start_time)
        self.print_counts(Counter())

    def count_gateways(self) -> int:
        return sum(len(json.loads(command[1])["indexes"]) for name, command in self.read_commands().items()
                   if name.startswith("gateways"))

    def read_controller_log(self) -> str:
        path = self.cluster.get_log_path(self.name)
        return path.read_text() if path.exists() else ""

    def is_leader(self) -> bool:
        """Whether this host's controller has started a term, and has neither ended it nor been restarted since."""
        _, separator, later_lines = self.read_controller_log().rpartition(" term_started ")
        return bool(separator) and " term_ended " not in later_lines and " process_started " not in later_lines

    def read_stand_in_counts(self) -> Counter[str]:
        counts: Counter[str] = Counter()
        for pattern in ("nodes*.out", "gateways*.out"):
            for path in self.directory.glob(pattern):
                counts.update(read_latest_counts(path))
        return counts

    def read_counts(self) -> Counter[str]:
        log = self.read_controller_log()
        return self.read_stand_in_counts() + Counter({event: log.count(f" {event} ") for event in CONTROLLER_EVENTS})

    def print_counts(self, start_counts: Counter[str]) -> None:
        counts = self.read_counts() - start_counts
        print(*(f"{event}={counts[event]}" for event in CONTROLLER_EVENTS + STAND_IN_EVENTS if counts[event]))

    def print_time_until(self, event: str, expected_count: int, start_time: float) -> None:
        if expected_count == 0:
            return
        try:
            wait_until(lambda: self.read_stand_in_counts()[event] >= expected_count,
                       f"the count of {event} is {expected_count}", self.options.timeout)
        except TimeoutError as error:
            raise TimeoutError(f"{error}: {dict(self.read_stand_in_counts())}") from None
        print(f"{event}={expected_count} after {time.time() - start_time:.1f} s", flush=True)

    def wait_for_health(self) -> None:
        """Prints the time since fault_time, or since the start of this step."""
        start_time = self.options.fault_time or time.time()
        while (status := self.cluster.api.get("/v1/status", START_TIMEOUT_SECONDS))["health"] != "ok":
            if time.time() > start_time + START_TIMEOUT_SECONDS:
                raise TimeoutError(f"health is still {status['health']}: {status['problems']}")
            time.sleep(0.5)
        print(f"health is ok after {time.time() - start_time:.1f} s")

    def measure_leader(self) -> None:
        """Prints the load of the leader's threads from fault_time to end_time."""
        sleep_until(self.options.fault_time)
        start_counts, start_time = self.read_counts(), time.time()
        pid = self.list_running_processes()[self.name] if self.is_leader() else None
        start_seconds = read_thread_cpu_seconds(pid) if pid else {}
        sleep_until(self.options.end_time)
        if pid:
            cores = [(seconds - start_seconds.get(thread, 0)) / (time.time() - start_time)
                     for thread, seconds in read_thread_cpu_seconds(pid).items()]
            print(f"leader_thread_cores={max(cores):.2f} leader_cores={sum(cores):.2f} "
                  f"leader_peak_mib={read_peak_memory_bytes(pid) // MIB}")
        self.print_counts(start_counts)

    def overload_leader(self) -> None:
        """As measure_leader, at ten times the rate of the gateways' requests. A disk of the victim fails halfway."""
        options, gateways = self.options, self.list_running_processes("gateways")
        sleep_until(options.fault_time)
        self.signal_processes(gateways, signal.SIGUSR1)
        if options.victim == self.name:
            sleep_until((options.fault_time + options.end_time) / 2)
            repaired_count, start_time = self.read_stand_in_counts()["node.range_repaired"], time.time()
            self.signal_processes(["nodes0"], signal.SIGUSR1)
            self.print_time_until("node.range_repaired", repaired_count + 1, start_time)
        self.measure_leader()
        self.signal_processes(gateways, signal.SIGUSR1)

    def stop_leader(self) -> None:
        """Stops the leader at fault_time, which leaves its connections open and silent. Restarts it at end_time."""
        start_counts, is_leader, gateway_count = self.read_counts(), self.is_leader(), self.count_gateways()
        sleep_until(self.options.fault_time)
        if is_leader:
            self.signal_processes([self.name], signal.SIGSTOP)
        for count in (min(1, gateway_count), gateway_count):
            self.print_time_until("gateway.term_changed", start_counts["gateway.term_changed"] + count,
                                  self.options.fault_time)
        sleep_until(self.options.end_time)
        if is_leader:
            self.kill_processes([self.name])
            self.start_process(self.name, *self.read_commands()[self.name])
        self.print_counts(start_counts)

    def restart_stand_ins(self) -> None:
        """A power loss of controllers and stand-ins from fault_time, or from an earlier power cut, to end_time."""
        self.restart_servers()
        gateway_count = self.count_gateways()
        for event, count in (("gateway.journal_opened", min(1, gateway_count)),
                             ("gateway.journal_opened", gateway_count),
                             ("gateway.guest_served", VOLUMES_PER_GATEWAY * gateway_count)):
            self.print_time_until(event, count, self.options.end_time)
        if gateway_count:
            self.print_counts(Counter())


CONTROL_STEPS = {step.__name__.replace("_", "-"): step for step in (
    ControlHost.start_etcd, ControlHost.fill_catalog, ControlHost.start_controller, ControlHost.start_stand_ins,
    ControlHost.wait_for_health, ControlHost.measure_leader, ControlHost.overload_leader, ControlHost.stop_leader,
    ControlHost.restart_stand_ins)}
