"""Runs the recorder against a local cluster under the fault schedule, and checks the record."""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from bench.local_cluster import BINARY_DIRECTORY, MIB, ClusterShape, CommandError, LocalCluster, reserve_ports
from tests.system.acceptance import checker, schedule
from tests.system.acceptance.local_faults import FaultInjector
from tests.system.acceptance.monitors import record_monitors
from tests.system.vhost_bridge import apply_test_frontend

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[3]
PORT_COUNT = 40


def build_recorder_command(cluster, record_path, scale_mib):
    return [sys.executable, "-m", "tests.system.acceptance.recorder", record_path, f"--binary={cluster.binary}",
            f"--config={cluster.config_path}", f"--scale={scale_mib}",
            *(f"--gateway={name}={address}" for name, address in cluster.get_nbd_addresses().items())]


def record_schedule(injector, recorder_command, run_schedule):
    """Ends by destroying 4 machines at full redundancy, and reading everything again."""
    with subprocess.Popen(recorder_command, cwd=REPOSITORY_DIRECTORY, stdout=subprocess.PIPE) as recorder:
        try:
            if recorder.stdout.readline():
                time.sleep(2)
                run_schedule(injector)
        finally:
            recorder.terminate()
    if recorder.returncode:
        raise CommandError(f"the recorder exited with {recorder.returncode}")
    processes = injector.cluster.query_list("local", "list", injector.cluster.directory)
    if exited := [process["name"] for process in processes if not process["pid"]]:
        raise CommandError(f"processes exited by themselves: {exited}")
    with injector.kill_processes(injector.choose_processes("node", 4), "erase"):
        subprocess.run([*recorder_command, "--rescan"], cwd=REPOSITORY_DIRECTORY)


def record_local_run(binary, output_directory, scale_mib, seed, run_schedule, settings=(), base_port=None):
    """Returns the record. `output_directory` receives it, the fault log and the logs of all processes."""
    output_directory.mkdir(parents=True, exist_ok=True)
    record_path, fault_log_path = output_directory / "record.jsonl", output_directory / "faults.jsonl"
    shape = ClusterShape(12, 2, 4 * scale_mib * MIB, 2, settings)
    has_large_tmpfs = shutil.disk_usage("/dev/shm").free > 64 * shape.disk_size_bytes
    parent = os.environ.get("STREW_TEST_DIRECTORY", "/dev/shm" if has_large_tmpfs else None)
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="strew-acceptance-", dir=parent))
        cluster = LocalCluster(binary, Path(directory) / "cluster", shape,
                               base_port or stack.enter_context(reserve_ports(PORT_COUNT)))
        stack.callback(shutil.copytree, cluster.directory / "logs", output_directory / "logs", dirs_exist_ok=True)
        stack.callback(cluster.try_command, "local", "down", cluster.directory)
        cluster.start()
        cluster = stack.enter_context(apply_test_frontend(cluster))
        injector = FaultInjector(cluster, stack.enter_context(fault_log_path.open("w")), record_path, seed)
        try:
            with record_monitors(cluster, record_path):
                record_schedule(injector, build_recorder_command(cluster, record_path, scale_mib), run_schedule)
        except (TimeoutError, CommandError, KeyError) as error:  # KeyError: the target of a fault had exited.
            with record_path.open("a") as record_file:
                print(json.dumps({"type": "failure", "message": repr(error)}), file=record_file)
    return checker.load_record(record_path, fault_log_path)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=BINARY_DIRECTORY / "strew")
    parser.add_argument("--output-directory", type=Path, default=BINARY_DIRECTORY.parent / "acceptance")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=300, help="seconds of random faults after the fixed phases")
    parser.add_argument("--scale", type=int, default=48, help="MiB; the disks take up to 200 times as much")
    parser.add_argument("--base-port", type=int, help=f"the first of {PORT_COUNT} ports")
    arguments = parser.parse_args()
    report = checker.check_record(record_local_run(
        arguments.binary.resolve(), arguments.output_directory.resolve(), arguments.scale, arguments.seed,
        lambda injector: schedule.run_full_schedule(injector, arguments.duration), base_port=arguments.base_port),
        checker.UNTIMED_RULES + checker.TIMED_RULES + checker.MONITOR_RULES)
    print(checker.format_report(report))
    sys.exit(1 if report.violations else 0)


if __name__ == "__main__":
    main()
