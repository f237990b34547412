"""Named tokens allow what their role allows until they are revoked, and the audit list names them."""

import dataclasses
import re
import shutil

import pytest

from bench.local_cluster import MIB, REPOSITORY_ROOT, wait_until
from cluster_control import call_api
from inspection import find_log_events
from support import assert_refused

ROLES = ["read", "volumes", "admin"]
VOLUME_COLLECTIONS = {"volumes", "snapshots", "credentials", "attachments", "trash", "receives"}
OTHER_TENANT_PATHS = {"/v1/ping", "/v1/gateways", "/v1/deleted-volumes", "/v1/tenants", "/v1/tenants/TENANT",
                      "/metrics/volumes"}


def create_token(cluster, name, role, *options):
    return cluster.run_command("token", "create", name, "--role", role, *options).strip()


def list_documented_routes():
    rows = re.findall(r"^\| (`[A-Z]+ /.*?) \|", (REPOSITORY_ROOT / "docs" / "api.md").read_text(), re.MULTILINE)
    return [route for row in rows for route in re.findall(r"`([A-Z]+) (/[^`]*)`", row)]


def is_allowed(role, tenant, method, path):
    concerns_volumes = not VOLUME_COLLECTIONS.isdisjoint(path.split("/")[2:3]) and path.startswith("/v1/")
    if method == "GET":
        return not tenant or concerns_volumes or path in OTHER_TENANT_PATHS
    return path != "/v1/recovery" and (role == "admin" or role == "volumes" and concerns_volumes)


@pytest.fixture
def keyless_cluster(cluster, data_directory):
    """The cluster as an operator sees it who has the config and no key."""
    directory = data_directory / "operator"
    directory.mkdir()
    shutil.copy(cluster.config_path, directory)
    return dataclasses.replace(cluster, directory=directory)


def test_every_route_with_every_role(cluster):
    cluster.run_command("tenant", "create", "acme")
    tokens = {(role, ""): create_token(cluster, role, role) for role in ROLES}
    tokens |= {(role, "acme"): create_token(cluster, f"acme-{role}", role, "--tenant", "acme") for role in ROLES[:2]}
    revoked_token = create_token(cluster, "revoked", "admin")
    cluster.run_command("token", "revoke", "revoked")
    routes = list_documented_routes()
    assert len(routes) > 40 and ("POST", "/v1/tokens") in routes

    def get_status_code(token, method, path):
        body = None if method == "GET" else {"unknown_field": 1}  # An allowed change then ends with 400.
        return call_api(cluster, method, path, body, headers={"Authorization": f"Bearer {token}"})[0]

    for method, path in routes:
        for caller, token in tokens.items():
            allowed_codes = (200, 404) if method == "GET" else (400,)
            expected_codes = allowed_codes if is_allowed(*caller, method, path) else (403,)
            assert get_status_code(token, method, path) in expected_codes, (caller, method, path)
        if path != "/v1/ping":
            expected_code = 403 if path == "/v1/recovery" else 401
            for token in (revoked_token, "strew_" + "0" * 64):
                assert get_status_code(token, method, path) == expected_code, (method, path)


@pytest.mark.parametrize("owner", ["rival", ""])
def test_every_route_answers_a_tenant_as_if_the_volumes_of_others_did_not_exist(cluster, owner):
    cluster.run_command("tenant", "create", "acme")
    headers = {"Authorization": "Bearer " + create_token(cluster, "acme", "volumes", "--tenant", "acme")}
    routes = [route for route in list_documented_routes() if route[1] != "/v1/gateways"]  # That reply varies.

    def send_all_requests():
        return {route: call_api(cluster, *route, None if route[0] == "GET" else {}, headers=headers)
                for route in routes}

    expected_replies = send_all_requests()
    # The names are the placeholders of the documented routes.
    for tenant in ("rival", "TENANT"):
        cluster.run_command("tenant", "create", tenant)
    for name in ("NAME", "ENTRY"):
        cluster.run_command("volume", "create", name, "--size", MIB, *(["--tenant", owner] if owner else []))
    cluster.run_command("snapshot", "create", "NAME", "SNAPSHOT")
    cluster.run_command("volume", "delete", "ENTRY")
    assert send_all_requests() == expected_replies
    assert expected_replies["POST", "/v1/snapshots/NAME/SNAPSHOT/rollback"][0] == 404
    assert len(cluster.query_list("snapshot", "list", "NAME")) == len(cluster.query_list("trash", "list")) == 1


def test_command_needs_no_key_until_its_token_is_revoked(cluster, keyless_cluster, monkeypatch):
    token = create_token(cluster, "cinder", "volumes")
    assert_refused(cluster, "token cinder exists", "token", "create", "cinder", "--role", "read")
    assert_refused(cluster, "role must be one of read, volumes, admin", "token", "create", "other", "--role", "root")
    assert_refused(keyless_cluster, "cluster.key", "status")
    with monkeypatch.context() as environment:
        environment.setenv("STREW_TOKEN", token + "\r\n")
        keyless_cluster.create_volume("vm1", MIB)
        keyless_cluster.run_command("snapshot", "create", "vm1", "first")
        assert_refused(keyless_cluster, "needs the role admin", "disk", "drain", 1)
        for command in (["verify"], ["api-token"], ["ca-certificate"], ["recover"],
                        ["volume", "credentials", "vm1", keyless_cluster.directory / "credentials"]):
            assert_refused(keyless_cluster, "needs the cluster key", *command)

    cluster.restart_processes(cluster.get_pids("controller"))
    assert [(entry["name"], entry["role"]) for entry in cluster.query_list("token", "list")] == [("cinder", "volumes")]
    cluster.run_command("token", "revoke", "cinder")
    cluster.restart_processes([cluster.get_status()["leader"]])
    monkeypatch.setenv("STREW_TOKEN", token)
    assert_refused(keyless_cluster, "unknown or revoked", "volume", "list")
    secret = token.removeprefix("strew_").encode()
    assert [path for path in cluster.directory.rglob("*") if path.is_file() and not path.name.startswith("disk")
            and secret in path.read_bytes()] == []


def test_token_verifies_https_with_the_ca_file(start_cluster, data_directory, monkeypatch):
    cluster = start_cluster(settings=("cluster.encryption=always",))
    (data_directory / "ca.pem").write_text(cluster.run_command("ca-certificate"))
    monkeypatch.setenv("STREW_TOKEN", create_token(cluster, "monitor", "read"))
    shutil.copy(cluster.config_path, data_directory)
    operator = dataclasses.replace(cluster, directory=data_directory)
    assert_refused(operator, "tls.ca_file must name", "status")
    operator.config_path.write_text(re.sub(r"\[tls\]", '[tls]\nca_file = "ca.pem"', operator.config_path.read_text()))
    assert operator.get_status()["machine_count"] == 12


def test_audit_list_names_the_token_and_survives_a_change_of_leader(cluster, monkeypatch):
    token = create_token(cluster, "alice", "volumes")
    cluster.create_volume("other", MIB)
    with monkeypatch.context() as environment:
        environment.setenv("STREW_TOKEN", token)
        cluster.create_volume("vm1", MIB)
        cluster.run_command("snapshot", "create", "vm1", "other")
        cluster.run_command("snapshot", "rollback", "vm1", "other", "--force")  # It has two steps.
        assert_refused(cluster, "exists", "volume", "create", "vm1", "--size", MIB)
        cluster.run_command("volume", "rename", "vm1", "vm2")
    call_api(cluster, "DELETE", "/v1/volumes/vm2", headers={"From": token})
    wait_until(lambda: find_log_events(cluster, "controller", "api_change method=DELETE"), "the change is logged")
    cluster.kill_processes([cluster.get_status()["leader"]])

    def list_changes(*options):
        return [(entry["token"], entry["method"], entry["path"])
                for entry in cluster.query_list("audit", "list", *options)]

    rename = ("alice", "POST", "/v1/volumes/vm1/rename")
    assert list_changes("--volume", "vm1") == [("alice", "POST", "/v1/volumes"), ("alice", "POST", "/v1/snapshots/vm1"),
                                               ("alice", "POST", "/v1/snapshots/vm1/other/rollback"), rename]
    assert list_changes("--volume", "vm2") == [rename, ("", "DELETE", "/v1/volumes/vm2")]
    assert list_changes("--volume", "other") == [("", "POST", "/v1/volumes")]
    assert len(list_changes("--since", "1h")) == 7
    wait_until(lambda: list_changes("--since", "1s") == [], "the entries are older than 1 s")
    table = cluster.run_command("audit", "list")
    assert "(cluster key)" in table and token not in table and find_log_events(cluster, "controller", token) == []
