"""The steps of the benchmarks on separate machines run in their documented order. Each host is a loopback address."""

import contextlib
import json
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
def controllers():
    return [CONTROLLER]


@pytest.fixture
def run_steps(strew_binary, data_directory, controllers):
    """Returns a function that runs (host, arguments) pairs at once, and returns their output."""
    run_tool(strew_binary, "init", data_directory / "config", "--controllers", ",".join(controllers),
             "--machines", len(NODES))
    config_path = data_directory / "config" / "strew.toml"
    config_path.write_text(config_path.read_text().replace('# encryption = "remote"', 'encryption = "always"'))
    for host in HOSTS:
        shutil.copytree(data_directory / "config", data_directory / host)

    def run_step(host, arguments):
        return run_tool(sys.executable, "-m", "bench.multi_host", *arguments.split(), "--host", host, "--listen-host",
                        host, "--directory", data_directory / host, "--binary-directory", strew_binary.parent,
                        "--etcd-directory", data_directory / host / "etcd", "--output-directory", data_directory,
                        cwd=REPOSITORY_ROOT)

    def run(*steps):
        with ThreadPoolExecutor(len(steps)) as pool:
            return "".join(pool.map(lambda step: run_step(*step), steps))

    yield run
    for path in data_directory.glob("*/*.process"):
        with contextlib.suppress(ProcessLookupError):
            os.kill(json.loads(path.read_text())["pid"], signal.SIGKILL)


@pytest.mark.long
def test_rebuild_is_broken_down_and_volumes_return_after_a_restart(run_steps):
    node_counts = dict.fromkeys(NODES[:-1], 1) | {NODES[0]: 2}
    run_steps((CONTROLLER, "start-controller"),
              *((host, f"start-node --nodes {count} --disks 1 --disk-mib 512") for host, count in node_counts.items()))
    run_steps((GATEWAY_HOST, f"start-gateways --victims {NODES[0]} --gateways 2 --volumes 2 --cold-mib 256 "
                             "--cold-rate 100"))
    times = f"--fault-time {int(time.time()) + 15} --end-time {int(time.time()) + 35}"
    run_steps((CONTROLLER, f"poll-repair {times}"), (GATEWAY_HOST, f"run-load --iops 100 {times}"),
              *((host, f"sample-node --victim {NODES[0]} --bandwidth-divisor 200 {times}") for host in node_counts))
    report = run_steps((CONTROLLER, "report"))
    assert f"{len(NODES)} machines rebuilt " in report
    assert "0 failed requests" in report
    assert f"Of {len(NODES) - 1} disks, " in report and "The links' limit is " in report
    assert "| Has stored its last fragment | " in report

    run_steps((GATEWAY_HOST, "start-load --iops 100"))
    assert "the largest gateway had " in run_steps((GATEWAY_HOST, "print-gateway-usage"))
    times = f"--fault-time {int(time.time()) + 10} --end-time {int(time.time()) + 12}"
    assert "all volumes answered" in run_steps(*((host, f"restart-processes {times}") for host in HOSTS))
    assert run_steps((GATEWAY_HOST, "stop-load --label restart")).startswith("0 wrong blocks")
    assert f"cold {256 << 20} bytes are right" in run_steps((GATEWAY_HOST, "verify-volumes"))


@pytest.mark.long
@pytest.mark.parametrize("controllers", [NODES[:3]], ids=["3 controllers"])
def test_stand_ins_on_several_hosts_return_after_a_stopped_leader_and_a_power_loss(run_steps, controllers):
    def run_on_all_hosts(step, seconds):
        times = f"--fault-time {int(time.time()) + 5} --end-time {int(time.time()) + 5 + seconds}"
        return run_steps(*((host, f"{step} {times}") for host in hosts))

    hosts, size = NODES[:7], f"--machines {len(NODES)}"
    run_steps(*((host, "start-etcd") for host in controllers))
    run_steps((controllers[0], f"fill-catalog {size}"))
    run_steps(*((host, "start-controller") for host in controllers))
    output = run_steps(*((host, f"start-stand-ins {size} --role {role} --share-index {index % 2} --share-count 2")
                         for index, (host, role) in enumerate(zip(hosts[3:], 2 * ["nodes"] + 2 * ["gateways"]))))
    assert output.count(f"gateway.serving={4 * len(NODES)} after ") == 2
    run_steps((controllers[0], "wait-for-health"))
    output = run_on_all_hosts(f"overload-leader --victim {hosts[3]}", 2)
    assert "leader_thread_cores=" in output and "node.range_repaired=" in output
    assert run_on_all_hosts("stop-leader", 5).count("gateway.term_changed=") == 4
    assert run_on_all_hosts("restart-stand-ins", 2).count(f"gateway.guest_served={100 * len(NODES)} after ") == 2
