"""Access that a command has taken away stays away: on open connections, for the next tenant, and after a recovery."""

import json
import shutil

import nbd
import pytest

from bench.local_cluster import BLOCK_BYTES, MIB, wait_until
from cluster_control import CONTROLLERS, ETCD_MEMBERS, call_api, list_nodes, run_local_command
from known_defect import assert_promise, mark_known_defect
from raw_nvme import HOST_NQN, AuthenticationFailure, Path, attach_host
from support import assert_refused, connect_nbd
from volume_content import is_readable

SECRET_FIELDS = ("dhchap_secret", "dhchap_controller_secret")


def assert_only_own_secrets_open(attachment, previous_attachment):
    with Path(attachment) as path:
        assert path.get_size_bytes() == MIB
    with pytest.raises(AuthenticationFailure):
        Path(attachment | {field: previous_attachment[field] for field in SECRET_FIELDS})


def attach_as_new_tenant(cluster, monkeypatch, volume_name):
    cluster.run_command("tenant", "create", "acme")
    token = cluster.run_command("token", "create", "acme", "--role", "volumes", "--tenant", "acme").strip()
    with monkeypatch.context() as environment:
        environment.setenv("STREW_TOKEN", token)
        cluster.run_command("volume", "create", volume_name, "--size", "1M")
        return attach_host(cluster, volume_name), token


def test_recreated_tenant_gets_new_nvme_secrets(cluster, monkeypatch):
    first_attachment, _ = attach_as_new_tenant(cluster, monkeypatch, "first")
    cluster.run_command("volume", "delete", "first", "--force", "--permanent")
    cluster.run_command("token", "revoke", "acme")
    cluster.run_command("tenant", "delete", "acme")
    second_attachment, token = attach_as_new_tenant(cluster, monkeypatch, "second")
    assert_only_own_secrets_open(second_attachment, first_attachment)

    monkeypatch.setenv("STREW_TOKEN", token)
    cluster.run_command("volume", "detach", "second", "--all")
    assert_only_own_secrets_open(attach_host(cluster, "second", "--new-secret"), second_attachment)


def test_new_secret_replaces_that_of_one_host_also_under_a_new_leader(cluster):
    for name in ("first", "second"):
        cluster.run_command("volume", "create", name, "--size", "1M")
    other_host = attach_host(cluster, "first", host_nqn=HOST_NQN + "2")
    leaked = attach_host(cluster, "first")
    for name in ("first", "second"):
        assert_refused(cluster, "to volume first", "volume", "attach", name, "--host", HOST_NQN, "--new-secret")
    cluster.run_command("volume", "detach", "first", "--host", HOST_NQN)
    replaced = attach_host(cluster, "first", "--new-secret")
    assert_only_own_secrets_open(replaced, leaked)
    cluster.restart_processes(cluster.get_pids("controller"))
    assert attach_host(cluster, "second")["dhchap_secret"] == replaced["dhchap_secret"]
    assert attach_host(cluster, "second", host_nqn=HOST_NQN + "2")["dhchap_secret"] == other_host["dhchap_secret"]


def test_assignment_ends_the_access_of_a_former_tenant_only(start_cluster):
    cluster = start_cluster(settings=("local.nbd_transport=tls",))
    for name in ("acme", "beta"):
        cluster.run_command("tenant", "create", name)
    uri = cluster.create_volume("vm", MIB)
    cluster.run_command("snapshot", "create", "vm", "daily")
    handles = [connect_nbd(uri), connect_nbd(uri.replace("?", "@daily?", 1))]
    with Path(attach_host(cluster, "vm")) as path:
        for _ in range(2):
            cluster.run_command("volume", "assign", "vm", "--tenant", "acme")
        assert all(map(is_readable, handles)) and path.read(0, BLOCK_BYTES) == bytes(BLOCK_BYTES)
        cluster.run_command("volume", "assign", "vm", "--tenant", "beta")
        assert not any(map(is_readable, handles))
        assert cluster.query_list("volume", "attachments", "vm") == []
    with pytest.raises(nbd.Error):
        connect_nbd(uri)


def test_snapshot_export_ends_at_a_fence_and_at_a_permanent_deletion_but_not_at_a_rollback(cluster):
    handles = {}
    for name in ("rolled-back", "fenced", "deleted"):
        cluster.run_command("volume", "create", name, "--size", "1M")
        cluster.run_command("snapshot", "create", name, "daily")
        handles[name] = connect_nbd(cluster.run_command("snapshot", "uri", name, "daily").strip())
        assert is_readable(handles[name])
    cluster.run_command("snapshot", "rollback", "rolled-back", "daily", "--force")
    cluster.run_command("volume", "delete", "deleted", "--permanent")
    wait_until(lambda: not is_readable(handles["deleted"]), "the deletion ends the export", 10)
    cluster.run_command("volume", "fence", "fenced")
    wait_until(lambda: not is_readable(handles["fenced"]), "the fence ends the export", 10)
    assert is_readable(handles["rolled-back"])
    assert is_readable(connect_nbd(cluster.run_command("snapshot", "uri", "fenced", "daily").strip()))


def recover_from_first_nodes(cluster):
    """Erases etcd, and forces a recovery from the 7 nodes that are down. Then starts the others."""
    cluster.kill_processes([*CONTROLLERS, *ETCD_MEMBERS, *list_nodes(7, 12), "gateway0"])
    for member in ETCD_MEMBERS:
        shutil.rmtree(cluster.directory / member)
    run_local_command(cluster, "start", *ETCD_MEMBERS, *CONTROLLERS, *list_nodes(7))
    wait_until(lambda: json.loads(call_api(cluster, "POST", "/v1/recovery", {"force": True})[1]).get("is_complete"),
               "the recovery is complete", 60)
    run_local_command(cluster, "start", *list_nodes(7, 12), "gateway0")
    cluster.wait_for_health("ok")


@pytest.mark.slow
def test_forced_recovery_revives_no_token_and_no_gateway_key(start_cluster, data_directory):
    cluster = start_cluster(gateway_count=1)
    token = cluster.run_command("token", "create", "leaked", "--role", "admin").strip()
    cluster.run_command("gateway", "key", "stolen", data_directory / "stolen.key")
    cluster.wait_for_health("ok")
    cluster.kill_processes(list_nodes(7))
    cluster.run_command("token", "revoke", "leaked")
    cluster.run_command("gateway", "revoke", "stolen")
    wait_until(lambda: "revoked-gateway-key" in (cluster.directory / "node11/data-keys").read_text(),
               "a node has stored the revocation")
    recover_from_first_nodes(cluster)
    assert call_api(cluster, "GET", "/v1/volumes", headers={"Authorization": f"Bearer {token}"})[0] == 401
    wait_until(lambda: all(key["is_revoked"] for key in cluster.api.get("/v1/keys")["gateway_keys"]),
               "the leader has learned the revocation from a node")
    cluster.run_command("token", "create", "leaked", "--role", "admin")
    cluster.restart_processes(CONTROLLERS)
    assert [row["name"] for row in cluster.query_list("token", "list")] == ["leaked"]


@pytest.mark.long
@mark_known_defect("a forced recovery keeps the attachments and credentials of the state that it finds")
def test_forced_recovery_revives_no_attachment(start_cluster):
    cluster = start_cluster(gateway_count=1)
    cluster.run_command("volume", "create", "vm", "--size", "1M")
    attach_host(cluster, "vm")
    cluster.wait_for_health("ok")
    cluster.kill_processes(list_nodes(7))
    cluster.run_command("volume", "detach", "vm", "--all")
    recover_from_first_nodes(cluster)
    assert_promise(cluster.query_list("volume", "attachments", "vm") == [], "the host is attached again")
