"""The state that scenarios share: the cluster, the volumes under load, the history and the violations."""

import contextlib
import random
import subprocess
import sys
import time
from pathlib import Path

from tests.system.independent.client import BlockingClient
from tests.system.independent.cluster import CheckFailure, wait_until
from tests.system.independent.history_file import HistoryWriter, Window

REPOSITORY_ROOT = Path(__file__).resolve().parents[3]
VOLUME_SIZES = {"large": "160M", "medium": "64M", "small": "8M"}
REBUILD_TIMEOUT_SECONDS = 15 * 60


class Harness:
    def __init__(self, cluster, history_directory, seed):
        self.cluster = cluster
        self.history_directory = history_directory
        self.history = HistoryWriter(history_directory)
        self.unchecked_history = HistoryWriter(Path(history_directory) / "unchecked")
        self.generator = random.Random(seed)
        self.uris = {}
        self.recorders = {}
        self.snapshots = []
        self.violations = []
        self.name_count = 0

    def log(self, message):
        print(f"{time.strftime('%H:%M:%S', time.gmtime())} {time.monotonic():.3f} {message}", flush=True)

    def report_violation(self, message):
        self.log(f"VIOLATION {message}")
        self.violations.append(message)

    def generate_name(self, prefix):
        self.name_count += 1
        return f"{prefix}{self.name_count}"

    def sleep_between(self, min_seconds, max_seconds):
        time.sleep(self.generator.uniform(min_seconds, max_seconds))

    def choose_processes(self, role, count):
        return self.generator.sample(self.cluster.get_names(role), count)

    def find_owner(self, volume):
        """Returns the gateway that serves `volume`, or the first gateway if it is detached."""
        return self.cluster.query("volume", "show", volume)["gateway"].partition("/")[0] or "gateway0"

    @contextlib.contextmanager
    def record_window(self, name, permitted_errors=(), is_below_write_quorum=False):
        start = time.monotonic()
        try:
            yield
        finally:
            self.history.append(Window(name, start, time.monotonic(), list(permitted_errors), is_below_write_quorum))

    def create_volumes(self):
        for volume, size in VOLUME_SIZES.items():
            self.cluster.run_command("volume", "create", volume, "--size", size)
            self.uris[volume] = self.cluster.get_uris(volume)
            with self.open_client(volume) as client:
                client.scan_volume("write")

    def open_client(self, volume):
        return BlockingClient(volume, self.generator.sample(self.uris[volume], len(self.uris[volume])), self.history)

    def start_load(self, volumes=None):
        for volume in volumes or self.uris:
            if volume not in self.recorders:
                self.recorders[volume] = subprocess.Popen(
                    [sys.executable, "-m", "tests.system.independent.recorder", self.history_directory, volume,
                     *self.uris[volume], "--duration", "inf", "--final-read-timeout", "0",
                     "--seed", str(self.generator.getrandbits(32))], cwd=REPOSITORY_ROOT, stdout=subprocess.PIPE)
                # The first line follows the installation of the SIGTERM handler.
                self.recorders[volume].stdout.readline()

    def stop_load(self, volumes=None):
        recorders = {volume: self.recorders.pop(volume) for volume in list(volumes or self.recorders)}
        for recorder in recorders.values():
            recorder.terminate()
        for volume, recorder in recorders.items():
            recorder.communicate()
            if recorder.returncode:
                self.report_violation(f"coverage: the recorder of volume {volume} exited with {recorder.returncode}")

    def read_all_volumes(self):
        for volume in self.uris:
            with self.open_client(volume) as client:
                client.scan_volume()

    def probe_volumes(self):
        """Requires a successful write and read on each volume."""
        for volume in self.uris:
            with self.open_client(volume) as client:
                client.execute_until_success("write", 0, 8)
                client.execute_until_success("read", 0, 8)

    def wait_for_full_redundancy(self, may_report_possible_loss=False):
        """`may_report_possible_loss` is for faults that destroy slices of a dead gateway's unacknowledged batch."""
        def is_healthy():
            status = self.cluster.query("status")
            if any("possibl" in problem.lower() for problem in status["problems"]):
                if not may_report_possible_loss:
                    raise CheckFailure(f"P2: status reports a possible loss: {status['problems']}")
                self.log(f"acknowledging {status['problems']}")
                self.cluster.acknowledge_possible_losses()
            return status["health"] == "ok"

        wait_until(is_healthy, lambda: f"health is not ok: {self.cluster.query('status')}", REBUILD_TIMEOUT_SECONDS)

    def wait_for_idle_repair(self):
        def is_idle():
            progress = self.cluster.query("repair", "status")
            return progress["state"] == "idle" and progress["rebalance_state"] == "idle"

        wait_until(is_idle, lambda: f"repair is not idle: {self.cluster.query('repair', 'status')}")

    def recover(self, may_report_possible_loss=False):
        """Ends all faults, and requires that I/O and full redundancy return without an operator."""
        if crashed_names := self.cluster.get_exited_names() - self.cluster.stopped_names:
            raise CheckFailure(f"crash: {sorted(crashed_names)} exited without a signal")
        self.cluster.end_faults()
        self.probe_volumes()
        # Status shows a silent gateway only after 4 s.
        time.sleep(4.5)
        self.wait_for_full_redundancy(may_report_possible_loss)

    def verify_disks(self):
        """Stops the load, and requires that health `ok` implies a successful `strew verify`."""
        self.stop_load()
        # Status shows an incomplete write only after about a second.
        time.sleep(2)
        self.wait_for_full_redundancy()
        result = self.cluster.try_command("verify", "--json")
        if result.returncode:
            self.report_violation(f"verify: failed at health ok: {result.stdout[-2000:]} {result.stderr[-500:]}")

    def expect_no_failed_disks(self, cause):
        if failed_ids := [disk["id"] for disk in self.cluster.list_disks("failed")]:
            self.report_violation(f"F2: healthy disks {failed_ids} are failed after {cause}")

    def remove_failed_disks(self):
        for disk in self.cluster.list_disks("failed"):
            self.cluster.retry_command("disk", "remove", disk["id"])
