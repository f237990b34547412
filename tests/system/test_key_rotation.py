"""The cluster key is rotated under load, and a gateway's own key can be revoked."""

import contextlib
import dataclasses
import signal

import nbd
import pytest

from bench.load_generator import MIXED_LOAD
from bench.local_cluster import BLOCK_BYTES, MIB, wait_until
from cluster_control import CONTROLLERS
from history import HistoryRecorder, find_violations
from inspection import find_log_events
from key_steps import (get_data_key_ids, list_key_files, make_hypervisor, make_machine, move_process,
                       renew_etcd_certificates, wait_for_keys)
from support import assert_fully_redundant, assert_refused, connect_nbd, create_filled_load, wait_for_command
from tests.system import raw_nvme
from volume_content import is_readable, open_volume

CONTENDED_BLOCK_COUNT = 256


def count_processes(cluster, step_reply):
    return sum(group["count"] for group in cluster.query_object("key", "status")["processes"]
               if all(group[field] == step_reply[field] for field in ("active_key", "other_key")))


def test_rotation_with_restarts_causes_no_client_error_and_ends_the_old_key(start_cluster):
    cluster = start_cluster(machine_count=13, gateway_count=2, nbd_transport="unix",
                            settings=("cluster.encryption=always",))
    stolen_machine = make_machine(cluster, "stolen")
    token = cluster.run_command("token", "create", "kept", "--role", "read").strip()
    data_key_ids = get_data_key_ids(cluster)
    hypervisor = make_hypervisor(cluster, "gateway1")

    def run_step(step):
        reply = cluster.query_object("key", step)
        cluster.run_command("gateway", "key", "gateway1", hypervisor.directory / "cluster.key")
        wait_for_keys(cluster, reply)

    with move_process(cluster, "gateway1", hypervisor):
        load = create_filled_load(cluster, 1, 16 * MIB)
        uris = [cluster.create_volume("contended", CONTENDED_BLOCK_COUNT * BLOCK_BYTES, "gateway0"),
                cluster.get_uri("contended", "gateway1")]
        with load.start("--rate", 200, *MIXED_LOAD) as run, HistoryRecorder(uris, CONTENDED_BLOCK_COUNT, 1) as recorder:
            run_step("add")
            assert_refused(cluster, "strew key activate", "key", "retire")
            cluster.restart_processes(["node0", cluster.get_status()["leader"]])
            stolen_machine.run_command("status")
            run_step("activate")
            assert_refused(cluster, "etcd member", "key", "retire")
            renew_etcd_certificates(cluster)
            cluster.restart_processes(["node1"], signal.SIGTERM)
            run_step("retire")
            renew_etcd_certificates(cluster)
            run.wait_for_increase("write_count")
            run.stop()
        assert find_violations(recorder.operations) == []
        assert {operation.error for operation in recorder.operations} == {""} and len(recorder.operations) > 100
    assert_refused(stolen_machine, "certificate", "status")
    with pytest.MonkeyPatch.context() as environment:
        environment.setenv("STREW_TOKEN", token)
        cluster.run_command("status")
        environment.setenv("STREW_TOKEN", stolen_machine.run_command("api-token").strip())
        assert_refused(cluster, "does not match this cluster's key", "status")

    # The data key is wrapped by the new cluster key.
    cluster.stop()
    for path in list_key_files(cluster):
        path.unlink()
    cluster = dataclasses.replace(cluster)
    cluster.start()
    load.verify_volumes()
    assert get_data_key_ids(cluster) == data_key_ids
    assert_fully_redundant(cluster)


def test_machine_that_missed_a_step_is_named_and_with_force_cut_off(start_cluster):
    cluster = start_cluster(machine_count=13)
    machine = make_machine(cluster, "late")
    with move_process(cluster, "node3", machine):
        cluster.run_command("key", "add")
        assert_refused(cluster, "node node3 must first get the current cluster.key", "key", "activate")
        for step in ("activate", "retire"):
            reply = cluster.query_object("key", step, "--force")
            wait_until(lambda: count_processes(cluster, reply) == 3 + 12 + 1, "all others have the file")
        wait_until(lambda: [machine["name"] for machine in cluster.query_list("machine", "list")
                            if machine["state"] == "silent"] == ["node3"], "node3 is refused")
        create_filled_load(cluster, 1, 4 * MIB).verify_volumes()


def test_tls_credentials_of_both_keys_work_until_the_old_key_is_retired(start_cluster, data_directory):
    cluster = start_cluster(nbd_transport="tls")
    cluster.run_command("volume", "create", "vm1", "--size", MIB)

    def issue_credentials(name):
        return cluster.query_object("volume", "credentials", "vm1", data_directory / name, "--new")["username"]

    def connect_with(name):
        uri = cluster.run_command("volume", "uri", "vm1", "--credentials", data_directory / name).strip()
        for variant in (uri, uri.split("?")[0] + f"?tls-certificates={data_directory / name}"):
            connect_nbd(variant).shutdown()

    old_username = issue_credentials("old")
    for step in ("add", "activate"):
        wait_for_keys(cluster, cluster.query_object("key", step))
        connect_with("old")
    issue_credentials("new")
    connect_with("new")
    assert_refused(cluster, "volume vm1 has credentials from the previous key", "key", "retire")
    cluster.run_command("volume", "revoke", "vm1", old_username)
    renew_etcd_certificates(cluster)
    wait_for_keys(cluster, cluster.query_object("key", "retire"))
    connect_with("new")
    with pytest.raises(nbd.Error):
        connect_with("old")


def test_forced_retirement_closes_the_tls_connections_of_the_old_key_only(start_cluster, data_directory):
    cluster = start_cluster(nbd_transport="tls")
    cluster.run_command("volume", "create", "vm1", "--size", MIB)

    def connect_with_new_credentials(name):
        cluster.run_command("volume", "credentials", "vm1", data_directory / name, "--new")
        uri = cluster.run_command("volume", "uri", "vm1", "--credentials", data_directory / name).strip()
        return [connect_nbd(uri), connect_nbd(uri.split("?")[0] + f"?tls-certificates={data_directory / name}")]

    old_handles = connect_with_new_credentials("old")
    stolen_machine = make_machine(cluster, "stolen")
    for step in ("add", "activate"):
        wait_for_keys(cluster, cluster.query_object("key", step))
    new_handles = connect_with_new_credentials("new")
    forged_directory = data_directory / "forged"  # It has the new username, and the signature of the old key.
    stolen_machine.run_command("volume", "credentials", "vm1", forged_directory)
    with pytest.raises(nbd.Error):
        connect_nbd(cluster.get_uri("vm1").split("?")[0] + f"?tls-certificates={forged_directory}")
    renew_etcd_certificates(cluster)
    assert all(map(is_readable, old_handles))
    wait_for_keys(cluster, cluster.query_object("key", "retire", "--force"))
    wait_until(lambda: not any(map(is_readable, old_handles)), "the connections of the old key are closed", 10)
    assert all(map(is_readable, new_handles))


def test_rotation_does_not_start_from_an_outdated_key_file(cluster):
    outdated_machine = make_machine(cluster, "outdated")
    outdated_text = (outdated_machine.directory / "cluster.key").read_text()
    for step in ("add", "activate"):
        wait_for_keys(cluster, cluster.query_object("key", step))
        assert_refused(outdated_machine, "copy the current file first", "key", "add")
    assert (outdated_machine.directory / "cluster.key").read_text() == outdated_text


def test_nvme_secrets_of_both_keys_work_until_the_old_key_is_retired(cluster):
    cluster.create_volume("vm1", MIB)
    old_attachment = raw_nvme.attach_host(cluster, "vm1")
    for step in ("add", "activate"):
        wait_for_keys(cluster, cluster.query_object("key", step))
    assert_refused(cluster, "volume vm1 has credentials from the previous key", "key", "retire")
    new_attachment = raw_nvme.attach_host(cluster, "vm1")
    with raw_nvme.Path(old_attachment) as old_path, raw_nvme.Path(new_attachment) as new_path:
        assert_refused(cluster, f"NVMe host {raw_nvme.HOST_NQN} is connected", "key", "retire")
        wait_for_keys(cluster, cluster.query_object("key", "retire", "--force"))
        old_path.write(0, b"a" * BLOCK_BYTES)
        assert new_path.read(0, BLOCK_BYTES) == b"a" * BLOCK_BYTES
    with raw_nvme.Path(new_attachment) as path:
        assert path.read(0, BLOCK_BYTES) == b"a" * BLOCK_BYTES
    with pytest.raises(raw_nvme.AuthenticationFailure):
        raw_nvme.Path(old_attachment)


def test_key_is_retired_once_a_connected_nvme_host_has_replaced_both_secrets(start_cluster):
    cluster = start_cluster(settings=["gateway.threads=2"])
    names = [f"vm{index}" for index in range(4)]
    for name in names:
        cluster.create_volume(name, MIB)
    with contextlib.ExitStack() as stack:
        paths = [stack.enter_context(raw_nvme.Path(raw_nvme.attach_host(cluster, name))) for name in names]
        for step in ("add", "activate"):
            wait_for_keys(cluster, cluster.query_object("key", step))
        attachments = [raw_nvme.attach_host(cluster, name) for name in names]
        for path, attachment in zip(paths, attachments):
            # The host has only its own new secret, so it rejects the gateway's response.
            path.admin.authenticate(attachment)
            path.admin.reject_controller()
            path.write(0, b"a" * BLOCK_BYTES)
            assert_refused(cluster, "is connected with a secret from the previous key", "key", "retire")
        for path, attachment in zip(paths, attachments):
            assert cluster.query_object("key", "status")["nvme_hosts_with_previous_secrets"] == [raw_nvme.HOST_NQN]
            path.admin.authenticate(attachment)
        wait_for_keys(cluster, cluster.query_object("key", "retire"))
        assert paths[0].read(0, BLOCK_BYTES) == b"a" * BLOCK_BYTES


def test_unrelated_key_file_is_ignored_by_running_processes(cluster):
    api = cluster.api
    (cluster.directory / "cluster.key").write_text("ab" * 32)
    wait_until(lambda: len(find_log_events(cluster, "", "key_file_not_reloaded")) == 16, "all have read it")
    assert len({group["active_key"] for group in api.get("/v1/keys")["processes"]}) == 1
    assert api.get("/v1/status")["is_writable"]


def test_gateways_with_own_keys_forward_without_controllers_until_one_is_revoked(start_cluster):
    cluster = start_cluster(gateway_count=2, settings=("gateway.write_timeout=8s",))
    hypervisors = {name: make_hypervisor(cluster, name) for name in ("gateway0", "gateway1")}
    assert_refused(cluster, "is not a gateway key", "gateway", "key", "other", cluster.directory / "cluster.key")
    for command in (["status"], ["api-token"], ["etcd-certificate", cluster.directory / "stolen"],
                    ["node", "--listen", "127.0.0.1:1", "--disk", "/nonexistent"]):
        assert_refused(hypervisors["gateway0"], "is a gateway key", *command)
    for option in ("--nbd-tls", "--nvme-listen=127.0.0.1:2"):
        assert_refused(hypervisors["gateway0"], "needs the cluster key", "gateway", "--listen", "127.0.0.1:1", option)
    with contextlib.ExitStack() as stack:
        for name, machine in hypervisors.items():
            stack.enter_context(move_process(cluster, name, machine))
        owner = connect_nbd(cluster.create_volume("vm1", 4 * MIB, "gateway0"))
        owner.pwrite(b"a" * (2 * MIB), 0)
        owner.pwrite(b"journaled", 2 * MIB)
        cluster.run_command("snapshot", "create", "vm1", "first")
        cluster.run_command("verify")
        forwarder = connect_nbd(cluster.get_uri("vm1", "gateway1"))
        cluster.kill_processes(CONTROLLERS)
        assert forwarder.pread(9, 2 * MIB) == b"journaled"
        cluster.start_processes(CONTROLLERS)
        owner.pwrite(b"last", 3 * MIB)

        cluster.run_command("gateway", "revoke", "gateway0")
        wait_until(lambda: all("revoked-gateway-key" in path.read_text() for path in list_key_files(cluster, "node")),
                   "all nodes have stored the revocation")
        cookie = owner.aio_pwrite(b"late", 3 * MIB)
        wait_until(lambda: cluster.query_object("volume", "show", "vm1")["gateway"] == "gateway1", "it is taken over")
        with open_volume(cluster, "vm1", "gateway1") as handle:
            assert handle.pread(MIB, MIB // 2) == b"a" * MIB
            with pytest.raises(nbd.Error):
                wait_for_command(owner, cookie)
            assert handle.pread(4, 3 * MIB) == b"last"
        assert [(key["name"], key["is_revoked"]) for key in cluster.query_object("key", "status")["gateway_keys"]
                if key["is_revoked"]] == [("gateway0", True)]


def test_forwarder_with_a_gateway_key_accepts_a_connection_in_a_control_outage(start_cluster):
    cluster = start_cluster(gateway_count=2)
    with contextlib.ExitStack() as stack:
        for name in ("gateway0", "gateway1"):
            stack.enter_context(move_process(cluster, name, make_hypervisor(cluster, name)))
        owner = connect_nbd(cluster.create_volume("vm1", 4 * MIB, "gateway0"))
        owner.pwrite(b"journaled", 0)
        uri = cluster.get_uri("vm1", "gateway1")
        connect_nbd(uri).shutdown()
        assert cluster.query_object("volume", "show", "vm1")["gateway"] == "gateway0"
        cluster.kill_processes(CONTROLLERS)
        assert connect_nbd(uri).pread(9, 0) == b"journaled"
