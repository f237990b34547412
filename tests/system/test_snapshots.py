"""Snapshots, rollback and clones, through the command line."""

import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor

from bench.local_cluster import BLOCK_BYTES, MIB, wait_until
from inspection import fetch_metrics, get_used_bytes, wait_for_disk_state, wait_for_free_disks
from support import assert_fully_redundant, assert_refused, connect_nbd, create_filled_load, write_until_full
from volume_content import hash_snapshot, hash_volume, open_volume, read_volume


def write_randomly(cluster, name, gateway=None):
    """Changes some blocks through the journal and some through a chunk, and returns the volume's new hash."""
    with open_volume(cluster, name, gateway) as handle:
        for size_bytes in [MIB] + [BLOCK_BYTES] * 50:
            handle.pwrite(os.urandom(size_bytes), random.randrange(0, handle.get_size() - size_bytes, BLOCK_BYTES))
    return hash_volume(cluster, name, gateway)


def test_generations_of_clones_are_independent_across_gateways_and_restart(start_cluster):
    cluster = start_cluster(gateway_count=2)
    cluster.create_volume("generation0", 16 * MIB)
    snapshot_hashes, volume_hashes = {}, {}
    for index in range(4):
        name, gateway = f"generation{index}", f"gateway{index % 2}"
        snapshot_hashes[name] = write_randomly(cluster, name, gateway)
        cluster.run_command("snapshot", "create", name, "base")
        volume_hashes[name] = write_randomly(cluster, name, gateway)
        cluster.run_command("volume", "clone", name, "base", f"generation{index + 1}")
        assert hash_volume(cluster, f"generation{index + 1}", f"gateway{(index + 1) % 2}") == snapshot_hashes[name]

    cluster.kill_processes(list(cluster.get_pids()))
    cluster.start()
    assert {name: hash_volume(cluster, name) for name in volume_hashes} == volume_hashes
    assert {name: hash_snapshot(cluster, name, "base") for name in snapshot_hashes} == snapshot_hashes
    assert_fully_redundant(cluster)

    cluster.run_command("snapshot", "delete", "generation0", "base")
    for index in (2, 0, 3, 1):
        cluster.run_command("volume", "delete", f"generation{index}", "--permanent")
    cluster.restart_processes(["gateway0", "gateway1"])
    assert_fully_redundant(cluster)
    assert hash_volume(cluster, "generation4") == snapshot_hashes["generation3"]
    cluster.run_command("volume", "delete", "generation4", "--permanent")
    wait_for_free_disks(cluster)


def test_rollback_needs_a_volume_without_connections_and_keeps_later_snapshots(start_cluster):
    cluster = start_cluster(gateway_count=2)
    cluster.create_volume("volume", 16 * MIB)
    cluster.run_command("snapshot", "create", "volume", "empty")
    hashes = {"empty": hash_volume(cluster, "volume")}
    for name in ("first", "second"):
        hashes[name] = write_randomly(cluster, "volume", "gateway0")
        cluster.run_command("snapshot", "create", "volume", name)
    assert [snapshot["name"] for snapshot in cluster.query_list("snapshot", "list", "volume")] == list(hashes)
    assert_refused(cluster, "already has a snapshot", "snapshot", "create", "volume", "first")
    assert_refused(cluster, "has no snapshot", "snapshot", "rollback", "volume", "third")
    assert_refused(cluster, "is invalid", "snapshot", "create", "volume/first/clones", "name")

    latest_hash = write_randomly(cluster, "volume")
    with open_volume(cluster, "volume", "gateway1"):
        wait_until(lambda: cluster.api.get("/v1/volumes/volume")["client_gateways"] == ["gateway1"],
                   "the connection is reported")
        assert_refused(cluster, "client connections on gateway gateway1", "snapshot", "rollback", "volume", "first")
    assert hash_volume(cluster, "volume") == latest_hash

    for name in ("first", "empty", "second", "first"):
        cluster.run_command("snapshot", "rollback", "volume", name)
        assert_fully_redundant(cluster)
        assert hash_volume(cluster, "volume") == hashes[name]
        latest_hash = write_randomly(cluster, "volume")
    for name in hashes:
        cluster.run_command("snapshot", "delete", "volume", name)
    wait_until(lambda: cluster.api.get("/v1/volumes/volume")["snapshot_bytes"] == 0, "no snapshot holds space")
    assert hash_volume(cluster, "volume") == latest_hash
    assert_fully_redundant(cluster)


def test_snapshot_under_load_holds_a_prefix_of_the_writes(cluster):
    """Write number n puts n into block n modulo the block count, so each prefix has a known content."""
    block_count = 509
    uri = cluster.create_volume("volume", block_count * BLOCK_BYTES)
    acknowledged_count = 0
    should_stop = threading.Event()

    def write_counters():
        nonlocal acknowledged_count
        handle = connect_nbd(uri)
        while not should_stop.is_set():
            number = acknowledged_count + 1
            handle.pwrite(number.to_bytes(8) * (BLOCK_BYTES // 8), number % block_count * BLOCK_BYTES)
            acknowledged_count = number

    bounds = []
    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_counters)
        try:
            for index in range(8):
                wait_until(lambda: acknowledged_count > (index + 1) * block_count, "all blocks are written again")
                lower_bound = acknowledged_count
                cluster.run_command("snapshot", "create", "volume", f"snapshot{index}")
                bounds.append((lower_bound, acknowledged_count + 1))
        finally:
            should_stop.set()
        writer.result()

    for index, (lower_bound, upper_bound) in enumerate(bounds):
        cluster.run_command("volume", "clone", "volume", f"snapshot{index}", f"clone{index}")
        content = read_volume(cluster, f"clone{index}")
        numbers = sorted(int.from_bytes(content[offset:offset + 8]) for offset in range(0, len(content), BLOCK_BYTES))
        assert lower_bound <= numbers[-1] <= upper_bound
        assert numbers == list(range(numbers[-1] - block_count + 1, numbers[-1] + 1))


def test_verify_covers_chunks_that_only_a_snapshot_refers_to(cluster):
    load = create_filled_load(cluster, 1, 32 * MIB)
    cluster.run_command("snapshot", "create", "volume0", "filled")
    connect_nbd(load.uris[0]).trim(32 * MIB, 0)
    wait_until(lambda: cluster.api.get("/v1/volumes/volume0")["snapshot_bytes"] >= 32 * MIB, "the snapshot holds all")
    assert cluster.query_object("verify")["read_bytes"] >= 48 * MIB


def test_billing_metrics_count_the_blocks_of_a_snapshot_in_partly_live_chunks(cluster):
    handle = connect_nbd(create_filled_load(cluster, 1, 16 * MIB).uris[0])
    cluster.run_command("snapshot", "create", "volume0", "filled")
    for offset in range(0, 16 * MIB, 4 * BLOCK_BYTES):
        handle.trim(3 * BLOCK_BYTES, offset)
    expected = {'strew_volume_live_bytes{volume="volume0"}': 4 * MIB,
                'strew_volume_snapshot_bytes{volume="volume0"}': 12 * MIB}
    wait_until(lambda: expected.items() <= fetch_metrics(cluster, "/metrics/volumes").items(), "the bill is 16 MiB")


def fill_to_usage(cluster, usage):
    """Writes to a new volume until the disks together are this full."""
    capacity_bytes = sum(disk["capacity_bytes"] for disk in cluster.get_disks().values())
    handle = connect_nbd(cluster.create_volume("filler", capacity_bytes // MIB * MIB))
    data = os.urandom(4 * MIB)
    offset = 0

    def write_more():
        nonlocal offset
        missing_bytes = usage * capacity_bytes - read_used_bytes(cluster)
        # The figure lags, so each step covers only a small part of what is missing.
        for _ in range(min(int(missing_bytes / 16 / len(data)), 8) + (missing_bytes > 0)):
            handle.pwrite(data, offset)
            offset += len(data)
        return missing_bytes <= 0

    wait_until(write_more, f"usage is {usage}", 600)


def read_used_bytes(cluster):
    return sum(disk["used_bytes"] for disk in cluster.api.get("/v1/disks") if disk["state"] != "failed")


def test_deleting_middle_snapshot_during_rebuild_at_90_percent_usage_frees_space(start_cluster):
    cluster = start_cluster(machine_count=16, disks_per_machine=2, disk_size_bytes=128 * MIB)
    volume_bytes = 384 * MIB
    load = create_filled_load(cluster, 1, volume_bytes)
    hashes = {}
    for name in ("first", "middle", "last"):
        # Each pass replaces 63% of the blocks, and leaves no chunk wholly dead.
        if hashes:
            load.run("--passes", 1, "--write-percent", 100, "--pattern", "uniform", "--sizes", "64K")
        cluster.run_command("snapshot", "create", "volume0", name)
        hashes[name] = hash_volume(cluster, "volume0")
    fill_to_usage(cluster, 0.9)
    initial_bytes = get_used_bytes(cluster)
    exclusive_bytes = 0.63 * 0.63 * volume_bytes
    stored_samples = [cluster.api.get("/v1/volumes/volume0")["stored_bytes"]]
    used_samples = []

    def is_space_freed():
        is_rebuilt = cluster.api.get("/v1/status")["health"] == "ok"
        used_samples.append(read_used_bytes(cluster))
        stored_samples.append(cluster.api.get("/v1/volumes/volume0")["stored_bytes"])
        return (is_rebuilt and used_samples[-1] < initial_bytes - 1.5 * 0.75 * exclusive_bytes
                and stored_samples[-1] < stored_samples[0] - 0.75 * exclusive_bytes)

    with load.start("--rate", 50, "--span", 4 * MIB, "--sizes", "4K", "--write-percent", 50, allow_errors=True) as run:
        run.wait_for_increase("write_count", 1)
        cluster.set_throttle(MIB // 4, 0)
        disk_id = min(cluster.get_disks())
        cluster.inject_fault(disk_id, "fail")
        wait_for_disk_state(cluster, disk_id, "failed")
        cluster.run_command("snapshot", "delete", "volume0", "middle")
        assert cluster.get_disks()[disk_id]["is_needed"], "the rebuild ended before the deletion"
        # At this throttle a fragment takes 2 s, so the disks count as hung at times, and health is then `read_only`.
        status = cluster.get_status()
        assert status["health"] in ("degraded", "read_only"), status["problems"]
        assert not any("cluster is full" in problem for problem in status["problems"])
        cluster.set_throttle(25 * MIB, 0)
        wait_until(is_space_freed, "the rebuild has ended and usage has fallen", 600)
        assert set(run.stop()["total"]["errors"]) <= {"write ENOSPC"}
    print("MiB stored:", *(size // MIB for size in (stored_samples[0], max(stored_samples), stored_samples[-1])))
    assert max(stored_samples) < stored_samples[0] + volume_bytes / 8
    assert max(used_samples) < initial_bytes + 1.5 * volume_bytes / 8

    cluster.set_throttle(0, 0)
    assert [hash_snapshot(cluster, "volume0", name) for name in ("first", "last")] == [hashes["first"], hashes["last"]]
    load.verify_volumes()
    assert_fully_redundant(cluster)


def test_deleting_snapshot_on_full_cluster_lets_writes_resume(start_cluster):
    cluster = start_cluster(disk_size_bytes=96 * MIB)
    volume_bytes = 256 * MIB
    load = create_filled_load(cluster, 1, volume_bytes)
    cluster.run_command("snapshot", "create", "volume0", "old")
    load.run("--passes", 1, "--write-percent", 100, "--pattern", "uniform", "--sizes", "64K")
    cluster.run_command("snapshot", "create", "volume0", "new")
    expected_hash = hash_volume(cluster, "volume0")
    uri = cluster.create_volume("filler", 1024 * MIB)
    data = os.urandom(MIB)
    written_bytes = write_until_full([uri], data)

    # No chunk is wholly dead, so only compaction can free the 63% of the blocks that were overwritten.
    cluster.run_command("snapshot", "delete", "volume0", "old")
    wait_until(lambda: cluster.api.get("/v1/volumes/volume0")["stored_bytes"] < 1.35 * volume_bytes, "space is freed")
    handle = connect_nbd(uri)
    for offset in range(written_bytes, written_bytes + volume_bytes // 4, MIB):
        handle.pwrite(data, offset)
    assert hash_snapshot(cluster, "volume0", "new") == expected_hash
    load.verify_volumes()
    assert_fully_redundant(cluster)
