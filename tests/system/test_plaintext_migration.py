"""An upgraded cluster reports the plaintext on its disks, and encrypts or overwrites all of it."""

import struct

import pytest

from bench.local_cluster import BLOCK_BYTES, MIB, wait_until
from cluster_control import poll_until
from cluster_image import describe_content, read_expected_content, run_restored_image
from inspection import fetch_metrics, find_disk, wait_for_disk_state, wait_for_problem
from known_defect import assert_promise, mark_known_defect
from support import assert_fully_redundant, assert_refused
from volume_content import hash_snapshot, open_volume

MIGRATION_TIMEOUT_SECONDS = 300
PATTERN_BYTES = 16


def count_plaintext_sectors(disk_path):
    """Finds the blocks of make_blocks and their parity: 128 bytes that repeat 16, and are not one byte repeated."""
    content = disk_path.read_bytes()
    pieces = (content[offset + 2112:offset + 2240] for offset in range(0, len(content), BLOCK_BYTES))
    return sum(piece[PATTERN_BYTES:] == piece[:-PATTERN_BYTES] and piece[8:] != piece[:-8] for piece in pieces)


def list_disks_with_plaintext(cluster):
    return [path.parent.name for path in sorted(cluster.directory.glob("node*/disk0")) if count_plaintext_sectors(path)]


def is_marked_free_of_plaintext(disk_path):
    with disk_path.open("rb") as disk:
        return struct.unpack_from("<Q", disk.read(BLOCK_BYTES), 216)[0] == 1  # docs/formats/disk.md


def start_migration(cluster):
    cluster.run_command("local", "up", cluster.directory, "--set=gateway.merge_age=1s",
                        "--set=controller.disk_grace_period=5s")


def remove_failed_disks(cluster):
    for disk in cluster.get_disks().values():
        if disk["state"] == "failed":
            assert_refused(cluster, "may hold client data in plaintext", "disk", "remove", disk["id"])


def wait_for_no_plaintext(cluster):
    wait_until(lambda: cluster.api.get("/v1/status")["plaintext_bytes"] == 0, "no plaintext is left",
               MIGRATION_TIMEOUT_SECONDS)


def flatten_clones(cluster):
    for volume in cluster.query_list("volume", "list"):
        if volume["parent_volume"]:
            cluster.run_command("volume", "flatten", volume["name"])


@pytest.mark.slow
@pytest.mark.parametrize("version", ["0.1.0", "df37df9", "f58c9f2"])
def test_upgraded_cluster_reaches_zero_and_its_disks_agree(strew_binary, data_directory, version):
    with run_restored_image(version, strew_binary, data_directory / "cluster") as cluster:
        assert len(list_disks_with_plaintext(cluster)) >= 12
        start_migration(cluster)
        assert_fully_redundant(cluster)
        remove_failed_disks(cluster)
        assert fetch_metrics(cluster)["strew_plaintext_bytes"] > MIB, "a snapshot with a clone cannot move"
        wait_for_problem(cluster, "plaintext from before the upgrade.*strew volume flatten")

        cluster.kill_processes(cluster.get_pids())  # The nodes forget which sectors they have overwritten.
        cluster.start()
        flatten_clones(cluster)
        wait_for_no_plaintext(cluster)
        assert list_disks_with_plaintext(cluster) == []
        assert all(map(is_marked_free_of_plaintext, cluster.directory.glob("node*/disk0")))
        assert describe_content(cluster) == read_expected_content(cluster)
        assert_fully_redundant(cluster)
        assert not any("plaintext" in problem for problem in cluster.get_status()["problems"])


@pytest.mark.slow
def test_blocks_that_only_snapshots_hold_are_encrypted_without_a_command(strew_binary, data_directory):
    with run_restored_image("0.1.0", strew_binary, data_directory / "cluster") as cluster:
        start_migration(cluster)
        cluster.run_command("volume", "delete", "clone", "--force", "--permanent")
        expected_content = read_expected_content(cluster)
        with open_volume(cluster, "reed-solomon") as handle:
            handle.trim(handle.get_size(), 0)
        assert_fully_redundant(cluster)
        remove_failed_disks(cluster)
        wait_for_no_plaintext(cluster)
        assert list_disks_with_plaintext(cluster) == []
        for name in ("clay", "reed-solomon"):
            assert hash_snapshot(cluster, name, "first") == expected_content[name]["snapshots"]["first"]


@pytest.mark.long
@mark_known_defect("the index of a clone names the chunks of its parent, so those cannot move")
def test_snapshot_with_a_clone_is_encrypted_without_a_command(strew_binary, data_directory):
    with run_restored_image("0.1.0", strew_binary, data_directory / "cluster") as cluster:
        start_migration(cluster)
        assert_fully_redundant(cluster)
        remove_failed_disks(cluster)
        assert_promise(poll_until(lambda: cluster.api.get("/v1/status")["plaintext_bytes"] == 0, 120),
                       "plaintext_bytes is not 0 after 120 s")


@pytest.mark.slow
def test_new_disk_counts_the_plaintext_that_repair_copies_to_it(strew_binary, data_directory):
    with run_restored_image("f58c9f2", strew_binary, data_directory / "cluster") as cluster:
        disk_path = cluster.directory / "node0" / "disk0"
        disk_path.unlink()
        cluster.run_command("local", "up", cluster.directory, "--set=gateway.merge_bandwidth=0")
        wait_until(lambda: count_plaintext_sectors(disk_path) > 0, "repair has written to the new disk")
        assert not is_marked_free_of_plaintext(disk_path)
        assert_fully_redundant(cluster)
        disk = max((disk for disk in cluster.get_disks().values() if disk["machine"] == "node0"),
                   key=lambda disk: disk["id"])
        assert disk["plaintext_bytes"] >= count_plaintext_sectors(disk_path) * BLOCK_BYTES


def test_dead_disk_of_a_new_cluster_is_removed_without_an_error(start_cluster):
    cluster = start_cluster(machine_count=13)
    assert cluster.get_status()["plaintext_bytes"] == 0
    disk_id = find_disk(cluster, "node0")["id"]
    cluster.inject_fault(disk_id, "fail")
    wait_for_disk_state(cluster, disk_id, "failed")
    cluster.wait_for_health("ok")
    wait_until(lambda: not cluster.get_disks()[disk_id]["is_needed"], "the disk is not needed")
    result = cluster.try_command("disk", "remove", disk_id)
    assert result.returncode == 0 and "holds client data only encrypted" in result.stderr
