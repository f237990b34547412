"""Scenarios for the operator's procedures. The load continues, and only an injected crash permits an error."""

import contextlib
import shutil
import signal
import time

from tests.system.independent.client import BlockingClient
from tests.system.independent.cluster import CheckFailure, wait_until
from tests.system.independent.scenarios import fail_disk, interrupt_processes, kill_all_processes
from tests.system.independent.snapshot_scenarios import verify_snapshots


def reload_gateway(harness, name):
    """Returns once the gateway runs the installed binary."""
    log_path = harness.cluster.directory / "logs" / f"{name}.log"
    start_offset = log_path.stat().st_size

    def has_started():
        lines = log_path.read_bytes()[start_offset:].decode().splitlines()
        if refusals := [line for line in lines if "gateway_reload_refused" in line]:
            raise CheckFailure(f"reload: {name} has refused: {refusals}")
        return any("process_started" in line for line in lines)

    harness.log(f"reload {name}")
    harness.cluster.send_signal([name], signal.SIGHUP)
    wait_until(has_started, lambda: f"{name} has not reloaded")


def reload_gateways(harness):
    """A reload fails no request and closes no idle connection, also while a machine is down."""
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(BlockingClient("small", [uri], harness.history, 600))
                   for uri in harness.uris["small"]]
        connections = [client.get_connection() for client in clients]
        for index in range(6):
            if index == 3:
                interrupt_processes(harness, harness.choose_processes("node", 1))
            reload_gateway(harness, harness.find_owner(harness.generator.choice(list(harness.uris))))
            for client, connection in zip(clients, connections):
                if client.execute("write", 0, 8).error or client.connection is not connection:
                    raise CheckFailure(f"reload: the idle connection to {connection.uri} no longer works")
            harness.sleep_between(0, 2)
    harness.recover()


def restart_in_turn(harness, names):
    """Follows docs/upgrades.md. Returns when each of the processes runs the installed binary."""
    cluster = harness.cluster
    for name in names:
        if name.startswith("gateway"):
            reload_gateway(harness, name)
            harness.probe_volumes()
            continue
        if name.startswith("node"):
            cluster.retry_command("machine", "maintain", name, "--wait")
        cluster.kill_processes([name], signal.SIGTERM)
        cluster.start_processes([name])
        if name.startswith("node"):
            cluster.retry_command("machine", "check-stop", name, "--wait")
            cluster.retry_command("machine", "resume", name)
        else:
            wait_until(lambda: not any("controller" in problem for problem in cluster.query("status")["problems"]),
                       lambda: f"status still names a controller: {cluster.query('status')['problems']}")


def wait_for_upgrade_status(cluster, **expected_fields):
    wait_until(lambda: expected_fields.items() <= cluster.query("upgrade", "status").items(),
               lambda: f"expected {expected_fields}, got {cluster.query('upgrade', 'status')}")


def upgrade_cluster(harness):
    """Mixed releases rebuild a disk and are rolled back. Then all processes are upgraded, and that is finalized.

    There is only one next release, so later calls are rolling restarts.
    """
    cluster, roles = harness.cluster, ("controller", "node", "gateway")
    version = cluster.query("upgrade", "status")["active_version"]
    first_names = [name for role, count in zip(roles, (2, 4, 1)) for name in harness.choose_processes(role, count)]
    if cluster.installed_release == cluster.next_release:
        restart_in_turn(harness, first_names)
        harness.recover()
        return
    cluster.install_release(cluster.next_release)
    restart_in_turn(harness, first_names)
    wait_for_upgrade_status(cluster, target_version=version + 1)
    if cluster.try_command("upgrade", "finalize").returncode == 0:
        raise CheckFailure(f"upgrade: finalize succeeded although only {first_names} have the new release")
    harness.wait_for_full_redundancy()
    fail_disk(harness)
    cluster.install_release(cluster.current_release)
    restart_in_turn(harness, reversed(first_names))
    wait_for_upgrade_status(cluster, active_version=version, target_version=version)
    cluster.install_release(cluster.next_release)
    restart_in_turn(harness, [name for role in roles for name in cluster.get_names(role)])
    wait_for_upgrade_status(cluster, can_finalize=True)
    cluster.retry_command("upgrade", "finalize")
    interrupt_processes(harness, [cluster.query("status")["leader"]], ["kill"])
    harness.recover()
    if (active_version := cluster.query("upgrade", "status")["active_version"]) != version + 1:
        harness.report_violation(f"upgrade: active_version is {active_version}, expected {version + 1}")


def rotate_cluster_key(harness):
    """Processes crash between the steps. Afterwards the old token is refused, and the new key alone opens all data."""
    cluster = harness.cluster
    old_token = cluster.run_command("api-token").strip()
    for step in ("add", "activate", "retire"):
        harness.log(f"key {step}")
        cluster.retry_command("key", step)
        interrupt_processes(harness, [cluster.query("status")["leader"], *harness.choose_processes("node", 1)])
        harness.sleep_between(0, 3)
        harness.recover()
    if cluster.try_command("status", token=old_token).returncode == 0:
        harness.report_violation("key: the token of the retired key is accepted")
    cluster.run_command("status", token=cluster.run_command("api-token").strip())
    for path in cluster.directory.glob("*/data-keys"):
        path.unlink()
    kill_all_processes(harness)


def erase_etcd(harness):
    """`strew recover` refills an empty etcd while a machine is down. It loses no change, and disconnects no client."""
    cluster = harness.cluster
    name = harness.generate_name("volume")
    harness.probe_volumes()
    cluster.run_command("volume", "create", name, "--size", "1M")
    members = cluster.get_names("etcd")
    harness.log(f"erase {members}")
    cluster.kill_processes(members + harness.choose_processes("node", 1))
    for member in members:
        shutil.rmtree(cluster.directory / member)
    cluster.start_processes(members)
    time.sleep(3)
    cluster.retry_command("recover")
    harness.recover()
    cluster.run_command("volume", "delete", name, "--permanent")
    verify_snapshots(harness)


OPERATOR_SCENARIOS = [reload_gateways, upgrade_cluster, rotate_cluster_key, erase_etcd]
