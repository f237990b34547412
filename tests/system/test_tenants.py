"""A tenant stays within its quotas, its tokens see only its volumes, and its usage can be billed."""

import json
import os

import pytest

from bench.local_cluster import MIB, wait_until
from cluster_control import call_api, get_volume
from inspection import fetch_metrics
from manual import read_shell_block, run_shell_block
from raw_nvme import HOST_NQN, AuthenticationFailure, Path, attach_host
from support import assert_refused
from volume_content import open_volume


def create_tenant_token(cluster, tenant):
    cluster.run_command("tenant", "create", tenant)
    return cluster.run_command("token", "create", tenant, "--role", "volumes", "--tenant", tenant).strip()


def list_names(cluster, *arguments):
    return [row["name"] for row in cluster.query_list(*arguments)]


def test_every_way_to_grow_stays_within_the_quotas_also_under_a_new_leader(cluster):
    def get_usage():
        tenant = cluster.query_object("tenant", "show", "acme")
        return tenant["volume_count"], tenant["provisioned_bytes"] // MIB

    cluster.run_command("tenant", "create", "acme", "--size", "10M", "--volumes", 3)
    cluster.create_volume("unassigned", 4 * MIB)
    for name in ("deleted", "first", "second"):
        cluster.run_command("volume", "create", name, "--size", "4M", "--tenant", "acme")
        if name == "deleted":
            cluster.run_command("volume", "delete", name)
    for name in ("first", "unassigned"):
        cluster.run_command("snapshot", "create", name, "base")
    additions = [["volume", "create", "new", "--size", "4M", "--tenant", "acme"], ["volume", "clone", "first", "new"],
                 ["volume", "clone", "first@base", "new"], ["trash", "restore", "deleted"],
                 ["volume", "clone", "unassigned@base", "new", "--tenant", "acme"],
                 ["volume", "assign", "unassigned", "--tenant", "acme"]]
    cluster.restart_processes(cluster.get_pids("controller"))
    for command in [*additions, ["volume", "resize", "first", "--size", "+3M"]]:
        assert_refused(cluster, "acme would exceed its quota of 10485760 bytes", *command)
    cluster.run_command("volume", "resize", "first", "--size", "+2M")
    assert get_usage() == (2, 10)

    cluster.run_command("tenant", "limit", "acme", "--size", "unlimited", "--volumes", 1)
    for command in additions:
        assert_refused(cluster, "acme has reached its quota of 1 volumes", *command)
    cluster.run_command("volume", "resize", "first", "--size", "+1M")
    cluster.run_command("tenant", "limit", "acme", "--volumes", 0)
    for command in (additions[2], additions[3], additions[5]):
        cluster.run_command(*command)
    assert get_usage() == (5, 23)
    cluster.run_command("volume", "assign", "second", "--tenant", "")
    cluster.restart_processes([cluster.get_status()["leader"]])
    assert get_usage() == (4, 19)
    assert list_names(cluster, "volume", "list", "--tenant", "acme") == ["deleted", "first", "new", "unassigned"]


def test_bad_requests_are_refused_and_only_an_unused_tenant_is_deleted(cluster):
    create_tenant_token(cluster, "acme")
    cluster.run_command("volume", "create", "vm", "--size", "1M", "--tenant", "acme")
    assert_refused(cluster, "already exists", "tenant", "create", "acme")
    assert_refused(cluster, "is invalid", "tenant", "create", "a/b")
    assert_refused(cluster, "size_limit_bytes 10 is invalid", "tenant", "limit", "acme", "--size", "10B")
    assert_refused(cluster, "give --size or --volumes", "tenant", "limit", "acme")
    assert_refused(cluster, "does not exist", "volume", "create", "other", "--size", "1M", "--tenant", "acne")
    assert_refused(cluster, "does not exist", "token", "create", "other", "--role", "read", "--tenant", "acne")
    assert_refused(cluster, "is invalid", "token", "create", "other", "--role", "read", "--tenant", "")
    assert_refused(cluster, "role read or volumes", "token", "create", "other", "--role", "admin", "--tenant", "acme")
    assert_refused(cluster, "has the token acme", "tenant", "delete", "acme")
    cluster.run_command("token", "revoke", "acme")
    cluster.run_command("volume", "delete", "vm")
    assert_refused(cluster, "0 volumes, and 1 deleted", "tenant", "delete", "acme")
    cluster.run_command("trash", "purge", "vm")
    cluster.run_command("tenant", "delete", "acme")
    cluster.restart_processes(cluster.get_pids("controller"))
    assert list_names(cluster, "tenant", "list") == []


def test_token_sees_and_changes_only_its_tenant(cluster, monkeypatch):
    token = create_tenant_token(cluster, "acme")
    cluster.run_command("tenant", "create", "rival")
    for tenant in ("acme", "rival", ""):  # The newest entry of this name is not the tenant's.
        cluster.run_command("volume", "create", "reused", "--size", "1M", *(["--tenant", tenant] if tenant else []))
        cluster.run_command("volume", "delete", "reused")
    cluster.run_command("volume", "create", "foreign", "--size", "1M", "--tenant", "rival")
    with monkeypatch.context() as environment:
        environment.setenv("STREW_TOKEN", token)
        cluster.create_volume("own", MIB)
        cluster.run_command("snapshot", "create", "own", "base")
        assert cluster.query_object("volume", "clone", "own@base", "copy")["tenant"] == "acme"
        assert list_names(cluster, "volume", "list") == ["copy", "own"]
        assert list_names(cluster, "volume", "list", "--offset", 1, "--limit", 1) == ["own"]
        assert list_names(cluster, "volume", "list", "--tenant", "rival") == []
        assert list_names(cluster, "tenant", "list") == ["acme"]
        assert [entry["tenant"] for entry in cluster.query_list("trash", "list", "--all")] == ["acme"]
        assert cluster.query_object("trash", "restore", "reused")["tenant"] == "acme"
        cluster.run_command("volume", "delete", "reused")
        assert cluster.query_object("trash", "purge", "--all")["purged_count"] == 1
        assert_refused(cluster, '"foreign" does not exist', "snapshot", "create", "own,foreign", "both")
        for command in (["create", "new", "--size", "1M"], ["clone", "own", "new"], ["clone", "own@base", "new"]):
            assert_refused(cluster, "cannot act for another tenant", "volume", *command, "--tenant", "rival")
        for path, fields in (("/v1/volumes", {"size_bytes": MIB}), ("/v1/volumes/own/clones", {}),
                             ("/v1/snapshots/own/base/clones", {})):
            assert "cannot act for another tenant" in call_api(
                cluster, "POST", path, {"name": "new", "tenant": ""} | fields,
                headers={"Authorization": f"Bearer {token}"})[1]
        assert_refused(cluster, "cannot assign volumes", "volume", "assign", "own", "--tenant", "acme")
        assert_refused(cluster, "cannot change I/O limits", "volume", "limit", "own", "--iops", 0)
        for option in (["--iops", 100], ["--bandwidth", "1G"]):
            assert_refused(cluster, "cannot change I/O limits", "volume", "create", "new", "--size", "1M", *option)
    assert len(cluster.query_list("trash", "list")) == 2

    def fetch_as_tenant(path):
        return call_api(cluster, "GET", path, headers={"Authorization": f"Bearer {token}"})

    assert 'volume="own",tenant="acme"' in fetch_as_tenant("/metrics/volumes")[1]
    assert "foreign" not in fetch_as_tenant("/metrics/volumes")[1]
    assert all("reads" not in gateway for gateway in json.loads(fetch_as_tenant("/v1/gateways")[1]))
    export_name = get_volume(cluster, "foreign")["export_name"]
    assert fetch_as_tenant(f"/v1/volumes/{export_name}")[0] == 404
    cluster.run_command("volume", "fence", "foreign")
    assert f"{export_name}.1" not in fetch_as_tenant(f"/v1/volumes/{export_name}")[1]
    cluster.run_command("volume", "assign", "own", "--tenant", "rival")
    assert fetch_as_tenant("/v1/snapshots/own")[0] == 404


def test_token_does_not_learn_the_secret_that_a_host_has_for_other_volumes(cluster, monkeypatch):
    token = create_tenant_token(cluster, "acme")
    for name, tenant in (("foreign", ""), ("own", "acme"), ("attached", "acme")):
        cluster.run_command("volume", "create", name, "--size", "1M", *(["--tenant", tenant] if tenant else []))
    foreign = attach_host(cluster, "foreign")
    attach_host(cluster, "attached")
    monkeypatch.setenv("STREW_TOKEN", token)
    assert_refused(cluster, "detach it first", "volume", "attach", "attached", "--host", HOST_NQN)
    own = attach_host(cluster, "own")
    assert attach_host(cluster, "own") == own
    with Path(own) as path:
        assert path.get_size_bytes() == MIB
    with pytest.raises(AuthenticationFailure):
        Path(foreign | {"dhchap_secret": own["dhchap_secret"]})


def test_usage_sums_the_volumes_and_keeps_the_traffic_of_purged_ones(cluster, data_directory):
    result = run_shell_block(cluster, read_shell_block("tenants.md", "Tenants"), data_directory)
    assert result.returncode == 0, result.stderr
    cluster.run_command("volume", "create", "second", "--size", "8M", "--tenant", "acme")
    cluster.create_volume("other", 8 * MIB)
    for name in ("acme-db", "second", "other"):
        with open_volume(cluster, name) as handle:
            handle.pwrite(os.urandom(2 * MIB), 0)
    cluster.run_command("snapshot", "create", "acme-db", "base")
    with open_volume(cluster, "acme-db") as handle:
        handle.pwrite(os.urandom(MIB), 0)

    def get_billed_mebibytes():
        metrics = fetch_metrics(cluster)
        return [metrics[f"strew_tenant_{series}"] / MIB for series in (
            'live_bytes{tenant="acme"}', 'snapshot_bytes{tenant="acme"}', 'deleted_bytes{tenant="acme"}',
            'bytes_total{tenant="acme",operation="write"}')]

    wait_until(lambda: get_billed_mebibytes() == [4, 1, 0, 5], "the usage is reported")
    cluster.run_command("volume", "delete", "second", "--force")
    wait_until(lambda: get_billed_mebibytes() == [2, 1, 2, 5], "the trash is reported")
    cluster.run_command("trash", "purge", "second")
    assert get_billed_mebibytes() == [2, 1, 0, 5]


def test_deleted_volumes_are_bounded_too(cluster):
    cluster.run_command("tenant", "create", "acme", "--volumes", 1)
    for _ in range(101):
        cluster.api.post("/v1/volumes", {"name": "vm", "size_bytes": MIB, "tenant": "acme"})
        assert call_api(cluster, "DELETE", "/v1/volumes/vm")[0] == 200
    creation = ["volume", "create", "vm", "--size", "1M", "--tenant", "acme"]
    assert_refused(cluster, "acme has 101 deleted volumes", *creation)
    cluster.run_command("trash", "restore", "vm")  # It adds no record, so the bound does not apply.
    cluster.run_command("volume", "delete", "vm")
    cluster.run_command("trash", "purge", cluster.query_list("trash", "list")[0]["entry"])
    cluster.run_command(*creation)


def test_snapshots_beyond_the_size_quota_refuse_further_ones_and_no_write(cluster):
    def get_snapshot_bytes():
        return cluster.query_object("tenant", "show", "acme")["snapshot_bytes"]

    cluster.run_command("tenant", "create", "acme")
    for name, size in (("vm", "2M"), ("empty", "1M")):
        cluster.run_command("volume", "create", name, "--size", size, "--tenant", "acme")
    with open_volume(cluster, "vm") as handle:
        for index in range(4):
            handle.pwrite(os.urandom(2 * MIB), 0)
            cluster.run_command("snapshot", "create", "vm", f"s{index}")
    wait_until(lambda: get_snapshot_bytes() == 6 * MIB, "the usage is reported")
    cluster.run_command("tenant", "limit", "acme", "--size", "5M")
    for command in (["snapshot", "create", "vm", "next"], ["snapshot", "create", "empty", "next"],
                    ["volume", "clone", "vm", "copy"]):
        assert_refused(cluster, "tenant acme retain 6291456 bytes", *command)
    cluster.run_command("volume", "clone", "vm@s0", "copy")
    cluster.run_command("snapshot", "delete", "vm", "s1")
    wait_until(lambda: get_snapshot_bytes() == 4 * MIB, "the snapshot's blocks are released")
    cluster.run_command("snapshot", "create", "vm", "next")
    cluster.run_command("volume", "delete", "vm", "--force")
    assert_refused(cluster, "tenant acme retain", "snapshot", "create", "copy", "next")
    with open_volume(cluster, "copy") as handle:
        handle.pwrite(os.urandom(2 * MIB), 0)
