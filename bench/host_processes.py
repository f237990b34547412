"""The processes of one host of bench.multi_host. They outlive each step, so files record their commands and PIDs."""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import time
from collections.abc import Collection
from pathlib import Path

from bench.local_cluster import ClusterShape, LocalCluster, open_processes, wait_until

START_TIMEOUT_SECONDS = 300
# Guests survive a power loss, in order to check their data. A node's stand-in has its disks' state in memory.
SURVIVOR_PREFIXES = ("guests", "load", "nodes")


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


class HostProcesses:
    """`options.directory` has the host's copy of the config, its disks and its logs."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.name: str = options.host
        self.directory: Path = options.directory
        self.cluster = LocalCluster(options.binary_directory / "strew", self.directory, ClusterShape(), 0)

    def get_output_path(self, name: str) -> Path:
        return self.directory / f"{name}.out"

    def start_process(self, name: str, *command: object) -> None:
        arguments = list(map(str, command))
        self.cluster.get_log_path(name).parent.mkdir(exist_ok=True)
        with self.cluster.get_log_path(name).open("a") as log_file, self.get_output_path(name).open("w") as output:
            process = subprocess.Popen(arguments, stdin=subprocess.DEVNULL, stdout=output, stderr=log_file)
        with (self.directory / f"{name}.process").open("w") as record_file:
            json.dump({"pid": process.pid, "command": arguments}, record_file)
            record_file.flush()
            os.fsync(record_file.fileno())

    def start_role(self, role: str, name: str, port: int, *arguments: object) -> None:
        self.start_process(name, self.cluster.binary, role, "--config", self.cluster.config_path, "--name", name,
                           "--listen", f"{self.options.listen_host}:{port}", "--advertise", f"{self.name}:{port}",
                           *arguments)

    def read_commands(self) -> dict[str, list[str]]:
        return {path.stem: json.loads(path.read_text())["command"] for path in self.directory.glob("*.process")}

    def list_running_processes(self, name_prefix: str = "") -> dict[str, int]:
        """Maps names to PIDs. A PID that another command has reused is left out."""
        pids = {}
        for path in self.directory.glob(f"{name_prefix}*.process"):
            record = json.loads(path.read_text())
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                if Path(f"/proc/{record['pid']}/cmdline").read_text().split("\0")[:-1] == record["command"]:
                    pids[path.stem] = record["pid"]
        return pids

    def signal_processes(self, names: Collection[str], signal_number: signal.Signals) -> None:
        with open_processes(names, self.list_running_processes) as processes:
            processes.send_signal(signal_number)

    def wait_for_exits(self, names: Collection[str]) -> None:
        wait_until(lambda: self.list_running_processes().keys().isdisjoint(names), f"{names} have exited",
                   2 * START_TIMEOUT_SECONDS)

    def kill_processes(self, names: Collection[str]) -> None:
        with open_processes(names, self.list_running_processes) as processes:
            processes.send_signal(signal.SIGKILL)
            processes.wait_for_exit()

    def restart_servers(self) -> None:
        commands = {name: command for name, command in self.read_commands().items()
                    if not name.startswith(SURVIVOR_PREFIXES)}
        node_stand_ins = self.list_running_processes("nodes")
        sleep_until(self.options.fault_time)
        self.signal_processes(node_stand_ins, signal.SIGUSR2)
        self.kill_processes(commands.keys() & self.list_running_processes())
        sleep_until(max(self.options.end_time, time.time() + 1))  # Two pending signals would be merged.
        self.signal_processes(node_stand_ins, signal.SIGUSR2)
        for name, command in commands.items():
            self.start_process(name, *command)
