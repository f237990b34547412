"""Rolling upgrades from the previous release, and to strew_next_release, which has one more cluster version."""

import dataclasses
import re
import signal
import socketserver
import struct
import threading
import time

import pytest

from bench.load_generator import MIXED_LOAD
from bench.local_cluster import (BINARY_DIRECTORY, BLOCK_BYTES, MIB, REPOSITORY_ROOT, ClusterShape, run_local_cluster,
                                 wait_until)
from history import HistoryRecorder, find_violations
from inspection import find_disk, wait_for_disk_state, wait_for_problem
from manual import read_shell_block, run_shell_block
from reload_steps import get_installed_path, install_binary, reload_gateway, restart_from_installed_binary
from support import assert_fully_redundant, assert_refused, connect_nbd, create_filled_load, run_tool
from volume_content import open_volume

CLUSTER_VERSION = 2
NEXT_VERSION = CLUSTER_VERSION + 1
PREVIOUS_RELEASE = "c5f1590"
CONTENDED_BLOCK_COUNT = 256
RELOAD_COMMAND = """
[ "${*:2}" = "systemctl reload strew-gateway" ] &&
  kill -HUP "$(strew local list "$(dirname "$STREW_CONFIG")" --json | jq ".[] | select(.name == \\"$1\\") | .pid")"
"""


def get_next_release(cluster):
    """Returns the same cluster, whose processes then start from the other binary."""
    return dataclasses.replace(cluster, binary=cluster.binary.with_name("strew_next_release"))


def get_max_versions(cluster):
    return {name: group["max_cluster_version"] for group in cluster.api.get("/v1/upgrade")["processes"]
            for name in group["names"]}


def upgrade_in_turn(cluster, names, expected_max_version):
    """Gives each process the binary of `cluster`, as the manual says."""
    for name in names:
        if name.startswith("node"):
            cluster.run_command("machine", "maintain", name, "--wait")
        if name.startswith("gateway"):
            install_binary(get_installed_path(cluster, name), cluster.binary)
            reload_gateway(cluster, name)
        else:
            cluster.restart_processes([name], signal.SIGTERM)
        wait_until(lambda: get_max_versions(cluster).get(name) == expected_max_version, f"{name} has registered")
        if name.startswith("node"):
            cluster.run_command("machine", "resume", name)


def run_manual_commands(cluster, heading, replaced_tools=None):
    result = run_shell_block(cluster, read_shell_block("upgrades.md", heading), cluster.directory, replaced_tools)
    assert result.returncode == 0, result.stderr


def test_cluster_of_one_build_has_nothing_to_finalize(cluster):
    version = cluster.run_command("--version").split()[1]
    wait_until(lambda: len(get_max_versions(cluster)) == 12 + 1 + 3, "all processes answer")
    for command in ("status", "finalize"):
        upgrade = cluster.query_object("upgrade", command)
        assert (upgrade["active_version"], upgrade["can_finalize"], upgrade["blockers"]) == (CLUSTER_VERSION, False, [])
    assert re.search(rf"^node +{re.escape(version)} +1 +2 +12$", cluster.run_command("upgrade", "status"), re.MULTILINE)


@pytest.mark.slow
def test_upgrade_rollback_and_finalization_cause_no_client_error(start_cluster):
    old = start_cluster(machine_count=13, gateway_count=2)
    check_rolling_upgrade(old, get_next_release(old), CLUSTER_VERSION)


@pytest.mark.long
@pytest.mark.timeout(3600)
def test_upgrade_from_the_previous_release_causes_no_client_error(strew_binary, data_directory):
    release_directory = BINARY_DIRECTORY.parent / PREVIOUS_RELEASE
    run_tool(REPOSITORY_ROOT / "scripts/build_release.sh", PREVIOUS_RELEASE, release_directory)
    shape = ClusterShape(machine_count=13, gateway_count=2)
    with run_local_cluster(release_directory / "strew", data_directory / "cluster", shape) as old:
        check_rolling_upgrade(old, dataclasses.replace(old, binary=strew_binary), CLUSTER_VERSION - 1)


def check_rolling_upgrade(old, new, old_version):
    """Upgrades half of the processes, crashes and rebuilds, rolls back, upgrades all and finalizes, under load."""
    new_version = old_version + 1
    for name in old.get_pids("gateway"):
        restart_from_installed_binary(old, name)
    old.wait_for_health("ok")
    names = [name for role in ("controller", "node") for name in old.get_pids(role)]
    first_half = ["controller0", "controller1", *(f"node{index}" for index in range(6)), "gateway0"]
    load = create_filled_load(old, 2, 16 * MIB)
    uris = [old.create_volume("contended", CONTENDED_BLOCK_COUNT * BLOCK_BYTES, "gateway0"),
            old.get_uri("contended", "gateway1")]
    recorder = HistoryRecorder(uris, CONTENDED_BLOCK_COUNT, 1)
    with recorder:
        with load.start("--rate", 200, *MIXED_LOAD) as run:  # An error or a closed connection fails it.
            upgrade_in_turn(new, first_half, new_version)
            wait_for_problem(old, f"the upgrade to cluster version {new_version} is not finalized")
            assert_refused(new, "gateway gateway1, node node10", "upgrade", "finalize")
            run.stop()

        # A crash closes connections. QEMU repeats those requests.
        with load.start("--reconnect", "--rate", 200, *MIXED_LOAD, allow_errors=True) as run:
            run.wait_for_increase("write_count")
            handle = connect_nbd(old.create_volume("journaled", MIB, "gateway0"))
            handle.pwrite(b"from the new gateway", 0)
            crash_time = time.monotonic()
            old.kill_processes(["gateway0"])
            with open_volume(old, "journaled", "gateway1") as handle:
                assert handle.pread(20, 0) == b"from the new gateway"
            dataclasses.replace(old, binary=get_installed_path(old, "gateway0")).start_processes(["gateway0"])
            old.wait_for_health("ok")
            run.wait_for_increase("write_count")
            assert run.stop()["total"]["errors"].keys() <= {"read disconnected", "write disconnected"}
        recovery_time = time.monotonic()

        with load.start("--rate", 200, *MIXED_LOAD) as run:
            disk_id = find_disk(old, "node0")["id"]
            old.inject_fault(disk_id, "fail")
            wait_for_disk_state(old, disk_id, "failed")
            old.wait_for_health("ok")
            old.inject_fault(disk_id, "resume")

            upgrade_in_turn(old, reversed(first_half), old_version)
            wait_until(lambda: old.query_object("upgrade", "status")["target_version"] == old_version,
                       "all are rolled back")
            upgrade_in_turn(new, names, new_version)
            for name in old.get_pids("gateway"):
                install_binary(get_installed_path(new, name), new.binary)
            run_manual_commands(new, "Reloading a gateway", {"ssh": RELOAD_COMMAND})
            wait_until(lambda: new.query_object("upgrade", "status")["can_finalize"], "all are upgraded")
            run_manual_commands(new, "Finalizing")
            assert new.query_object("upgrade", "status")["active_version"] == new_version
            run.wait_for_increase("write_count")
            run.stop()
    for uri in uris:
        recorder.read_all_blocks(uri)
    assert find_violations(recorder.operations) == []
    assert [operation for operation in recorder.operations if operation.error and not (
        operation.error == "disconnected" and crash_time < operation.end_time < recovery_time)] == []
    assert sum(not operation.error for operation in recorder.operations) > 100
    assert_fully_redundant(new)
    load.verify_volumes()


def test_old_build_is_refused_and_named_after_the_finalization(cluster):
    new = get_next_release(cluster)
    cluster.stop()
    new.start()
    wait_until(lambda: new.api.get("/v1/upgrade")["can_finalize"], "all processes have registered")
    new.run_command("upgrade", "finalize")

    def read_disk_version():
        with (cluster.directory / "node0" / "disk0").open("rb") as disk:
            return struct.unpack_from("<Q", disk.read(BLOCK_BYTES), 208)[0]  # docs/formats/disk.md

    wait_until(lambda: read_disk_version() == NEXT_VERSION, "the disk has the version")
    cluster.restart_processes(["node0", "gateway0"])
    for process in ("node node0", "gateway gateway0"):
        wait_for_problem(new, f"{process} supports cluster versions 1 to 2, but version 3 is active: upgrade it")
    wait_until(lambda: "the disk has cluster version 3" in cluster.get_log_path("node0").read_text(), "it is refused")
    cluster.kill_processes(["controller0"])
    cluster.try_command("local", "start", cluster.directory, "controller0")
    wait_until(lambda: "controller supports cluster versions 1 to 2" in cluster.get_log_path("controller0").read_text()
               and "controller0" not in cluster.get_pids(), "the controller has stopped")

    cluster.kill_processes(["node0", "gateway0"])
    new.start()
    assert_fully_redundant(new)
    wait_until(lambda: not new.api.get("/v1/upgrade")["incompatible_processes"], "the processes are no longer named")


def test_new_cluster_starts_at_the_highest_version(strew_binary, data_directory):
    binary = strew_binary.with_name("strew_next_release")
    with run_local_cluster(binary, data_directory / "cluster", ClusterShape()) as cluster:
        assert cluster.query_object("upgrade", "status")["active_version"] == NEXT_VERSION


def test_status_names_a_node_of_an_earlier_release(cluster):
    class GreetingHandler(socketserver.BaseRequestHandler):
        def handle(self):
            self.request.sendall(struct.pack("<8sI20x", b"STREWRPC", 3))

    class EarlierNode(socketserver.TCPServer):
        allow_reuse_address = True

    disk = find_disk(cluster, "node0")
    host, port = disk["address"].split(":")
    cluster.kill_processes(["node0"])
    wait_for_disk_state(cluster, disk["id"], "suspect")  # The kernel closes the node's listener asynchronously.
    with EarlierNode((host, int(port)), GreetingHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            wait_for_problem(cluster, "node node0 speaks RPC version 3")
        finally:
            server.shutdown()
