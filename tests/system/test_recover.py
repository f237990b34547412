"""A control plane that has lost state does no harm, and `strew recover` restores that state from the disks."""

import base64
import contextlib
import json
import shutil
import time
import urllib.request
from pathlib import Path

import pytest

from bench.fault_injection import kill_and_restart, partition_network, pause_processes
from bench.load_generator import MIXED_LOAD, LoadGenerator
from bench.local_cluster import MIB, wait_until
from cluster_image import describe_content, reserve_restored_ports, restore_image, run_etcdctl
from inspection import find_log_events, get_used_bytes, wait_for_disk_state, wait_for_problem
from support import assert_fully_redundant, create_filled_load, run_in_background, run_tool
from volume_content import hash_snapshot

ETCD_MEMBERS = ["etcd0", "etcd1", "etcd2"]
CONTROLLERS = ["controller0", "controller1", "controller2"]
# Longer than a gateway's timeout, and than two sweeps.
OBSERVATION_SECONDS = 12


def erase_directories(cluster, names):
    for name in names:
        shutil.rmtree(cluster.directory / name)


def copy_etcd_directories(source_parent, destination_parent):
    for member in ETCD_MEMBERS:
        shutil.rmtree(destination_parent / member, ignore_errors=True)
        shutil.copytree(source_parent / member, destination_parent / member)


def back_up_etcd(cluster, backup_directory):
    with kill_and_restart(cluster, ETCD_MEMBERS):
        copy_etcd_directories(cluster.directory, backup_directory)


def list_holder_disks(cluster):
    return [disk for disk in cluster.get_disks().values() if disk["control_log_bytes"] and disk["state"] != "failed"]


def choose_holder_machines(cluster, machine_count):
    wait_until(lambda: len(list_holder_disks(cluster)) == 12, "12 disks report a control log")
    return [disk["machine"] for disk in list_holder_disks(cluster)][:machine_count]


def wait_for_refusal(cluster):
    wait_until(lambda: "strew recover" in cluster.try_command("status").stdout, "status recommends a recovery", 60)


def test_erased_etcd_and_four_erased_holders_lose_no_write_volume_or_snapshot(start_cluster):
    cluster = start_cluster(machine_count=14, gateway_count=2)
    load = create_filled_load(cluster, 2, 16 * MIB)
    cluster.run_command("snapshot", "create", "volume0", "first")
    expected_hash = hash_snapshot(cluster, "volume0", "first")
    with load.start("--rate", 300, *MIXED_LOAD) as run:
        run.wait_for_increase("write_count")
        run.stop()
    assert_fully_redundant(cluster)
    erased_machines = choose_holder_machines(cluster, 4)
    cluster.run_command("volume", "create", "last", "--size", MIB)
    with kill_and_restart(cluster, list(cluster.get_pids())):
        erase_directories(cluster, ETCD_MEMBERS + erased_machines)

    assert cluster.query_object("recover").items() >= {"epoch": 1, "can_open_volumes": True}.items()
    load.verify_volumes()
    assert [volume["name"] for volume in cluster.query_list("volume", "list")] == ["last", "volume0", "volume1"]
    assert hash_snapshot(cluster, "volume0", "first") == expected_hash
    assert_fully_redundant(cluster)


@pytest.mark.parametrize("is_erased", [True, False], ids=["empty", "old"])
def test_clients_keep_running_on_an_outdated_etcd_and_through_its_recovery(start_cluster, data_directory, is_erased):
    cluster = start_cluster(gateway_count=2)
    back_up_etcd(cluster, data_directory / "old")
    cluster.restart_processes(["gateway0", "gateway1"])  # The backup lacks their new journals.
    cluster.start()
    load = create_filled_load(cluster, 2, 16 * MIB)
    with load.start("--rate", 300, *MIXED_LOAD) as run:
        run.wait_for_increase("write_count")
        with kill_and_restart(cluster, ETCD_MEMBERS + CONTROLLERS):
            erase_directories(cluster, ETCD_MEMBERS)
            if not is_erased:
                copy_etcd_directories(data_directory / "old", cluster.directory)
        time.sleep(OBSERVATION_SECONDS)
        assert find_log_events(cluster, "gateway", "fenced") == []
        run.wait_for_increase("write_count")
        wait_for_refusal(cluster)
        cluster.run_command("recover")
        run.wait_for_increase("write_count")
        run.stop()
    assert find_log_events(cluster, "gateway", "fenced") == []
    assert_fully_redundant(cluster)
    load.verify_volumes()


def test_etcd_restored_from_old_directories_serves_nothing_stale_until_the_newest_return(start_cluster, data_directory):
    cluster = start_cluster(gateway_count=2)
    uris = [cluster.create_volume("volume", 32 * MIB, "gateway0"), cluster.get_uri("volume", "gateway1")]
    back_up_etcd(cluster, data_directory / "old")  # In this copy the volume is empty and detached.
    load = LoadGenerator([uris[0]], data_directory / "load")
    load.fill_volumes("--reconnect")
    assert_fully_redundant(cluster)

    load.uris = [",".join(uris)]
    with load.start("--reconnect", "--rate", 300, *MIXED_LOAD, allow_errors=True) as run:
        run.wait_for_increase("write_count", 1000)
        with kill_and_restart(cluster, ["gateway1", *CONTROLLERS, *ETCD_MEMBERS]):
            copy_etcd_directories(cluster.directory, data_directory / "new")
            copy_etcd_directories(data_directory / "old", cluster.directory)
        wait_for_refusal(cluster)
        assert find_log_events(cluster, "controller", "etcd has lost committed writes")
        run.wait_for_increase("write_count")

        with kill_and_restart(cluster, ETCD_MEMBERS):
            copy_etcd_directories(data_directory / "new", cluster.directory)
        cluster.wait_for_health("ok")
        run.wait_for_increase("write_count")
        run.stop()
    assert_fully_redundant(cluster)
    load.verify_volumes()


def test_volume_whose_key_is_missing_from_etcd_keeps_its_data(cluster):
    load = create_filled_load(cluster, 1, 32 * MIB)
    wait_until(lambda: get_used_bytes(cluster) > 48 * MIB, "the data counts as used space")
    with kill_and_restart(cluster, CONTROLLERS):
        run_etcdctl("--endpoints", cluster.cluster_settings["etcd_endpoints"][0], "del", f"strew/state/volume/{1:016x}")
    time.sleep(OBSERVATION_SECONDS)
    recovery = cluster.try_command("recover")
    wait_until(lambda: get_used_bytes(cluster) > 48 * MIB, "the disks report the data to the new leader", 10)
    assert recovery.returncode == 0, recovery.stderr
    load.verify_volumes()
    assert_fully_redundant(cluster)


def test_old_backup_is_recovered_after_all_of_its_holders_were_replaced(start_cluster, data_directory):
    cluster = start_cluster(disks_per_machine=2, disk_size_bytes=128 * MIB)
    load = create_filled_load(cluster, 1, 16 * MIB)
    choose_holder_machines(cluster, 12)
    original_ids = {disk["id"] for disk in list_holder_disks(cluster)}
    back_up_etcd(cluster, data_directory / "old")
    for disk_id in original_ids:
        cluster.run_command("disk", "drain", disk_id)
    wait_until(lambda: original_ids.isdisjoint(disk["id"] for disk in list_holder_disks(cluster)),
               "the original holders have deleted their copies")
    assert_fully_redundant(cluster)
    erased_machines = choose_holder_machines(cluster, 4)
    for disk_id in original_ids:
        cluster.run_command("disk", "drain", disk_id, "--cancel")
    with kill_and_restart(cluster, list(cluster.get_pids())):
        copy_etcd_directories(data_directory / "old", cluster.directory)
        erase_directories(cluster, erased_machines)
    cluster.run_command("recover")
    load.verify_volumes()
    assert_fully_redundant(cluster)


def test_interrupted_recovery_in_mid_rebuild_is_repeated_and_the_rebuild_continues(start_cluster):
    cluster = start_cluster(machine_count=14)
    load = create_filled_load(cluster, 1, 96 * MIB)
    assert_fully_redundant(cluster)
    *erased_machines, failed_machine = choose_holder_machines(cluster, 4)
    cluster.set_throttle(MIB, MIB)
    disk_id = next(disk["id"] for disk in list_holder_disks(cluster) if disk["machine"] == failed_machine)
    cluster.inject_fault(disk_id, "fail")
    wait_for_disk_state(cluster, disk_id, "failed")
    wait_until(lambda: sum(disk["repair_written_bytes"] for disk in cluster.api.get("/v1/disks")) > 0,
               "the rebuild has written a fragment")
    assert cluster.get_health() == "degraded"
    with kill_and_restart(cluster, list(cluster.get_pids())):
        erase_directories(cluster, ETCD_MEMBERS + erased_machines)
        cluster.set_throttle(0, 0)

    with run_in_background(cluster.binary, "--config", cluster.config_path, "recover"):
        wait_until(lambda: find_log_events(cluster, "controller", "the operator has started a recovery"),
                   "the recovery has started")
        cluster.kill_processes(CONTROLLERS)
    cluster.start_processes(CONTROLLERS)
    cluster.run_command("recover")
    load.verify_volumes()
    assert_fully_redundant(cluster)


def test_rehearsal_as_in_the_manual_opens_the_copied_data_and_leaves_production_alone(start_cluster):
    production, staging = start_cluster(gateway_count=1), start_cluster(gateway_count=1)
    load = create_filled_load(production, 1, 4 * MIB)
    production.run_command("snapshot", "create", "volume0", "first")
    expected_hash = hash_snapshot(production, "volume0", "first")
    assert_fully_redundant(production)

    # The staging cluster keeps only its config and its own key.
    staging_processes = list(staging.get_pids())
    staging.kill_processes(staging_processes)
    erase_directories(staging, [*staging_processes, "run"])
    nodes = [f"node{index}" for index in range(12)]
    with pause_processes(production, nodes):
        run_tool("cp", "-a", "--sparse=always", *(production.directory / node for node in nodes), staging.directory)
    production.run_command("volume", "create", "later", "--size", MIB)
    staging.start_processes(name for name in staging_processes if name != "node11")
    staging.run_command("recover")
    assert hash_snapshot(staging, "volume0", "first") == expected_hash
    staging.run_command("volume", "delete", "volume0", "--force", "--permanent")

    production.run_command("volume", "create", "last", "--size", MIB)
    assert [volume["name"] for volume in production.query_list("volume", "list")] == ["last", "later", "volume0"]
    load.verify_volumes()
    assert_fully_redundant(production)


def test_cluster_of_the_first_release_gains_holders_by_itself(strew_binary, data_directory):
    with reserve_restored_ports() as base_port, contextlib.ExitStack() as stack:
        cluster = restore_image(Path(__file__).parent / "images" / "0.1.0.tar.xz", strew_binary,
                                data_directory / "cluster", base_port)
        stack.callback(cluster.stop)
        cluster.start()
        cluster.wait_for_health("ok")
        assert cluster.get_status()["control_copy_count"] == 12
        with kill_and_restart(cluster, list(cluster.get_pids())):
            erase_directories(cluster, ETCD_MEMBERS)
        cluster.run_command("recover")
        assert describe_content(cluster) == json.loads((cluster.directory / "expected.json").read_text())


@pytest.mark.parametrize("is_key_restored", [True, False], ids=["restored", "accepted"])
def test_volume_key_that_was_lost_before_the_upgrade_deletes_nothing(strew_binary, data_directory, is_key_restored):
    def call_etcd(method, body):
        url = f"{cluster.cluster_settings['etcd_endpoints'][0]}/v3/kv/{method}"
        with urllib.request.urlopen(url, json.dumps(body).encode()) as response:
            return json.load(response)

    with reserve_restored_ports() as base_port, contextlib.ExitStack() as stack:
        cluster = restore_image(Path(__file__).parent / "images" / "0.1.0.tar.xz", strew_binary,
                                data_directory / "cluster", base_port)
        stack.callback(cluster.stop)
        expected_content = json.loads((cluster.directory / "expected.json").read_text())
        cluster.start_processes(ETCD_MEMBERS)
        key = base64.b64encode(f"strew/state/volume/{1:016x}".encode()).decode()
        value = call_etcd("deleterange", {"key": key, "prev_kv": True})["prev_kvs"][0]["value"]
        cluster.start_processes([entry["name"] for entry in cluster.query_list("local", "list", cluster.directory)])
        wait_for_refusal(cluster)
        if is_key_restored:
            time.sleep(OBSERVATION_SECONDS)
            call_etcd("put", {"key": key, "value": value})
            cluster.run_command("recover")
        else:
            cluster.run_command("recover", "--force")
            del expected_content["reed-solomon"]
        assert describe_content(cluster) == expected_content


def test_holder_that_the_leader_cannot_reach_counts_in_health_and_check_stop(cluster):
    cluster.wait_for_health("ok")
    with partition_network(cluster, CONTROLLERS, ["node3"]):
        wait_for_problem(cluster, "11 of 12 machines have a copy of the control state")
        result = cluster.try_command("machine", "check-stop", "node0")
        assert result.returncode == 1 and "control state" in result.stdout + result.stderr
    cluster.wait_for_health("ok")


def test_controller_logs_that_etcd_is_out_of_space(cluster):
    alarm = json.dumps({"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": 1}).encode()
    with kill_and_restart(cluster, CONTROLLERS):
        urllib.request.urlopen(cluster.cluster_settings["etcd_endpoints"][0] + "/v3/maintenance/alarm", alarm).close()
    wait_until(lambda: find_log_events(cluster, "controller", "database space exceeded"), "the alarm is logged", 15)
