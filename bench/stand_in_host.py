"""Plays a share of the nodes and gateways of bench.control_plane on this host. Pass HOST:PORT to that benchmark's
--stand-in-hosts, and give both the same --key-file. It serves one run, on a trusted network, and starts only its own
--driver."""

import argparse
import hmac
import json
import os
import signal
import subprocess
import xmlrpc.client
import xmlrpc.server
from collections import Counter
from pathlib import Path
from typing import cast

from bench.benchmark_cluster import create_data_directory
from bench.local_cluster import BINARY_DIRECTORY, KIB, CommandError, reserve_ports

MAX_NODE_COUNT = 1000
ROLES = ("nodes", "gateways")


class NamedProcesses:
    """Named child processes, each with NAME.out and NAME.log in the directory."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def start_process(self, name: str, cpus: str | None, *command: object) -> None:
        if cpus:
            command = ("taskset", "--cpu-list", cpus, *command)
        with (self.directory / f"{name}.out").open("wb") as output, (self.directory / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(list(map(str, command)), stdout=output, stderr=log)

    def list_processes(self, name_prefix: str) -> list[str]:
        return [name for name in self.processes if name.startswith(name_prefix)]

    def send_signal(self, name_prefix: str, signal_number: int) -> None:
        for name in self.list_processes(name_prefix):
            self.processes[name].send_signal(signal_number)

    def kill_processes(self, name_prefix: str) -> None:
        self.send_signal(name_prefix, signal.SIGKILL)
        for name in self.list_processes(name_prefix):
            self.processes.pop(name).wait()

    def check_running(self) -> None:
        for name, process in self.processes.items():
            if process.poll() is not None:
                log_tail = (self.directory / f"{name}.log").read_text()[-2000:]
                raise CommandError(f"{name} exited with status {process.returncode}:\n{log_tail}")


class StandInHost(NamedProcesses):
    """The stand-ins of one host. Its nodes listen on consecutive ports from first_port."""

    def __init__(self, directory: Path, driver: Path, key_file: Path, host: str, first_port: int,
                 cpus: str | None) -> None:
        super().__init__(directory)
        self._driver, self._cpus, self._next_port = driver, cpus, first_port
        self._local_options = {"key_file": str(key_file), "state_directory": str(directory), "node_host": host}
        self.is_finished = False

    def start_stand_ins(self, role: str, indexes: list[int], driver_options: dict[str, object]) -> None:
        if role not in ROLES:
            raise ValueError(f"role is {role!r}; expected one of {ROLES}")
        options = {"role": role, "indexes": indexes, "first_node_port": self._next_port - indexes[0]}
        self._next_port += len(indexes) if role == "nodes" else 0
        self.start_process(f"{role}{indexes[0]:d}", self._cpus, self._driver,
                           json.dumps(driver_options | self._local_options | options))

    def encode_event_counts(self) -> str:
        """Returns the sums of the latest counts as JSON, since XML-RPC has only 32-bit integers."""
        self.check_running()
        counts: Counter[str] = Counter()
        for name in self.processes:
            with (self.directory / f"{name}.out").open("rb") as output:
                output.seek(max(0, output.seek(0, os.SEEK_END) - 8 * KIB))
                if complete_lines := output.read().split(b"\n")[:-1]:
                    counts.update(json.loads(complete_lines[-1]))
        return json.dumps(counts)

    def finish_run(self) -> None:
        self.kill_processes("")
        self.is_finished = True


def derive_rpc_path(key_file: Path) -> str:
    """Only a holder of the key knows the path."""
    return "/" + hmac.new(key_file.read_bytes().strip(), b"stand-in host", "sha256").hexdigest()


def connect_host(address: str, key_file: Path) -> StandInHost:
    return cast(StandInHost, xmlrpc.client.ServerProxy(f"http://{address}{derive_rpc_path(key_file)}", allow_none=True))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.stand_in_host", description=__doc__)
    parser.add_argument("--listen", required=True, metavar="HOST:PORT", help="the nodes use the same HOST")
    parser.add_argument("--key-file", required=True, type=Path, help="64 hexadecimal digits, with mode 600")
    parser.add_argument("--driver", type=Path, default=BINARY_DIRECTORY / "strew_control_driver")
    parser.add_argument("--data-directory", type=Path, default=Path("/dev/shm"), help="the parent of the logs")
    parser.add_argument("--keep-data", action="store_true", help="keep the logs")
    parser.add_argument("--node-ports", type=int, default=MAX_NODE_COUNT, help="the most nodes of this host")
    options = parser.parse_args()
    host, _, port = options.listen.rpartition(":")

    class RequestHandler(xmlrpc.server.SimpleXMLRPCRequestHandler):
        rpc_paths = (derive_rpc_path(options.key_file),)

    with (create_data_directory(options) as directory, reserve_ports(options.node_ports) as first_port,
          xmlrpc.server.SimpleXMLRPCServer((host, int(port)), RequestHandler, False, allow_none=True) as server):
        stand_ins = StandInHost(directory, options.driver, options.key_file, host, first_port, None)
        for name in ("start_stand_ins", "send_signal", "kill_processes", "encode_event_counts", "finish_run"):
            server.register_function(getattr(stand_ins, name))
        print("listening", flush=True)
        try:
            while not stand_ins.is_finished:
                server.handle_request()
        finally:
            stand_ins.kill_processes("")


if __name__ == "__main__":
    main()
