"""A `strew local` cluster, controlled through documented commands, its disk files and signals to its processes."""

import json
import os
import shutil
import signal
import subprocess
import time
import tomllib
import urllib.request
from pathlib import Path

GATEWAY_COUNT = 3
DISK_GRACE_SECONDS = 8
MACHINE_GRACE_SECONDS = 15
COMMAND_TIMEOUT_SECONDS = 240


class CheckFailure(Exception):
    """The cluster violated a promise in a way that prevents the run from continuing."""


def wait_until(predicate, describe_failure, timeout_seconds=240):
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise CheckFailure(f"progress: timeout after {timeout_seconds} s: {describe_failure()}")
        time.sleep(0.2)
    return result


class Cluster:
    def __init__(self, release, binary, directory):
        """The processes run from `binary`, which is a copy of `release` until an upgrade replaces it."""
        self.current_release, self.next_release = release, release.with_name("strew_next_release")
        self.binary = binary
        self.directory = Path(directory)
        self.paused_names = set()
        self.stopped_names = set()
        self.faulty_disk_paths = set()
        self.install_release(release)

    def install_release(self, release):
        """Replaces the binary as a package manager does, which restarts nothing."""
        Path(shutil.copy(release, self.binary.with_suffix(".new"))).replace(self.binary)
        self.installed_release = release

    def try_command(self, *arguments, token=None):
        variables = {"STREW_CONFIG": str(self.directory / "strew.toml")} | ({"STREW_TOKEN": token} if token else {})
        return subprocess.run(
            [str(argument) for argument in (self.binary, *arguments)], capture_output=True, text=True,
            env=os.environ | variables, timeout=COMMAND_TIMEOUT_SECONDS)

    def run_command(self, *arguments, token=None):
        result = self.try_command(*arguments, token=token)
        if result.returncode:
            raise CheckFailure(f"command: {result.args} exited with {result.returncode}: {result.stderr[-2000:]}")
        return result.stdout

    def retry_command(self, *arguments):
        """Repeats a command that may be refused temporarily, and returns its output."""
        results = []

        def try_once():
            results.append(self.try_command(*arguments))
            return results[-1].returncode == 0

        wait_until(try_once, lambda: f"{results[-1].args}: {results[-1].stderr[-2000:]}")
        return results[-1].stdout

    def query(self, *arguments):
        return json.loads(self.retry_command(*arguments, "--json"))

    def run_local_command(self, command, *arguments):
        return self.run_command("local", command, self.directory, *arguments)

    def create(self, machine_count, code, base_port, settings):
        self.run_local_command(
            "up", "--machines", machine_count, "--disks-per-machine", 2, "--disk-size", "128M",
            "--nbd-transport", "tcp",
            "--gateways", GATEWAY_COUNT, "--disk-grace-period", f"{DISK_GRACE_SECONDS}s",
            "--machine-grace-period", f"{MACHINE_GRACE_SECONDS}s",
            "--set", f"gateway.code={code}", "--set", "gateway.merge_age=10s",
            "--set", "controller.rebalance_delay=2s", *(f"--set={setting}" for setting in settings),
            *(["--base-port", base_port] if base_port else []))

    def shut_down(self):
        self.resume_processes()
        self.run_local_command("down")

    def list_processes(self):
        return json.loads(self.run_local_command("list", "--json"))

    def get_names(self, role):
        return [process["name"] for process in self.list_processes() if process["role"] == role]

    def get_exited_names(self):
        return {process["name"] for process in self.list_processes() if process["pid"] is None}

    def send_signal(self, names, signal_number):
        for process in self.list_processes():
            if process["name"] in names and process["pid"] is not None:
                descriptor = os.pidfd_open(process["pid"])
                try:
                    # The PID may have been reused since the listing.
                    if bytes(self.directory) in Path(f"/proc/{process['pid']}/cmdline").read_bytes():
                        signal.pidfd_send_signal(descriptor, signal_number)
                finally:
                    os.close(descriptor)

    def kill_processes(self, names, signal_number=signal.SIGKILL):
        self.stopped_names.update(names)
        self.send_signal(names, signal_number)
        self.resume_processes(names)
        wait_until(lambda: self.get_exited_names() >= set(names), lambda: f"{names} did not exit")

    def start_processes(self, names):
        if names:
            self.run_local_command("start", *sorted(names))
            self.stopped_names.difference_update(set(names))

    def pause_processes(self, names):
        self.paused_names.update(names)
        self.send_signal(names, signal.SIGSTOP)

    def resume_processes(self, names=None):
        names = set(self.paused_names if names is None else names)
        self.send_signal(names & self.paused_names, signal.SIGCONT)
        self.paused_names -= names

    def set_disk_fault(self, path, fault):
        self.run_local_command("fault", path, fault)
        (self.faulty_disk_paths.discard if fault == "resume" else self.faulty_disk_paths.add)(path)

    def set_partition(self, sources, targets, is_one_way):
        self.run_local_command(
            "partition", "--from", ",".join(sources), "--to", ",".join(targets), *(["--one-way"] if is_one_way else []))

    def end_faults(self):
        self.run_local_command("heal")
        for path in sorted(self.faulty_disk_paths):
            self.set_disk_fault(path, "resume")
        self.resume_processes()
        self.start_processes(self.stopped_names)

    def list_disks(self, state=None):
        return sorted((disk for disk in self.query("disk", "list") if state in (None, disk["state"])),
                      key=lambda disk: disk["path"])

    def get_disk_files(self, node):
        return sorted((self.directory / node).glob("disk*"))

    def get_uris(self, volume):
        return [self.retry_command("volume", "uri", volume, "--gateway", gateway).strip()
                for gateway in self.get_names("gateway")]

    def acknowledge_possible_losses(self):
        config = tomllib.loads((self.directory / "strew.toml").read_text())
        request = urllib.request.Request(
            f"http://{config['cluster']['api_addresses'][0]}/v1/possible-losses", data=b"{}", method="DELETE",
            headers={"Authorization": f"Bearer {self.run_command('api-token').strip()}"})
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60).close()
