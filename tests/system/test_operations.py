"""Day-to-day commands: flatten, rename, listing, counters, the read-only token, and retiring a machine."""

import getpass
import os
import re
import socket
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
import pytest

from bench.load_generator import LoadGenerator
from bench.local_cluster import BLOCK_BYTES, MIB, wait_until
from inspection import fetch_metrics, find_disk, find_log_events, get_api_url, wait_for_disk_state
from support import assert_fully_redundant, assert_refused, connect_nbd, create_filled_load, run_tool
from volume_content import open_volume, read_volume

SUPERBLOCK_AREA_BYTES = 5 * BLOCK_BYTES


def test_golden_image_is_deleted_after_its_50_clones_are_flattened(start_cluster):
    cluster = start_cluster(gateway_count=2)
    cluster.create_volume("golden", 2 * MIB)
    image = os.urandom(2 * MIB)
    with open_volume(cluster, "golden") as handle:
        handle.pwrite(image, 0)
    cluster.run_command("snapshot", "create", "golden", "base")
    names = [f"vm{index}" for index in range(50)]
    for name in names:
        cluster.run_command("volume", "clone", "golden", "base", name)
    cluster.run_command("snapshot", "create", "vm0", "own")
    cluster.run_command("volume", "clone", "vm0", "own", "grandchild")
    assert_refused(cluster, "has clones (grandchild)", "volume", "flatten", "vm0")
    cluster.run_command("volume", "flatten", "grandchild")
    cluster.run_command("snapshot", "create", "vm1", "before")
    cluster.run_command("volume", "flatten", "vm1")
    with ThreadPoolExecutor(8) as pool:
        results = pool.map(lambda name: cluster.query_object("volume", "flatten", name)["parent_volume"], names)
        assert next(results) == ""
        cluster.restart_processes(["gateway0", "gateway1", cluster.get_status()["leader"]])
        assert set(results) == {""}
    cluster.run_command("volume", "delete", "golden", "--force", "--permanent")
    assert cluster.query_list("trash", "list", "--all") == []
    assert [name for name in (*names, "grandchild") if read_volume(cluster, name) != image] == []
    assert connect_nbd(cluster.run_command("snapshot", "uri", "vm0", "own").strip()).pread(2 * MIB, 0) == image
    cluster.run_command("snapshot", "create", "vm1", "after")
    uri = cluster.run_command("snapshot", "uri", "vm1", "after").strip()
    assert run_tool("nbdinfo", "--map=qemu:dirty-bitmap:before", uri).split() == ["0", str(2 * MIB), "0", "clean"]
    assert_fully_redundant(cluster)


def test_renamed_volume_keeps_its_uri_across_a_crash(cluster):
    load = LoadGenerator([cluster.create_volume("old", 8 * MIB)], cluster.directory.parent / "load")
    load.fill_volumes()
    cluster.run_command("snapshot", "create", "old", "base")
    cluster.run_command("volume", "clone", "old", "base", "clone")
    assert_refused(cluster, "already exists", "volume", "rename", "old", "clone")
    assert_refused(cluster, "is invalid", "volume", "rename", "old", "a/b")
    plain_uri = load.uris[0].split("~")[0]
    plain_handle = connect_nbd(plain_uri)
    with load.start("--rate", 200, "--write-percent", 50) as run:
        cluster.run_command("volume", "rename", "old", "new")
        cluster.run_command("volume", "rename", "clone", "old")
        run.wait_for_increase("write_count", 10)
        run.stop()
    plain_handle.pread(1, 0)
    cluster.kill_processes(list(cluster.get_pids()))
    cluster.start()
    assert cluster.get_uri("new") == load.uris[0]
    assert cluster.query_object("volume", "show", "old")["parent_volume"] == "new"
    for name in ("new", "old"):
        cluster.run_command("volume", "socket", name)
    for name in ("old", "new"):
        cluster.run_command("volume", "socket", name, "--remove")
    assert cluster.api.get("/v1/snapshots/new/base")["clones"] == ["old"]
    load.verify_volumes()
    with pytest.raises(nbd.Error, match="no export named"):  # It would reach another volume.
        connect_nbd(plain_uri)


def test_name_that_no_client_used_is_retired_by_a_rename(cluster):
    """A gateway without a controller would open the first volume for a client of the second."""
    plain_uri = cluster.create_volume("name", MIB).split("~")[0]
    cluster.run_command("volume", "rename", "name", "other")
    connect_nbd(cluster.create_volume("name", MIB)).shutdown()
    with pytest.raises(nbd.Error, match="no export named"):
        connect_nbd(plain_uri)


def test_read_only_token_changes_nothing_and_changes_are_logged(cluster):
    cluster.create_volume("volume", MIB)
    headers = {"Authorization": "Bearer " + cluster.run_command("api-token", "--read-only").strip()}

    def send_request(method, path):
        request = urllib.request.Request(get_api_url(cluster) + path, method=method, headers=headers)
        with urllib.request.urlopen(request) as response:
            return response.read()

    for method, path in (("DELETE", "/v1/volumes/volume"), ("POST", "/v1/rebalance"), ("PATCH", "/v1/disks/1")):
        with pytest.raises(urllib.error.HTTPError, match="403"):
            send_request(method, path)
    assert b"strew_health" in send_request("GET", "/metrics") and b'"volume"' in send_request("GET", "/v1/volumes")
    wait_until(lambda: find_log_events(cluster, "controller", "api_change"), "the change is logged")
    (line,) = find_log_events(cluster, "controller", "api_change")
    assert re.search(f'POST path="/v1/volumes".* caller=.*127.0.0.1.* user="{getpass.getuser()}" result="ok"', line)


def test_client_that_has_finished_sending_is_served(cluster):
    host, port = cluster.cluster_settings["api_addresses"][0].split(":")
    with socket.create_connection((host, port), timeout=60) as connection:
        connection.sendall(f"POST /v1/rebalance HTTP/1.1\r\nAuthorization: Bearer {cluster.api_token}\r\n\r\n".encode())
        connection.shutdown(socket.SHUT_WR)
        with connection.makefile("rb") as response:
            assert response.read().startswith(b"HTTP/1.1 200 OK\r\n")


def test_volume_list_and_counters(start_cluster):
    cluster = start_cluster(gateway_count=2)
    for name in ("a1", "b1", "b2", "b3", "c1"):
        cluster.create_volume(name, 4 * MIB)

    def list_names(*options):
        return [volume["name"] for volume in cluster.query_list("volume", "list", *options)]

    assert list_names("--prefix", "b", "--limit", 2) == ["b1", "b2"]
    assert list_names("--prefix", "b", "--after", "b2") == ["b3"]
    assert list_names("--offset", 3) == ["b3", "c1"]
    assert_refused(cluster, "is not name, iops", "volume", "list", "--sort", "color")
    assert_refused(cluster, "non-negative integer", "volume", "list", "--limit", "ten")
    for gateway in ("gateway0", "gateway1"):
        with open_volume(cluster, "b2", gateway) as handle:
            handle.pwrite(os.urandom(MIB), 0)
            for _ in range(3):
                handle.pread(BLOCK_BYTES, 0)

    def get_counters():
        metrics = fetch_metrics(cluster, "/metrics/volumes")
        return [metrics[f'strew_volume_{unit}_total{{volume="b2",operation="{operation}"}}']
                for operation in ("read", "write") for unit in ("requests", "bytes")]

    wait_until(lambda: get_counters() == [6, 6 * BLOCK_BYTES, 2, 2 * MIB], "both gateways have reported")
    with open_volume(cluster, "c1", "gateway1") as handle:
        wait_until(lambda: handle.pread(1, 0) and list_names("--sort", "iops", "--limit", 1) == ["c1"], "c1 leads")
        assert "c1" in list_names("--gateway", "gateway1") and "c1" not in list_names("--gateway", "gateway0")
    assert get_counters() == [6, 6 * BLOCK_BYTES, 2, 2 * MIB]
    metrics = fetch_metrics(cluster)
    version = cluster.run_command("--version").split()[1]
    assert sum(value for series, value in metrics.items() if f'version="{version}"' in series) == 12 + 2 + 1
    latencies = [value for series, value in metrics.items() if re.match("strew_disk_latency.*write", series)]
    assert len(latencies) == 12 and min(latencies) > 0


def test_disks_of_a_drained_machine_are_erased_or_reported(start_cluster):
    cluster = start_cluster(machine_count=13, disks_per_machine=2)
    load = create_filled_load(cluster, 1, 128 * MIB)
    machine = next(iter(cluster.get_pids("node")))
    other_machine = next(name for name in cluster.get_pids("node") if name != machine)
    working, failed = (disk for disk in cluster.get_disks().values() if disk["machine"] == machine)

    def is_erased(disk):
        return not Path(disk["path"]).read_bytes()[SUPERBLOCK_AREA_BYTES:].strip(b"\0")

    cluster.run_command("machine", "drain", machine, "--wait")
    assert_refused(cluster, "11 machines would hold data", "machine", "drain", other_machine)
    assert not find_disk(cluster, other_machine)["is_draining"] and not is_erased(working)
    assert cluster.query_object("disk", "remove", working["id"])["erasure"] == {"state": "erased"}
    assert is_erased(working)

    cluster.inject_fault(failed["id"], "fail")
    wait_for_disk_state(cluster, failed["id"], "failed")
    result = cluster.try_command("disk", "remove", failed["id"])
    assert result.returncode == 0 and "removed but not erased" in result.stderr and not is_erased(failed)
    cluster.inject_fault(failed["path"], "resume")
    cluster.restart_processes([machine])
    wait_until(lambda: cluster.api.get(f"/v1/disks/{failed['id']}")["erasure"]["state"] == "erased", "it is erased")
    assert working["path"] in find_log_events(cluster, machine, "was removed and erased")[0]
    assert is_erased(failed) and len(cluster.get_disks()) == 24
    load.verify_volumes()
    assert_fully_redundant(cluster)
