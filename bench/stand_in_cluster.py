"""Real etcd members and controllers on this host, with nodes and gateways that strew_control_driver plays."""

import argparse
import contextlib
import json
import os
import subprocess
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from bench.benchmark_cluster import create_data_directory
from bench.local_cluster import GIB, ApiClient, reserve_ports
from bench.stand_in_host import NamedProcesses, StandInHost, connect_host

CONTROLLER_COUNT = 3
CONTROL_PORT_COUNT = 20
STAND_INS_PER_PROCESS = {"nodes": 50, "gateways": 500}


class StandInCluster(NamedProcesses):
    def __init__(self, options: argparse.Namespace, directory: Path, base_port: int) -> None:
        def list_addresses(port_offset: int, count: int, prefix: str = "127.0.0.1") -> list[str]:
            return [f"{prefix}:{base_port + port_offset + index}" for index in range(count)]

        super().__init__(directory)
        self.options = options
        self._controller_addresses = list_addresses(0, CONTROLLER_COUNT, options.host)
        self._api_addresses = list_addresses(5, CONTROLLER_COUNT)
        self._etcd_endpoints = list_addresses(10, options.etcd_members, "http://127.0.0.1")
        self._etcd_peer_urls = list_addresses(15, options.etcd_members, "http://127.0.0.1")
        key_path = directory / "cluster.key"
        key_path.touch(0o600)
        key_path.write_text(options.key_file.read_text() if options.key_file else os.urandom(32).hex())
        self._hosts = [connect_host(address, key_path) for address in options.stand_in_hosts] or [StandInHost(
            directory, options.driver, key_path, options.host, base_port + CONTROL_PORT_COUNT, options.other_cpus)]
        settings = {"controller_addresses": self._controller_addresses, "api_addresses": self._api_addresses,
                    "etcd_endpoints": self._etcd_endpoints, "encryption": options.encryption,
                    "key_file": str(key_path)}
        (directory / "strew.toml").write_text(
            "[cluster]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())
            + f"[controller]\ninitial_machine_count = {options.machines}\n")
        self._strew_command = [options.strew, "--config", directory / "strew.toml"]
        self._driver_options = settings | {
            name: getattr(options, name) for name in ("machines", "gateways", "volumes", "snapshots", "root_bytes")}
        token, certificate = (subprocess.check_output([*self._strew_command, command], text=True)
                              for command in ("api-token", "ca-certificate"))
        uses_tls = options.encryption == "always"
        self.api = ApiClient(self._api_addresses, token.strip(), certificate if uses_tls else None)

    def _start_process(self, name: str, *command: object) -> None:
        cpus = self.options.controller_cpus if name.startswith("controller") else self.options.other_cpus
        self.start_process(name, cpus, *command)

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
        """Each stand-in has the same host at every start."""
        step = min(STAND_INS_PER_PROCESS[role], -(-count // len(self._hosts)))
        for number, first_index in enumerate(range(0, count, step)):
            indexes = list(range(first_index, min(count, first_index + step)))
            self._hosts[number % len(self._hosts)].start_stand_ins(role, indexes, self._driver_options)

    def signal_stand_ins(self, name_prefix: str, signal_number: int) -> None:
        for host in self._hosts:
            host.send_signal(name_prefix, int(signal_number))

    def kill_gateways(self) -> None:
        for host in self._hosts:
            host.kill_processes("gateways")

    def finish_run(self) -> None:
        self.kill_processes("")
        for host in self._hosts:
            with contextlib.suppress(OSError):
                host.finish_run()

    def read_event_counts(self) -> Counter[str]:
        """Sums the latest counts of the running stand-ins. Raises an error if any process has exited."""
        self.check_running()
        return sum((Counter(json.loads(host.encode_event_counts())) for host in self._hosts), Counter[str]())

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
            cluster.finish_run()
