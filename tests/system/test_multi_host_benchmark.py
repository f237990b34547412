"""The steps of the main job on separate machines run in their documented order. Each host is a loopback address."""

import contextlib
import os
import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from bench.local_cluster import REPOSITORY_ROOT
from support import run_tool

SUBNET = f"127.{os.getpid() // 256 % 254 + 1}.{os.getpid() % 256}"
CONTROLLER, GATEWAY_HOST, *NODES = (f"{SUBNET}.{index}" for index in range(1, 16))
HOSTS = [CONTROLLER, GATEWAY_HOST, *NODES]


@pytest.fixture
def run_steps(strew_binary, data_directory):
    """Returns a function that runs (host, arguments) pairs at once, and returns their output."""
    run_tool(strew_binary, "init", data_directory / "config", "--controllers", CONTROLLER, "--machines", len(NODES))
    config_path = data_directory / "config" / "strew.toml"
    config_path.write_text(config_path.read_text().replace('# encryption = "remote"', 'encryption = "always"'))
    for host in HOSTS:
        shutil.copytree(data_directory / "config", data_directory / host)

    def run_step(host, arguments):
        return run_tool(sys.executable, "-m", "bench.multi_host", *arguments.split(), "--host", host, "--listen-host",
                        host, "--directory", data_directory / host, "--binary-directory", strew_binary.parent,
                        "--etcd-directory", data_directory / "etcd", "--output-directory", data_directory,
                        cwd=REPOSITORY_ROOT)

    def run(*steps):
        with ThreadPoolExecutor(len(steps)) as pool:
            return "".join(pool.map(lambda step: run_step(*step), steps))

    yield run
    for path in data_directory.glob("*/*.pid"):
        with contextlib.suppress(ProcessLookupError):
            os.kill(int(path.read_text()), signal.SIGKILL)


@pytest.mark.long
def test_rebuild_is_broken_down_and_volumes_return_after_a_restart(run_steps):
    run_steps((CONTROLLER, "start-controller"), *((node, "start-node --disks 1 --disk-mib 512") for node in NODES))
    run_steps((GATEWAY_HOST, f"start-gateways --victims {NODES[0]} --gateways 2 --volumes 2 --cold-mib 256 "
                             "--cold-rate 100"))
    times = f"--fault-time {int(time.time()) + 15} --end-time {int(time.time()) + 35}"
    run_steps((CONTROLLER, f"poll-repair {times}"), (GATEWAY_HOST, f"run-load --iops 100 {times}"),
              *((node, f"sample-node --victim {NODES[0]} --bandwidth-divisor 200 {times}") for node in NODES))
    report = run_steps((CONTROLLER, "report"))
    assert f"{len(NODES)} machines rebuilt " in report
    assert "0 failed requests" in report
    assert "| Has stored its last fragment | " in report

    times = f"--fault-time {int(time.time()) + 10} --end-time {int(time.time()) + 12}"
    assert "all volumes answered" in run_steps(*((host, f"restart-processes {times}") for host in HOSTS))
    assert f"cold {256 << 20} bytes are right" in run_steps((GATEWAY_HOST, "verify-volumes"))
