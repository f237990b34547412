"""Reboots, whose command returns before the machine is down, and the labels with which nodes start."""

import contextlib
import json
import signal
import subprocess
from pathlib import Path

import pytest

from bench.local_cluster import MIB, wait_until
from manual import read_shell_block, run_shell_block
from support import assert_fully_redundant, assert_refused, create_filled_load, run_in_background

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
