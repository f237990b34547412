"""Faults and changes of membership for a `strew local` cluster. Each fault is a context manager, and is logged."""

import contextlib
import json
import os
import random
import signal
import time
from dataclasses import asdict
from pathlib import Path

from bench.local_cluster import MIB, open_processes, wait_until
from tests.system.acceptance.record import FAULT_MARGIN_SECONDS, Fault
from tests.system.acceptance.repair_rules import COUNTER_DELAY_SECONDS

RECOVERY_TIMEOUT_SECONDS = 900
MIN_SAMPLING_SECONDS = 5


def measure_seconds(function, *arguments):
    start = time.monotonic()
    function(*arguments)
    return time.monotonic() - start


class FaultInjector:
    def __init__(self, cluster, log_file, record_path, seed):
        self.cluster, self.random = cluster, random.Random(seed)
        self._log_file, self._record_path = log_file, record_path

    def choose_processes(self, role, count):
        return self.random.sample(sorted(self.cluster.get_pids(role)), count)

    def get_owner(self, volume):
        return self.cluster.api.get(f"/v1/volumes/{volume}")["gateway"] or self.choose_processes("gateway", 1)[0]

    def choose_disk(self, machine):
        return self.random.choice([disk for disk in self.cluster.get_disks().values()
                                   if disk["machine"] == machine and disk["state"] == "up"])

    @contextlib.contextmanager
    def log_fault(self, kind, names, role=None, disk_id=None):
        """Yields a list for the durations of the transitions into and out of the fault."""
        start, transitions = time.time(), [0, 0]
        print(f"{start:.1f} {kind} {' '.join(names)} {disk_id or ''}", flush=True)
        try:
            yield transitions
        finally:
            end = time.time()
            for name in names:
                fault = Fault(kind, role or name.rstrip("0123456789"), name, start, end, disk_id, transitions)
                print(json.dumps(asdict(fault)), file=self._log_file, flush=True)

    @contextlib.contextmanager
    def kill_processes(self, names, kind="kill"):
        """With kind "erase", the nodes return with empty disks."""
        with self.log_fault(kind, names) as transitions:
            transitions[0] = measure_seconds(self.cluster.kill_processes, names)
            for name in names if kind == "erase" else ():
                for path in (self.cluster.directory / name).glob("disk*"):
                    size_bytes = path.stat().st_size
                    os.truncate(path, 0)
                    os.truncate(path, size_bytes)
            yield
            transitions[1] = measure_seconds(self.cluster.start_processes, names)

    @contextlib.contextmanager
    def pause_processes(self, names):
        with open_processes(names, self.cluster.get_pids) as processes, self.log_fault("pause", names):
            processes.send_signal(signal.SIGSTOP)
            try:
                yield
            finally:
                processes.send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def isolate_processes(self, names):
        """Blocks one direction or both."""
        others = [entry["name"] for entry in self.cluster.query_list("local", "list", self.cluster.directory)
                  if entry["role"] != "etcd" and entry["name"] not in names]
        sides = self.random.sample([",".join(names), ",".join(others)], 2)
        with self.log_fault("partition", names):
            self.cluster.run_command("local", "partition", self.cluster.directory, "--from", sides[0], "--to", sides[1],
                                     *self.random.choice([(), ("--one-way",)]))
            yield
            self.cluster.run_command("local", "heal", self.cluster.directory)

    @contextlib.contextmanager
    def impair_disk(self, disk, fault):
        """`fault` is pause, slow, fail or corrupt. After the last two, the disk stays failed."""
        with self.log_fault(f"disk_{fault}", [disk["machine"]], disk_id=disk["id"]):
            if fault == "corrupt":
                with open(disk["path"], "r+b") as disk_file:
                    for _ in range(2000):
                        offset = self.random.randrange(4 * MIB, disk["capacity_bytes"])
                        os.pwrite(disk_file.fileno(), self.random.randbytes(8), offset)
            else:
                self.cluster.inject_fault(disk["path"], fault)
            yield
            self.cluster.inject_fault(disk["path"], "fail" if fault in ("fail", "corrupt") else "resume")

    def wait_for_redundancy(self):
        def is_detected():
            return all(disk["state"] == "failed" for disk in self.cluster.get_disks().values() if disk["id"] in ids)

        faults = map(json.loads, Path(self._log_file.name).read_text().splitlines())
        ids = {fault["disk_id"] for fault in faults if fault["kind"] in ("disk_fail", "disk_corrupt")}
        self.cluster.wait_for_health("ok", RECOVERY_TIMEOUT_SECONDS)
        wait_until(is_detected, f"disks {ids} are failed")
        self.cluster.wait_for_health("ok", RECOVERY_TIMEOUT_SECONDS)

    def wait_for_rebalance(self):
        wait_until(lambda: self.cluster.api.get("/v1/repair")["rebalance_state"] == "idle", "the rebalance has ended",
                   RECOVERY_TIMEOUT_SECONDS)
        self.wait_for_redundancy()

    def wait_for_samples(self):
        """Separates two phases by the samples that repair_rules.find_episodes needs. A sample can take seconds."""
        def wait_for_sample(min_start):
            """Returns the end of the first sample with idle repair that starts after `min_start`."""
            line = ""
            while time.time() < start + RECOVERY_TIMEOUT_SECONDS:
                line += record_file.readline()
                if not line.endswith("\n"):
                    time.sleep(0.1)
                    continue
                event, line = json.loads(line), ""
                if event["type"] == "sample" and event["start"] > min_start and event["repair_state"] == "idle":
                    return event["end"]
            raise TimeoutError(f"no sample with idle repair within {RECOVERY_TIMEOUT_SECONDS} s")

        start = time.time()
        with self._record_path.open() as record_file:
            end = wait_for_sample(wait_for_sample(start) + COUNTER_DELAY_SECONDS)
        time.sleep(max(end + FAULT_MARGIN_SECONDS, start + MIN_SAMPLING_SECONDS, now := time.time()) - now)

    def change_membership(self, *arguments):
        with self.log_fault(arguments[1], ["cluster"], role="operator"):
            self.cluster.run_command(*arguments)

    def replace_unused_disks(self):
        """Removes the failed and drained disks, and gives their machines new ones."""
        for disk in self.cluster.get_disks().values():
            if disk["state"] in ("failed", "drained"):
                wait_until(lambda: self.cluster.try_command("disk", "remove", disk["id"]).returncode == 0
                           or disk["id"] not in self.cluster.get_disks(), f"disk {disk['id']} is removed")
                siblings = [other for other in self.cluster.get_disks().values() if other["machine"] == disk["machine"]]
                if all(other["path"] != disk["path"] for other in siblings):  # An erased disk returns at its path.
                    os.truncate(disk["path"], 0)
                if sum(other["state"] == "up" for other in siblings) < self.cluster.shape.disks_per_machine:
                    self.change_membership("local", "add-disk", self.cluster.directory, disk["machine"])
