"""The commands, options and JSON fields that scripts rely on."""

import json
import re
import subprocess
import time
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from bench.local_cluster import GIB, KIB, MIB, REPOSITORY_ROOT
from inspection import wait_for_disk_state
from support import assert_refused, connect_nbd, create_filled_load, run_tool


def list_commands(strew_binary, *words):
    """Yields `words`, and each of its subcommands at any depth."""
    yield words
    for word in run_tool(strew_binary, "complete", *words).split():
        if not word.startswith("-"):
            yield from list_commands(strew_binary, *words, word)


def test_every_command_has_help_and_is_documented(strew_binary):
    manual = (REPOSITORY_ROOT / "docs/cli.md").read_text()
    commands = list(list_commands(strew_binary))
    assert ("volume", "create") in commands
    for words in commands:
        help_text = run_tool(strew_binary, *words, "--help")
        assert " ".join(["Usage: strew", *words]) in help_text
        assert " ".join(words) in manual
        assert [option for option in re.findall(r"--[a-z-]+", help_text) if option not in manual] == []


def test_every_setting_is_documented_with_its_default(strew_binary, tmp_path):
    run_tool(strew_binary, "init", tmp_path, "--controllers", "127.0.0.1")
    settings = tomllib.loads(re.sub(r"# (\w+ = )", r"\1", (tmp_path / "strew.toml").read_text()))
    rows = [line.split("|") for line in (REPOSITORY_ROOT / "docs/configuration.md").read_text().splitlines()]
    defaults = {name: row[2].strip(" `") for row in rows if len(row) > 2 for name in re.findall("`(.*?)`", row[1])}
    for section, values in settings.items():
        for key, value in values.items():
            assert f"{section}.{key}" in defaults
            if value != "" and not isinstance(value, list):
                assert defaults[f"{section}.{key}"] == json.dumps(value)


def test_command_without_config_says_how_to_give_one(strew_binary):
    result = subprocess.run([strew_binary, "status"], capture_output=True, text=True, env={})
    assert result.returncode > 0
    assert "STREW_CONFIG" in result.stderr


def test_lists_describe_the_requested_cluster(start_cluster):
    cluster = start_cluster(machine_count=13, disks_per_machine=2, disk_size_bytes=64 * MIB, gateway_count=2)
    processes = cluster.query_list("local", "list", cluster.directory)
    assert Counter(process["role"] for process in processes) == {"node": 13, "gateway": 2, "controller": 3, "etcd": 3}
    disks = cluster.query_list("disk", "list")
    assert Counter(disk["machine"] for disk in disks) == dict.fromkeys(cluster.get_pids("node"), 2)
    for disk in disks:
        assert disk["state"] == "up"
        assert disk["weight"] > 0
        assert disk["used_bytes"] < disk["capacity_bytes"] <= 64 * MIB
        assert disk["repair_read_bytes"] == disk["repair_written_bytes"] == 0
        assert disk["path"] in cluster.run_command("disk", "list")
    assert cluster.get_health() == "ok"


def test_volume_sizes_accept_common_spellings_and_bad_input_is_refused(cluster):
    for index, size in enumerate(["10G", "10GiB", "10g", str(10 * GIB)]):
        cluster.run_command("volume", "create", f"volume{index}", "--size", size)
    assert_refused(cluster, "volume0", "volume", "create", "volume0", "--size", "1G")
    assert_refused(cluster, "ten", "volume", "create", "other", "--size", "ten")
    assert_refused(cluster, "size", "volume", "create", "other", "--size", "0")
    assert_refused(cluster, "name", "volume", "create", "a/b c", "--size", "1G")
    for command in ("show", "uri", "delete"):
        assert_refused(cluster, "missing", "volume", command, "missing")
    assert_refused(cluster, "missing", "volume", "uri", "volume0", "--gateway", "missing")
    assert_refused(cluster, "999", "local", "fault", cluster.directory, 999, "fail")
    assert_refused(cluster, "missing", "local", "start", cluster.directory, "missing")
    assert [volume["size_bytes"] for volume in cluster.query_list("volume", "list")] == [10 * GIB] * 4


def test_commands_and_values_work_as_people_type_them(start_cluster):
    cluster = start_cluster(settings=["controller.trash_retention=1w 2d10min"])
    assert cluster.query_object("volume", "create", "vm", "--size", "0.1G")["size_bytes"] == 107374592
    assert cluster.query_object("volume", "resize", "vm", "--size", "+1M")["size_bytes"] == 107374592 + MIB
    assert_refused(cluster, "multiple of 512", "volume", "resize", "vm", "--size", "+1000B")
    cluster.run_command("volume", "limit", "vm", "--iops", 100)
    assert cluster.query_object("volume", "limit", "vm", "--iops", "unlimited")["iops_limit"] is None
    cluster.run_command("snapshot", "create", "vm@first")
    assert cluster.run_command("snapshot", "uri", "vm@first") == cluster.run_command("snapshot", "uri", "vm", "first")
    assert cluster.query_object("volume", "clone", "vm@first", "a")["parent_snapshot"] == "first"
    assert_refused(cluster, "also give NEW_VOLUME", "volume", "clone", "vm", "first")
    assert cluster.query_object("volume", "clone", "vm", "b")["parent_snapshot"] == "(base)"
    for arguments in (("snapshot", "rm", "vm@first", "other"), ("snapshot", "rm", "vm"),
                      ("volume", "clone", "vm@first"), ("volume", "clone", "vm@first", "c", "d")):
        assert cluster.try_command(*arguments).returncode == 2, arguments
    cluster.run_command("snapshot", "rm", "vm@first")
    cluster.run_command("volume", "rm", "a")
    assert [volume["name"] for volume in cluster.query_list("volume", "ls")] == ["b", "vm"]
    assert 9 * 86400 < cluster.query_list("trash", "ls")[0]["remaining_seconds"] <= 9 * 86400 + 600


@pytest.mark.parametrize("words, advice", [
    ("volme list", "`strew volume`?"), ("volume delte vm", "`strew volume delete`?"),
    ("snap list vm", "`strew snapshot`?"), ("bill rm", "`strew --help`")])
def test_unknown_command_gets_a_suggestion(strew_binary, words, advice):
    result = subprocess.run([strew_binary, *words.split()], capture_output=True, text=True)
    assert result.returncode == 2 and advice in result.stderr


def test_burst_of_commands_all_succeed(cluster):
    names = {f"volume{index}" for index in range(40)}
    with ThreadPoolExecutor(len(names)) as executor:
        list(executor.map(lambda name: cluster.run_command("volume", "create", name, "--size", "1M"), names))
    assert {volume["name"] for volume in cluster.query_list("volume", "list")} == names


def test_volume_grows_and_never_shrinks(cluster):
    uri = cluster.create_volume("volume", MIB)
    connect_nbd(uri).pwrite(b"a" * 4 * KIB, 0)
    cluster.run_command("volume", "resize", "volume", "--size", "2M")
    assert_refused(cluster, "shrink", "volume", "resize", "volume", "--size", "1M")
    assert cluster.query_object("volume", "show", "volume")["size_bytes"] == 2 * MIB
    assert connect_nbd(uri).pread(2 * MIB, 0) == (b"a" * 4 * KIB).ljust(2 * MIB, b"\0")


def test_volume_limits_delay_clients_and_survive_a_restart(cluster):
    def get_limits():
        volume = cluster.query_object("volume", "show", "volume")
        return volume["iops_limit"], volume["bandwidth_limit_bytes"]

    cluster.run_command("volume", "create", "volume", "--size", "8M", "--iops", 50, "--bandwidth", "1G")
    assert get_limits() == (50, GIB)
    assert_refused(cluster, "--iops", "volume", "limit", "volume")
    assert_refused(cluster, "1048576", "volume", "limit", "volume", "--bandwidth", 100)
    assert_refused(cluster, "many", "volume", "limit", "volume", "--iops", "many")
    cluster.run_command("volume", "limit", "volume", "--bandwidth", 0)
    cluster.stop()
    cluster.start()
    assert get_limits() == (50, None)
    handle = connect_nbd(cluster.get_uri("volume"))
    start_time = time.monotonic()
    for _ in range(106):
        handle.pread(4 * KIB, 0)
    assert time.monotonic() - start_time >= 2  # A slow machine cannot fail a lower bound.


def test_uri_of_deleted_volume_never_resolves_to_its_successor(cluster):
    old_uri = cluster.create_volume("volume", MIB)
    cluster.run_command("volume", "delete", "volume")
    assert connect_nbd(cluster.create_volume("volume", MIB)).get_size() == MIB
    with pytest.raises(nbd.Error):
        connect_nbd(old_uri)


def test_repair_watch_returns_when_redundancy_is_full(start_cluster):
    cluster = start_cluster(machine_count=13)
    create_filled_load(cluster, 1, 128 * MIB)
    cluster.set_throttle(4 * MIB, 0)
    disk_id = min(cluster.get_disks())
    cluster.inject_fault(disk_id, "fail")
    wait_for_disk_state(cluster, disk_id, "failed")
    assert "degraded" in cluster.run_command("repair", "status", "--watch")
    assert cluster.get_health() == "ok"


def test_down_stops_every_process(cluster):
    cluster.stop()
    assert cluster.get_pids() == {}
    assert cluster.try_command("volume", "list").returncode > 0
