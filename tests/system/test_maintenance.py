"""Reboots, whose command returns before the machine is down, and the labels with which nodes start."""

import contextlib
import json
import re
import signal
import subprocess
from pathlib import Path

import pytest

from bench.fault_injection import kill_and_restart
from bench.load_generator import MIXED_LOAD
from bench.local_cluster import MIB, REPOSITORY_ROOT, wait_until
from inspection import fetch_metrics, wait_for_problem
from manual import read_shell_block, run_shell_block
from support import assert_fully_redundant, assert_refused, connect_nbd, create_filled_load, run_in_background

# The node stops 2 s after the command has returned. Each machine logs when it is asked to reboot and when it starts.
ASYNCHRONOUS_REBOOT = """
echo "reboot $1" >> reboots.log
directory=$(dirname "$STREW_CONFIG")
pid=$(strew local list "$directory" --json | jq ".[] | select(.name == \\"$1\\") | .pid")
(
  sleep 2
  kill "$pid"
  until [ "$(strew local list "$directory" --json | jq "any(.pid == $pid)")" = false ]; do sleep 0.1; done
  echo "start $1" >> reboots.log
  strew local start "$directory" "$1"
) > /dev/null 2>&1 &
exit 255
"""

# The first machine's node crashes and restarts before the remote command runs. Its reboot takes effect 5 s after the
# command has returned. The loop ends at the second machine.
CRASH_BEFORE_REBOOT = """
machine=$1 directory=$(dirname "$STREW_CONFIG")
hash -p "$(readlink -f "$(command -v strew)")" strew  # The link may be deleted before the reboot.
echo "reboot $machine" >> reboots.log
[ "$(wc -l < reboots.log)" = 1 ] || exit 1
get_pid() { strew local list "$directory" --json | jq ".[] | select(.name == \\"$machine\\") | .pid // 0"; }
stop_node() {
  [ "$(get_pid)" = 0 ] || kill "-$1" "$(get_pid)"
  until [ "$(get_pid)" = 0 ]; do sleep 0.1; done
}
start_node() { strew local start "$directory" "$machine"; }
systemctl() {
  if [ "$1" = stop ]; then stop_node TERM; return; fi
  (sleep 5; stop_node TERM; echo "start $machine" >> reboots.log; start_node) > /dev/null 2>&1 &
}
stop_node KILL
start_node
strew machine check-stop "$machine" --wait
eval "${*:2}"
"""


def get_machines(cluster):
    return {machine["name"]: machine for machine in cluster.query_list("machine", "list")}


def start_command(cluster, *arguments):
    return run_in_background(cluster.binary, "--config", cluster.config_path, *arguments, "--json",
                             stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


@contextlib.contextmanager
def restart_node_with(cluster, name, options):
    arguments = Path(f"/proc/{cluster.get_pids()[name]}/cmdline").read_text().split("\0")[:-1]
    for option, value in options.items():
        arguments[arguments.index(option) + 1] = value
    cluster.kill_processes([name])
    with run_in_background(*arguments, stderr=subprocess.DEVNULL):
        yield


@pytest.mark.slow
def test_documented_loop_reboots_one_machine_at_a_time(cluster, data_directory):
    load = create_filled_load(cluster, 1, 16 * MIB)
    names = list(get_machines(cluster))
    loop = read_shell_block("upgrades.md", "Rebooting the storage machines")
    result = run_shell_block(cluster, loop, data_directory, {"ssh": ASYNCHRONOUS_REBOOT})
    assert result.returncode == 0, result.stderr
    assert (data_directory / "reboots.log").read_text().splitlines() == [
        f"{event} {name}" for name in names for event in ("reboot", "start")]
    assert not any(machine["is_in_maintenance"] for machine in get_machines(cluster).values())
    assert_fully_redundant(cluster)
    load.verify_volumes()


@pytest.mark.slow
def test_documented_loop_reboots_one_rack_at_a_time_under_load(start_cluster, data_directory):
    cluster = start_cluster(machine_count=18, settings=("local.racks=6",))
    load = create_filled_load(cluster, 1, 16 * MIB)
    racks = cluster.query_list("rack", "list")
    loop = read_shell_block("upgrades.md", "Rebooting a rack at a time")
    with load.start("--rate", 50, *MIXED_LOAD) as run:
        result = run_shell_block(cluster, loop, data_directory, {"ssh": ASYNCHRONOUS_REBOOT})
        assert result.returncode == 0, result.stderr
        run.stop()
    lines = (data_directory / "reboots.log").read_text().splitlines()
    assert [len(rack["machines"]) for rack in racks] == [3] * 6
    assert [sorted(lines[index:index + 6]) for index in range(0, len(lines), 6)] == [
        sorted(f"{event} {name}" for name in rack["machines"] for event in ("reboot", "start")) for rack in racks]
    assert not any(machine["is_in_maintenance"] for machine in get_machines(cluster).values())
    assert_fully_redundant(cluster)
    load.verify_volumes()


def test_rack_in_maintenance_takes_writes_and_excludes_others(start_cluster):
    cluster = start_cluster(machine_count=18, settings=("local.racks=6",))
    load = create_filled_load(cluster, 1, 4 * MIB)
    assert_refused(cluster, "there is no rack", "rack", "maintain", "absent")
    names = cluster.query_object("rack", "maintain", "Rack0\r", "--wait")["machines"]
    assert_refused(cluster, "is in maintenance", "rack", "maintain", "rack1")
    assert_refused(cluster, "cannot be stopped safely", "machine", "maintain", "node1")
    with kill_and_restart(cluster, names):
        wait_for_problem(cluster, "is in maintenance and silent")
        load.fill_volumes()
        assert_refused(cluster, "cannot be stopped safely", "rack", "check-stop", "rack0")
    assert cluster.query_object("rack", "check-stop", "rack0", "--wait")["unrestarted_machines"] == []
    assert not cluster.query_object("rack", "resume", "rack0")["is_in_maintenance"]
    cluster.run_command("rack", "check-stop", "rack1", "--wait")


def test_rack_that_may_hold_three_fragments_is_refused(start_cluster):
    cluster = start_cluster(settings=("local.racks=4",))
    cluster.run_command("machine", "check-stop", "node0", "--wait")
    wait_until(lambda: "too few racks" in cluster.try_command("rack", "maintain", "rack0").stderr, "it is refused")
    assert not any(machine["is_in_maintenance"] for machine in get_machines(cluster).values())


def list_gateway_alerts(cluster, directory):
    """Evaluates the packaged rules on 5 minutes of the current metrics."""
    series = [{"series": name, "values": f"{value}+0x5"} for name, value in fetch_metrics(cluster).items()
              if name.startswith("strew_gateway_")]
    query = {"expr": 'count by (alertname, gateway, severity) (ALERTS{alertstate="firing"})', "eval_time": "5m"}
    (directory / "rules.json").write_text(json.dumps({
        "rule_files": [str(REPOSITORY_ROOT / "packaging/prometheus-alerts.yml")],
        "tests": [{"interval": "1m", "input_series": series, "promql_expr_test": [query]}]}))
    # No sample is expected, so promtool prints those that it has got.
    result = subprocess.run(["promtool", "test", "rules", directory / "rules.json"], capture_output=True, text=True)
    alerts = re.findall(r'gateway="(\w+)", severity="(\w+)"', result.stdout + result.stderr)
    assert bool(alerts) == bool(result.returncode), result.stderr
    return sorted(alerts)


def test_absent_hypervisor_blocks_nothing_once_its_volumes_are_safe(start_cluster, data_directory):
    cluster = start_cluster(gateway_count=2)
    handle = connect_nbd(cluster.create_volume("guest", MIB, "gateway0"))
    handle.pwrite(b"data", 0)
    cluster.kill_processes(["gateway0", "gateway1"])
    cluster.wait_for_health("unavailable")
    cluster.run_command("gateway", "maintain", "gateway0")
    assert list_gateway_alerts(cluster, data_directory) == [("gateway0", "critical"), ("gateway1", "warning")]
    assert_refused(cluster, "cannot be stopped safely", "machine", "maintain", "node0")
    cluster.run_command("gateway", "resume", "gateway0")

    cluster.start_processes(["gateway1"])
    cluster.run_command("machine", "maintain", "node0", "--wait")
    cluster.run_command("machine", "resume", "node0")
    wait_for_problem(cluster, "its clients of 1 volumes have not reconnected")
    assert list_gateway_alerts(cluster, data_directory) == [("gateway0", "warning")]

    cluster.run_command("gateway", "maintain", "gateway0")
    block = "hypervisor=gateway1\n" + read_shell_block("upgrades.md", "Rebooting a hypervisor")
    shut_down = f"kill {cluster.get_pids()['gateway1']}; exit 255"
    assert run_shell_block(cluster, block, data_directory, {"ssh": shut_down}).returncode == 0
    cluster.restart_processes(list(cluster.get_pids("controller")))
    wait_for_problem(cluster, "gateway gateway1 is in maintenance and silent")
    cluster.wait_for_health("ok")
    assert list_gateway_alerts(cluster, data_directory) == []
    cluster.run_command("machine", "check-stop", "node0", "--wait")
    assert_refused(cluster, "there is no gateway", "gateway", "maintain", "absent")


def test_documented_loop_does_not_take_a_crash_for_the_reboot(cluster, data_directory):
    first, second = list(get_machines(cluster))[:2]
    loop = read_shell_block("upgrades.md", "Rebooting the storage machines")
    result = run_shell_block(cluster, loop, data_directory, {"ssh": CRASH_BEFORE_REBOOT})
    log_path = data_directory / "reboots.log"
    wait_until(lambda: "start" in log_path.read_text() and first in cluster.get_pids(), f"{first} has rebooted")
    assert log_path.read_text().splitlines() == [f"reboot {first}", f"start {first}", f"reboot {second}"], result.stderr


@pytest.mark.parametrize("command", [("check-stop", "node0", "--wait"), ("wait", "node0", "--restarted")])
def test_wait_in_maintenance_returns_only_after_a_restart(cluster, command):
    wait_until(lambda: cluster.try_command("machine", "maintain", "node0").returncode == 0, "maintenance begins")
    with start_command(cluster, "machine", *command) as process:
        assert "has not restarted" in process.stderr.readline()
        cluster.restart_processes(list(cluster.get_pids("controller")))
        cluster.wait_for_health("ok")
        assert process.poll() is None
        cluster.restart_processes(["node0"], signal.SIGTERM)
        assert json.loads(process.communicate(timeout=120)[0])["has_restarted"] and process.returncode == 0
    assert cluster.query_object("machine", *command)["has_restarted"]
    assert not cluster.query_object("machine", "maintain", "node0", "--wait")["has_restarted"]


def test_wait_outside_maintenance_returns_after_the_next_start(cluster):
    assert_refused(cluster, "there is no machine", "machine", "wait", "absent", "--restarted")
    start_id = get_machines(cluster)["node0"]["start_id"]
    with start_command(cluster, "machine", "wait", "node0", "--restarted") as process:
        assert "has not restarted" in process.stderr.readline()
        cluster.restart_processes(["node0"])
        assert json.loads(process.communicate(timeout=120)[0])["start_id"] != start_id


def test_labels_are_trimmed_and_another_case_is_refused(start_cluster):
    cluster = start_cluster(machine_count=14, settings=("local.racks=7",))
    expected_racks = {name: machine["rack"] for name, machine in get_machines(cluster).items()}
    cluster.run_command("machine", "maintain", "node0\r", "--force")
    with restart_node_with(cluster, "node0", {"--rack": "\ufeffrack0 \r", "--name": "node0\r\n"}):
        cluster.run_command("machine", "wait", "node0", "--restarted")
        with restart_node_with(cluster, "node1", {"--rack": "Rack1"}):
            wait_until(lambda: '"Rack1" of machine node1 differs only by case from "rack1"'
                       in " ".join(cluster.get_status()["problems"]), "status names the label")
            assert {name: machine["rack"] for name, machine in get_machines(cluster).items()} == expected_racks
