"""Disks fail, hang, corrupt data, move, and return rolled back or erased."""

import os
import shutil
import struct
from pathlib import Path

import pytest

from bench.fault_injection import inject_disk_fault, kill_and_restart, pause_processes
from bench.load_generator import MIXED_LOAD
from bench.local_cluster import KIB, MIB, wait_until
from bench.process_metrics import read_peak_memory_bytes
from disk_damage import corrupt_data
from inspection import find_disk, find_log_events, get_repair_written_bytes, wait_for_disk_state, wait_for_problem
from support import assert_fully_redundant, connect_nbd, create_filled_load, verify_without_four_machines

GENERATION_OFFSET = 120  # In the superblock: docs/formats/disk.md.


def read_generation(path):
    with open(path, "rb") as file:
        return struct.unpack_from("<Q", file.read(512), GENERATION_OFFSET)[0]


@pytest.mark.parametrize("fault", ["eio", "truncation"])
def test_disk_that_breaks_on_an_idle_cluster_is_rebuilt_and_is_never_a_target(start_cluster, fault):
    cluster = start_cluster(machine_count=14)
    load = create_filled_load(cluster, 2, 48 * MIB)
    victim = find_disk(cluster, "node2")
    if fault == "eio":
        cluster.inject_fault(victim["id"], "fail")
    else:
        os.truncate(victim["path"], 128 * MIB)
    wait_for_disk_state(cluster, victim["id"], "failed")
    assert_fully_redundant(cluster)
    # The counters reach the controller with heartbeats, so they can trail the health.
    wait_until(lambda: get_repair_written_bytes(cluster) > 0, "the disks report repair writes", 10)

    modification_time = os.stat(victim["path"]).st_mtime_ns
    with load.start("--rate", 300, *MIXED_LOAD) as run:
        second_victim = find_disk(cluster, "node9")
        cluster.inject_fault(second_victim["id"], "fail")
        wait_for_disk_state(cluster, second_victim["id"], "failed")
        run.wait_for_increase("write_count")
        run.stop()
    assert_fully_redundant(cluster)
    assert cluster.get_disks()[victim["id"]]["repair_written_bytes"] == victim["repair_written_bytes"]
    assert os.stat(victim["path"]).st_mtime_ns == modification_time
    verify_without_four_machines(cluster, load, ["node2", "node9"])


def test_erased_machine_counts_as_empty_after_two_machines_fail_in_succession(start_cluster):
    cluster = start_cluster(machine_count=13, disks_per_machine=2, disk_size_bytes=128 * MIB,
                            settings=("controller.machine_grace_period=8s",))
    load = create_filled_load(cluster, 2, 48 * MIB)
    old_disks = [disk for disk in cluster.get_disks().values() if disk["machine"] == "node1"]
    with load.start("--rate", 300, *MIXED_LOAD) as run:
        for machine in ("node1", "node6"):
            cluster.kill_processes([machine])
            wait_for_disk_state(cluster, find_disk(cluster, machine)["id"], "failed")
        shutil.rmtree(cluster.directory / "node1")
        cluster.start_processes(["node1"])
        cluster.wait_for_health("ok")
        run.wait_for_increase("write_count")
        run.stop()
    cluster.wait_for_health("ok")
    cluster.run_command("verify")
    disks = cluster.get_disks()
    assert [disks[disk["id"]]["state"] for disk in old_disks] == ["failed", "failed"]
    assert sum(disk["machine"] == "node1" and disk["repair_written_bytes"] > 0 and disk["state"] != "failed"
               for disk in disks.values()) == 2
    verify_without_four_machines(cluster, load, ["node1"])


def test_disk_that_is_slow_and_then_hangs_blocks_no_client_and_no_neighbor(start_cluster):
    cluster = start_cluster(disks_per_machine=2, settings=("controller.disk_grace_period=10m",))
    load = create_filled_load(cluster, 2, 64 * MIB)
    victim, neighbor = [disk for disk in cluster.get_disks().values() if disk["machine"] == "node4"]
    with load.start("--rate", 300, *MIXED_LOAD) as run:
        cluster.inject_fault(victim["id"], "slow")
        wait_for_problem(cluster, rf"disk {victim['id']} \(.* on node4\) is slow")
        run.wait_for_increase("write_count")
        run.stop()
    with inject_disk_fault(cluster, victim["path"], "pause"):
        wait_for_problem(cluster, rf"disk {victim['id']} \(.* on node4\) is hung")
        neighbor_generation = read_generation(neighbor["path"])
        # A request that waited for the hung disk would fail these runs. They write 2 GiB.
        load.fill_volumes("--passes", 14)
        load.run("--passes", 3, *MIXED_LOAD)
        load.verify_volumes()
        wait_until(lambda: read_generation(neighbor["path"]) > neighbor_generation, "the neighbor completes a write")
        wait_for_disk_state(cluster, neighbor["id"], "up")
        pids = cluster.get_pids()
        assert read_peak_memory_bytes(pids["node4"]) < 128 * MIB
        assert read_peak_memory_bytes(pids["gateway0"]) < 768 * MIB
    assert_fully_redundant(cluster)
    assert find_log_events(cluster, "controller", "disk_failed") == []


@pytest.mark.parametrize("fault", ["rollback", "erasure"])
def test_two_disks_that_return_old_or_empty_are_not_trusted_and_catch_up(cluster, fault):
    load = create_filled_load(cluster, 2, 32 * MIB)
    machines = ["node2", "node8"]
    victims = [find_disk(cluster, machine) for machine in machines]
    paths = [Path(victim["path"]) for victim in victims]
    with load.start("--reconnect", "--rate", 300, *MIXED_LOAD, allow_errors=True) as run:
        run.wait_for_increase("write_count")
        with pause_processes(cluster, machines):
            copies = [Path(shutil.copy(path, path.with_suffix(".old"))) for path in paths]
        # The controller records a generation within one more interval of the same length.
        wait_until(lambda: all(read_generation(path) > read_generation(copy) + 3 for path, copy in zip(paths, copies)),
                   "the rollback is large enough to be detected")
        # The gateway dies too, so that its recovery has to ask the disks that lost their journal slices.
        with kill_and_restart(cluster, ["gateway0", *machines]):
            for path, copy in zip(paths, copies):
                path.unlink()
                if fault == "rollback":
                    copy.rename(path)
        run.wait_for_increase("write_count")
        run.stop()
    assert_fully_redundant(cluster)
    for victim in victims:
        disk = cluster.get_disks()[victim["id"]]
        assert disk["incarnation"] == 1 if fault == "rollback" else disk["state"] == "failed"
    verify_without_four_machines(cluster, load, machines)


def test_disks_that_swap_machines_keep_their_ids_and_stripes_regain_twelve_machines(start_cluster):
    cluster = start_cluster(disks_per_machine=2, disk_size_bytes=128 * MIB)
    load = create_filled_load(cluster, 2, 48 * MIB)
    first, second = find_disk(cluster, "node3"), find_disk(cluster, "node10")
    with load.start("--rate", 300, *MIXED_LOAD) as run:
        run.wait_for_increase("write_count")
        with kill_and_restart(cluster, ["node3", "node10"]):
            os.rename(first["path"], first["path"] + ".moving")
            os.rename(second["path"], first["path"])
            os.rename(first["path"] + ".moving", second["path"])
        wait_until(lambda: [cluster.get_disks()[disk["id"]]["machine"] for disk in (first, second)]
                   == ["node10", "node3"], "both disks register on their new machines")
        run.wait_for_increase("write_count", 1000)
        run.stop()
    assert_fully_redundant(cluster)
    assert [disk["state"] != "failed" for disk in cluster.get_disks().values()] == [True] * 24
    verify_without_four_machines(cluster, load, ["node10"])


def flip_stored_bit(cluster, block):
    """Finds the disk that stores `block`, and flips one of its bits there."""
    assert any(corrupt_data(Path(disk["path"]), block[7:64]) for disk in cluster.get_disks().values())


@pytest.mark.parametrize("detector", ["read", "scrub"])
def test_bit_rot_is_never_returned_and_is_repaired(start_cluster, detector):
    cluster = start_cluster(disk_size_bytes=64 * MIB,
                            settings=("controller.scrub_period=15s",) if detector == "scrub" else ())
    handle = connect_nbd(cluster.create_volume("volume", 8 * MIB))
    data = os.urandom(8 * MIB)
    handle.pwrite(data, 0)
    assert_fully_redundant(cluster)
    repaired_bytes = get_repair_written_bytes(cluster)

    for offset in (0, 5 * MIB):
        flip_stored_bit(cluster, data[offset:offset + 4 * KIB])
    if detector == "read":
        assert cluster.try_command("verify").returncode == 1

    def are_both_rebuilt():
        if detector == "read":  # One read may miss a fragment, by reconstructing it while its disk is slow.
            assert handle.pread(len(data), 0) == data
        return get_repair_written_bytes(cluster) >= repaired_bytes + 2 * 512 * KIB

    wait_until(are_both_rebuilt, "both fragments are rebuilt")
    assert_fully_redundant(cluster)
    assert handle.pread(len(data), 0) == data
