"""Drives a `strew local` cluster through its command line and API, so that it works with any version of the binary."""

import contextlib
import fcntl
import functools
import http.client
import json
import os
import select
import signal
import socket
import ssl
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Callable, Collection, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

KIB = 1 << 10
MIB = 1 << 20
GIB = 1 << 30
BLOCK_BYTES = 4 * KIB
REPOSITORY_ROOT = Path(__file__).resolve().parent.parent
BINARY_DIRECTORY = REPOSITORY_ROOT / "build" / "bin"

# Below Linux's ephemeral range, so that no outgoing connection can take a port.
PORTS = range(27000, 32000)
PORTS_PER_LOCK = 100

JsonObject = dict[str, Any]


class CommandError(Exception):
    """A command exited with an unexpected status."""


def wait_until(predicate: Callable[[], object], description: str, timeout_seconds: float = 120) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout after {timeout_seconds} s waiting until {description}")
        time.sleep(0.1)


@contextlib.contextmanager
def reserve_ports(port_count: int) -> Iterator[int]:
    """Yields the first of `port_count` consecutive ports that no concurrent test or benchmark holds."""
    lock_directory = Path(tempfile.gettempdir()) / f"strew-ports-{os.getuid()}"
    lock_directory.mkdir(exist_ok=True)
    for base_port in range(PORTS.start, PORTS.stop - port_count + 1, PORTS_PER_LOCK):
        with contextlib.ExitStack() as locks:
            try:
                for port in range(base_port, base_port + port_count, PORTS_PER_LOCK):
                    lock_file = locks.enter_context((lock_directory / str(port)).open("w"))
                    fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    # A cluster outlives a test that is killed, and io_uring releases a socket after its process's exit.
                    for locked_port in range(port, port + PORTS_PER_LOCK):
                        socket.create_server(("127.0.0.1", locked_port)).close()
            except OSError:
                continue
            yield base_port
            return
    raise RuntimeError(f"no {port_count} consecutive ports are free in {PORTS}")


@dataclass(frozen=True)
class ProcessGroup:
    """Processes that are held by pidfd, so that a signal never reaches another process that has reused a PID."""
    descriptors: list[int]

    def send_signal(self, signal_number: signal.Signals) -> None:
        for descriptor in self.descriptors:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(descriptor, signal_number)

    def wait_for_exit(self) -> None:
        for descriptor in self.descriptors:
            poller = select.poll()
            poller.register(descriptor, select.POLLIN)
            poller.poll()


@contextlib.contextmanager
def open_processes(names: Iterable[str], get_pids: Callable[[], dict[str, int]]) -> Iterator[ProcessGroup]:
    """`get_pids` maps names to the PIDs of the caller's running processes. It is called again with the pidfds open."""
    running_pids = get_pids()
    pids = {name: running_pids[name] for name in names}
    with contextlib.ExitStack() as stack:
        descriptors = []
        for pid in pids.values():
            descriptors.append(os.pidfd_open(pid))
            stack.callback(os.close, descriptors[-1])
        if exited := pids.items() - get_pids().items():
            raise ProcessLookupError(f"processes exited while they were being opened: {sorted(exited)}")
        yield ProcessGroup(descriptors)


@dataclass(frozen=True)
class ClusterShape:
    machine_count: int = 12
    disks_per_machine: int = 1
    disk_size_bytes: int = 256 * MIB
    gateway_count: int = 1
    settings: tuple[str, ...] = ()  # Each is SECTION.KEY=VALUE.
    nbd_transport: str | None = "tcp"  # None is the binary's default. `settings` overrides it.

    def count_ports(self) -> int:
        thread_count = int(dict(setting.split("=", 1) for setting in self.settings).get("gateway.threads", 0))
        return 12 + self.machine_count + (3 + thread_count) * self.gateway_count


class ApiClient:
    """Reads the HTTP API without the cost of starting a process."""

    def __init__(self, addresses: Iterable[str], token: str, ca_certificate: str | None = None) -> None:
        """With a PEM certificate, it uses HTTPS."""
        self._context = ssl.create_default_context(cadata=ca_certificate) if ca_certificate else None
        self._addresses = list(addresses)
        self._headers = {"Authorization": f"Bearer {token}"}

    def get(self, path: str, timeout_seconds: float = 60) -> Any:
        deadline = time.monotonic() + timeout_seconds
        while time.monotonic() < deadline:
            with contextlib.suppress(OSError, http.client.HTTPException), \
                    contextlib.closing(self.create_connection()) as connection:
                connection.request("GET", path, headers=self._headers)
                response = connection.getresponse()
                if response.status == http.HTTPStatus.OK:
                    return json.load(response)
            self._addresses.append(self._addresses.pop(0))
            time.sleep(0.1)
        raise TimeoutError(f"no controller answered GET {path} within {timeout_seconds} s")

    def post(self, path: str, body: JsonObject) -> Any:
        with contextlib.closing(self.create_connection()) as connection:
            connection.request("POST", path, json.dumps(body), self._headers | {"Content-Type": "application/json"})
            response = connection.getresponse()
            if response.status >= http.HTTPStatus.BAD_REQUEST:
                raise CommandError(f"POST {path} with {body} failed: {response.read().decode()}")
            return json.load(response)

    def create_connection(self) -> http.client.HTTPConnection:
        if self._context:
            return http.client.HTTPSConnection(self._addresses[0], timeout=60, context=self._context)
        return http.client.HTTPConnection(self._addresses[0], timeout=60)


@dataclass(frozen=True)
class LocalCluster:
    binary: Path
    directory: Path
    shape: ClusterShape
    base_port: int

    @property
    def config_path(self) -> Path:
        return self.directory / "strew.toml"

    @property
    def cluster_settings(self) -> JsonObject:
        return dict(tomllib.loads(self.config_path.read_text())["cluster"])

    @functools.cached_property
    def api_token(self) -> str:
        return self.run_command("api-token").strip()

    @functools.cached_property
    def api(self) -> ApiClient:
        settings = self.cluster_settings
        ca_certificate = self.run_command("ca-certificate") if settings.get("encryption") == "always" else None
        return ApiClient(settings["api_addresses"], self.api_token, ca_certificate)

    def get_log_path(self, name: str) -> Path:
        return self.directory / "logs" / f"{name}.log"

    def try_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.binary, *map(str, arguments)], capture_output=True, text=True, timeout=1800,
                              stdin=subprocess.DEVNULL, env=os.environ | {"STREW_CONFIG": str(self.config_path)})

    def run_command(self, *arguments: object) -> str:
        result = self.try_command(*arguments)
        if result.returncode != 0:
            command = " ".join(map(str, arguments))
            raise CommandError(f"strew {command} exited with {result.returncode}:\n{result.stdout}{result.stderr}")
        return result.stdout

    def query_list(self, *arguments: object) -> list[JsonObject]:
        return list(json.loads(self.run_command(*arguments, "--json")))

    def query_object(self, *arguments: object) -> JsonObject:
        return dict(json.loads(self.run_command(*arguments, "--json")))

    def start(self) -> None:
        transport_settings = [f"local.nbd_transport={self.shape.nbd_transport}"] if self.shape.nbd_transport else []
        self.run_command("local", "up", self.directory, "--machines", self.shape.machine_count,
                         "--disks-per-machine", self.shape.disks_per_machine,
                         "--disk-size", self.shape.disk_size_bytes, "--gateways", self.shape.gateway_count,
                         "--base-port", self.base_port,
                         *(f"--set={setting}" for setting in (*transport_settings, *self.shape.settings)))

    def stop(self) -> None:
        self.run_command("local", "down", self.directory)

    def get_pids(self, role: str | None = None) -> dict[str, int]:
        """Maps the names of running processes to their PIDs."""
        processes = self.query_list("local", "list", self.directory)
        return {entry["name"]: entry["pid"] for entry in processes if entry["pid"] and role in (None, entry["role"])}

    def kill_processes(self, names: Iterable[str]) -> None:
        self.end_processes(names, signal.SIGKILL)

    def end_processes(self, names: Iterable[str], signal_number: signal.Signals) -> None:
        """Signals all processes, then waits until they have exited."""
        with open_processes(names, self.get_pids) as processes:
            processes.send_signal(signal_number)
            processes.wait_for_exit()

    def start_processes(self, names: Iterable[str]) -> None:
        self.run_command("local", "start", self.directory, *names)

    def restart_processes(self, names: Collection[str], signal_number: signal.Signals = signal.SIGKILL) -> None:
        self.end_processes(names, signal_number)
        self.start_processes(names)

    def set_throttle(self, disk_bytes_per_second: int, link_bytes_per_second: int) -> None:
        self.run_command("local", "throttle", self.directory, "--disk-bandwidth", disk_bytes_per_second,
                         "--link-bandwidth", link_bytes_per_second)

    def inject_fault(self, disk_id_or_path: int | str, fault: str) -> None:
        self.run_command("local", "fault", self.directory, disk_id_or_path, fault)

    def create_volume(self, name: str, size_bytes: int, gateway: str | None = None) -> str:
        """Returns the new volume's URI."""
        self.run_command("volume", "create", name, "--size", f"{size_bytes}B")
        return self.get_uri(name, gateway)

    def get_uri(self, volume_name: str, gateway: str | None = None) -> str:
        options: list[object] = ["--gateway", gateway] if gateway else []
        if "local.nbd_transport=tls" in self.shape.settings:
            options += ["--credentials", self.write_credentials(volume_name)]
        return self.run_command("volume", "uri", volume_name, *options).strip()

    def get_vhost_uri(self, volume_name: str, gateway: str = "gateway0") -> str:
        return f"vhost:{self.query_object('volume', 'socket', volume_name, '--gateway', gateway)['path']}"

    def get_nvme_uris(self, volume_name: str, gateways: Iterable[str]) -> list[str]:
        """Attaches the load generator, and returns its URI at each gateway."""
        attachment = self.query_object("volume", "attach", volume_name, "--host", "nqn.2026-01.test.strew:load",
                                       "--gateway", ",".join(gateways), "--unauthenticated-address", "127.0.0.1")
        return [f"nvme://{portal}/{attachment['subsystem_nqn']}?host={attachment['host_nqn']}"
                for portal in attachment["portals"]]

    def get_nbd_addresses(self) -> dict[str, str]:
        return {entry["name"]: entry["nbd_address"] for entry in self.api.get("/v1/gateways")}

    def write_credentials(self, volume_name: str) -> Path:
        """Returns the directory of the volume's newest TLS credentials."""
        output_directory = self.directory / "credentials" / volume_name
        self.run_command("volume", "credentials", volume_name, output_directory)
        return output_directory

    def get_disks(self) -> dict[int, JsonObject]:
        return {disk["id"]: disk for disk in self.query_list("disk", "list")}

    def list_lane_disks(self) -> list[JsonObject]:
        """Returns the disks of each journal's first lane, which is the one that a healthy journal uses."""
        return [disk for disk in self.get_disks().values() if 0 in disk["lane_indexes"]]

    def get_status(self) -> JsonObject:
        return self.query_object("status")

    def get_health(self) -> str:
        output = self.try_command("status", "--json").stdout
        return str(json.loads(output).get("health", "unavailable")) if output else "unavailable"

    def wait_for_health(self, expected_health: str, timeout_seconds: float = 120) -> None:
        try:
            wait_until(lambda: self.get_health() == expected_health, f"health is {expected_health}", timeout_seconds)
        except TimeoutError as error:
            status = self.try_command("status")
            raise TimeoutError(f"{error}:\n{status.stdout}{status.stderr}") from None


@contextlib.contextmanager
def run_local_cluster(binary: Path, directory: Path, shape: ClusterShape) -> Iterator[LocalCluster]:
    """Yields a running cluster, and stops its processes afterwards. The caller owns `directory`."""
    with reserve_ports(shape.count_ports()) as base_port:
        cluster = LocalCluster(binary, directory, shape, base_port)
        try:
            cluster.start()
            yield cluster
        finally:
            cluster.try_command("local", "down", directory)
