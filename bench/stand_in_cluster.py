"""Real etcd members and controllers on loopback, with nodes and gateways that strew_control_driver plays."""

import argparse
import contextlib
import json
import os
import signal
import subprocess
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from bench.benchmark_cluster import create_data_directory
from bench.local_cluster import GIB, KIB, ApiClient, CommandError, reserve_ports

CONTROLLER_COUNT = 3
CONTROL_PORT_COUNT = 20
STAND_INS_PER_PROCESS = {"nodes": 50, "gateways": 500}


def read_latest_counts(path: Path) -> dict[str, int]:
    """`path` has the standard output of a driver."""
    with path.open("rb") as output:
        output.seek(max(0, output.seek(0, os.SEEK_END) - 8 * KIB))
        complete_lines = output.read().split(b"\n")[:-1]
    return dict(json.loads(complete_lines[-1])) if complete_lines else {}


class StandInCluster:
    def __init__(self, options: argparse.Namespace, directory: Path, base_port: int) -> None:
        def list_addresses(port_offset: int, count: int, scheme: str = "") -> list[str]:
            return [f"{scheme}127.0.0.1:{base_port + port_offset + index}" for index in range(count)]

        self.options = options
        self.directory = directory
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self._controller_addresses = list_addresses(0, CONTROLLER_COUNT)
        self._api_addresses = list_addresses(5, CONTROLLER_COUNT)
        self._etcd_endpoints = list_addresses(10, options.etcd_members, "http://")
        self._etcd_peer_urls = list_addresses(15, options.etcd_members, "http://")
        key_path = directory / "cluster.key"
        key_path.touch(0o600)
        key_path.write_text(os.urandom(32).hex())
        settings = {"controller_addresses": self._controller_addresses, "api_addresses": self._api_addresses,
                    "etcd_endpoints": self._etcd_endpoints, "encryption": options.encryption,
                    "key_file": str(key_path)}
        (directory / "strew.toml").write_text(
            "[cluster]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())
            + f"[controller]\ninitial_machine_count = {options.machines}\n")
        self._strew_command = [options.strew, "--config", directory / "strew.toml"]
        self._driver_options = {"config": str(directory / "strew.toml"), "node_host": "127.0.0.1",
                                "first_node_port": base_port + CONTROL_PORT_COUNT} | {
            name: getattr(options, name) for name in ("machines", "gateways", "volumes", "snapshots", "root_bytes")}
        token, certificate = (subprocess.check_output([*self._strew_command, command], text=True)
                              for command in ("api-token", "ca-certificate"))
        self.api = ApiClient(self._api_addresses, token.strip(),
                             certificate if options.encryption == "always" else None)

    def _start_process(self, name: str, *command: object) -> None:
        if cpus := self.options.controller_cpus if name.startswith("controller") else self.options.other_cpus:
            command = ("taskset", "--cpu-list", cpus, *command)
        with (self.directory / f"{name}.out").open("wb") as output, (self.directory / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(list(map(str, command)), stdout=output, stderr=log)

    def start_etcd(self) -> None:
        members = ",".join(f"etcd{index}={url}" for index, url in enumerate(self._etcd_peer_urls))
        for index, (client_url, peer_url) in enumerate(zip(self._etcd_endpoints, self._etcd_peer_urls)):
            self._start_process(
                f"etcd{index}", "etcd", f"--name=etcd{index}", f"--data-dir={self.directory}/etcd{index}",
                f"--listen-client-urls={client_url}", f"--advertise-client-urls={client_url}",
                f"--listen-peer-urls={peer_url}", f"--initial-advertise-peer-urls={peer_url}",
                f"--initial-cluster={members}", f"--quota-backend-bytes={8 * GIB}", "--snapshot-count=10000",
                "--pre-vote")

    def start_controllers(self) -> None:
        """Starts those that are not running."""
        for index, (address, api_address) in enumerate(zip(self._controller_addresses, self._api_addresses)):
            if (name := f"controller{index}") not in self.processes:
                self._start_process(name, *self._strew_command, "controller", "--name", name, "--listen", address,
                                    "--api-listen", api_address)

    def fill_catalog(self) -> None:
        subprocess.run([self.options.driver, json.dumps(self._driver_options | {"role": "catalog"})], check=True)

    def start_stand_ins(self, role: str, count: int) -> None:
        for first_index in range(0, count, STAND_INS_PER_PROCESS[role]):
            indexes = list(range(first_index, min(count, first_index + STAND_INS_PER_PROCESS[role])))
            self._start_process(f"{role}{first_index}", self.options.driver,
                                json.dumps(self._driver_options | {"role": role, "indexes": indexes}))

    def list_processes(self, name_prefix: str) -> list[str]:
        return [name for name in self.processes if name.startswith(name_prefix)]

    def send_signal(self, name_prefix: str, signal_number: signal.Signals) -> None:
        for name in self.list_processes(name_prefix):
            self.processes[name].send_signal(signal_number)

    def kill_processes(self, name_prefix: str) -> None:
        self.send_signal(name_prefix, signal.SIGKILL)
        for name in self.list_processes(name_prefix):
            self.processes.pop(name).wait()

    def read_event_counts(self) -> Counter[str]:
        """Sums the latest counts of the running stand-ins. Raises CommandError if any process has exited."""
        counts: Counter[str] = Counter()
        for name, process in self.processes.items():
            if process.poll() is not None:
                log_tail = (self.directory / f"{name}.log").read_text()[-2000:]
                raise CommandError(f"{name} exited with status {process.returncode}:\n{log_tail}")
        for name in self.list_processes("nodes") + self.list_processes("gateways"):
            counts.update(read_latest_counts(self.directory / f"{name}.out"))
        return counts

    def is_standby_ready(self, name: str) -> bool:
        return " standby_ready " in (self.directory / f"{name}.log").read_text().rpartition(" process_started ")[2]

    def count_controller_events(self, event: str) -> int:
        return sum(path.read_text().count(f" {event} ") for path in self.directory.glob("controller*.log"))


@contextlib.contextmanager
def create_stand_in_cluster(options: argparse.Namespace) -> Iterator[StandInCluster]:
    """Yields a cluster with no running process, and kills all that have been started afterwards."""
    with create_data_directory(options) as directory, reserve_ports(CONTROL_PORT_COUNT + options.machines) as base_port:
        cluster = StandInCluster(options, directory, base_port)
        try:
            yield cluster
        finally:
            cluster.kill_processes("")
