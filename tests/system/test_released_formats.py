"""Data that a release stored opens whole. The files in images/ are never changed or removed."""

import contextlib
import json
import time
from pathlib import Path

import pytest

from bench.local_cluster import wait_until
from bench.process_metrics import read_event_counts
from cluster_image import (HOST_NQN, describe_content, read_expected_content, reserve_restored_ports, restore_image,
                           run_restored_image, write_scattered)
from inspection import find_log_events, wait_for_disk_state
from support import assert_fully_redundant
from volume_content import hash_snapshot, hash_volume, open_volume

IMAGE_DIRECTORY = Path(__file__).parent / "images"
VERSIONS = ["0.1.0", "df37df9", "f58c9f2", "c5f1590"]


@pytest.mark.parametrize("version", VERSIONS)
def test_image_of_a_release_opens_whole_takes_writes_and_is_rebuilt(strew_binary, data_directory, version):
    with reserve_restored_ports() as base_port, contextlib.ExitStack() as stack:
        cluster = restore_image(IMAGE_DIRECTORY / f"{version}.tar.xz", strew_binary, data_directory / "cluster",
                                base_port)
        stack.callback(cluster.stop)
        cluster.start()
        expected_content = read_expected_content(cluster)
        assert describe_content(cluster) == expected_content
        assert_fully_redundant(cluster)

        # With four machines down, reads decode the parity that the release computed.
        cluster.kill_processes(f"node{index}" for index in range(4, 8))
        for name, volume in expected_content.items():
            assert hash_volume(cluster, name) == volume["sha256"]
        cluster.start()

        with open_volume(cluster, "clay") as handle:
            write_scattered(handle, 5)
        expected_content["clay"]["sha256"] = hash_volume(cluster, "clay")
        wait_until(lambda: cluster.api.get("/v1/upgrade")["can_finalize"], "all processes have registered")
        cluster.run_command("upgrade", "finalize")
        cluster.stop()
        cluster.start()
        assert describe_content(cluster) == expected_content
        assert_fully_redundant(cluster)

        # After the rebuild 12 machines hold every stripe, so reads without four of them use the rebuilt fragments.
        disk_id = next(disk["id"] for disk in cluster.get_disks().values() if disk["machine"] == "node0")
        cluster.inject_fault(disk_id, "fail")
        wait_for_disk_state(cluster, disk_id, "failed")
        assert_fully_redundant(cluster)
        cluster.kill_processes(f"node{index}" for index in range(1, 5))
        for name, volume in expected_content.items():
            assert hash_volume(cluster, name) == volume["sha256"]


@pytest.mark.parametrize("version", VERSIONS)
@pytest.mark.parametrize("first_late_index", [3, 6])  # After 0.1.0, node3 to node5 lack the last writes.
def test_image_of_a_release_opens_whole_after_3_nodes_start_late(strew_binary, data_directory, version,
                                                                 first_late_index):
    late_nodes = {f"node{first_late_index + index}" for index in range(3)}
    with run_restored_image(version, strew_binary, data_directory / "cluster") as cluster:
        names = [process["name"] for process in cluster.query_list("local", "list", cluster.directory)]
        cluster.start_processes(name for name in names if name not in late_nodes)
        wait_until(lambda: find_log_events(cluster, "gateway", "takeover_started"), "a takeover has started")
        time.sleep(15)  # The takeovers stop waiting for the late nodes.
        cluster.start()
        expected_content = read_expected_content(cluster)
        assert describe_content(cluster) == expected_content
        assert_fully_redundant(cluster)


def test_image_keeps_its_token_attachment_and_trash(strew_binary, data_directory, monkeypatch):
    with run_restored_image("c5f1590", strew_binary, data_directory / "cluster") as cluster:
        cluster.start()
        records = json.loads((cluster.directory / "records.json").read_text())
        cluster.run_command("trash", "restore", "deleted")
        assert hash_volume(cluster, "deleted") == records["deleted_sha256"]
        assert hash_snapshot(cluster, "deleted", "first") == records["deleted_snapshot_sha256"]
        attachment = cluster.query_object("volume", "attach", "attached", "--host", HOST_NQN)
        for field in ("subsystem_nqn", "uuid", "dhchap_secret", "dhchap_controller_secret"):
            assert attachment[field] == records["attachment"][field]
        monkeypatch.setenv("STREW_TOKEN", records["token"])
        assert [volume["name"] for volume in cluster.query_list("volume", "list")] == ["attached"]


def test_chunks_of_format_1_are_rewritten_in_the_background(strew_binary, data_directory):
    with reserve_restored_ports() as base_port, contextlib.ExitStack() as stack:
        cluster = restore_image(IMAGE_DIRECTORY / "0.1.0.tar.xz", strew_binary, data_directory / "cluster", base_port)
        stack.callback(cluster.stop)
        cluster.run_command("local", "up", cluster.directory, "--set=gateway.merge_age=1s")
        wait_until(lambda: {"gc.chunks_migrated", "gc.blocks_written"}
                   <= read_event_counts(cluster, cluster.get_pids("gateway")).keys(), "a chunk has been rewritten")
        assert describe_content(cluster) == json.loads((cluster.directory / "expected.json").read_text())
        assert_fully_redundant(cluster)
