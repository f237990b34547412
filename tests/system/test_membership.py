"""Disks and machines are added, drained, reweighted and removed under load."""

import os

from bench.load_generator import MIXED_LOAD
from bench.local_cluster import MIB, wait_until
from bench.rebalance import compute_fill_error, sum_field
from bench.rebuild_measurement import read_settled_disks
from inspection import find_disk, wait_for_disk_state
from support import assert_fully_redundant, assert_refused, create_filled_load, write_until_full

FAST_REBALANCE = ("controller.rebalance_delay=1s",)


def wait_for_rebalance(cluster):
    wait_until(lambda: cluster.query_object("repair", "status")["rebalance_state"] == "idle", "rebalancing ends", 300)


def test_added_disk_and_machine_get_their_share_by_copying(start_cluster):
    cluster = start_cluster(machine_count=20, disks_per_machine=2, disk_size_bytes=128 * MIB, settings=FAST_REBALANCE)
    load = create_filled_load(cluster, 4, 384 * MIB)
    for command in (("add-disk", cluster.directory, "node3"), ("add-machine", cluster.directory)):
        before = read_settled_disks(cluster)
        with load.start("--rate", 200, "--write-percent", 0) as run:
            cluster.run_command("local", *command)
            run.wait_for_increase("read_count")
            wait_for_rebalance(cluster)
            run.stop()
        after = read_settled_disks(cluster)
        added_ids = after.keys() - before.keys()
        share_bytes = sum_field(before, "used_bytes") * len(added_ids) / len(after)
        written_bytes, read_bytes = (sum_field(after, field) - sum_field(before, field)
                                     for field in ("repair_written_bytes", "repair_read_bytes"))
        assert 0.9 < written_bytes / share_bytes < 1.1
        assert read_bytes < 1.5 * written_bytes, "decoding reads at least 2.75 times what it writes"
        assert written_bytes == sum(after[disk_id]["repair_written_bytes"] for disk_id in added_ids)
        wait_until(lambda: compute_fill_error(cluster.get_disks()) < 0.05, "the fill follows the weights")
    assert_fully_redundant(cluster)

    # The node learns of its added disk again, without a rebuild.
    cluster.restart_processes(["node3", "controller0", "controller1", "controller2"])
    assert_fully_redundant(cluster)
    assert {disk["state"] for disk in cluster.get_disks().values()} == {"up"}
    assert sum_field(cluster.get_disks(), "repair_written_bytes") == sum_field(after, "repair_written_bytes")
    load.verify_volumes()


def test_reweighted_disk_holds_data_in_proportion_to_its_weight(start_cluster):
    cluster = start_cluster(machine_count=14, disks_per_machine=2, settings=FAST_REBALANCE)
    load = create_filled_load(cluster, 2, 256 * MIB)
    disk = read_settled_disks(cluster)[1]
    assert_refused(cluster, "the capacity", "disk", "reweight", 1, "--weight", "1T")
    for weight, expected_fraction in ((disk["capacity_bytes"] // 2, 0.5), ("capacity", 1)):
        cluster.run_command("disk", "reweight", 1, "--weight", weight)
        wait_for_rebalance(cluster)
        wait_until(lambda: abs(cluster.get_disks()[1]["used_bytes"] / disk["used_bytes"] - expected_fraction) < 0.15,
                   f"disk 1 holds {expected_fraction} of its data")
    assert_fully_redundant(cluster)
    load.verify_volumes()


def test_failed_disk_is_repaired_before_a_drain_ends(start_cluster):
    cluster = start_cluster(machine_count=16, disks_per_machine=2, gateway_count=2)
    load = create_filled_load(cluster, 4, 256 * MIB)
    disks = cluster.get_disks()
    drained = cluster.list_lane_disks()[0]
    failed = next(disk for disk in disks.values() if disk["machine"] != drained["machine"])
    assert_refused(cluster, "strew disk drain", "disk", "remove", drained["id"], "--force")
    # Only the drained disk is a source of its copies, so at this bandwidth the drain outlasts the next commands.
    cluster.set_throttle(2 * MIB, 0)
    with load.start("--rate", 50, "--write-percent", 30) as run:
        run.wait_for_increase("write_count", 10)
        cluster.run_command("disk", "drain", drained["id"])
        assert_refused(cluster, "wait until it is drained", "disk", "remove", drained["id"], "--force")
        cluster.inject_fault(failed["id"], "fail")
        wait_for_disk_state(cluster, failed["id"], "failed")
        wait_until(lambda: cluster.query_object("repair", "status")["degraded_ranges"] == 0, "the repair ends", 300)
        assert cluster.get_disks()[drained["id"]]["state"] == "draining"
        cluster.set_throttle(0, 0)
        assert cluster.query_object("disk", "drain", drained["id"], "--wait")["lane_indexes"] == []
        cluster.run_command("disk", "remove", drained["id"])
        wait_until(lambda: cluster.try_command("disk", "remove", failed["id"]).returncode == 0, "no lane has the disk")
        run.wait_for_increase("write_count", 10)
        run.stop()

    # A removed disk does not return, although it works.
    cluster.inject_fault(failed["path"], "resume")
    cluster.restart_processes([drained["machine"], failed["machine"]])
    assert_fully_redundant(cluster)
    assert cluster.get_disks().keys() == disks.keys() - {drained["id"], failed["id"]}
    assert_refused(cluster, "final", "disk", "drain", drained["id"], "--cancel")
    load.verify_volumes()


def test_added_disk_finishes_rebuild_that_is_short_of_space(start_cluster):
    cluster = start_cluster(machine_count=13, disk_size_bytes=64 * MIB,
                            settings=(*FAST_REBALANCE, "gateway.write_timeout=5s"))
    large_disk = cluster.query_object("local", "add-disk", cluster.directory, "node0", "--size", 128 * MIB)
    cluster.run_command("disk", "drain", find_disk(cluster, "node0")["id"], "--wait")
    wait_for_rebalance(cluster)
    load = create_filled_load(cluster, 1, 384 * MIB)
    write_until_full([cluster.create_volume("rest", 512 * MIB)], os.urandom(MIB))
    cluster.inject_fault(large_disk["id"], "fail")
    wait_until(lambda: "short of space" in cluster.run_command("status"), "status reports the lack of space")
    load.verify_volumes()
    cluster.run_command("local", "add-disk", cluster.directory, "node0", "--size", 128 * MIB)
    # The cluster was filled until it refused writes, so health can stay read_only after the rebuild.
    expected_problems = ("the cluster is full", "cannot write", "is drained", "it holds no data")

    def is_rebuilt():
        problems = cluster.get_status()["problems"]
        return any("it holds no data" in problem for problem in problems) and all(
            any(text in problem for text in expected_problems) for problem in problems)

    wait_until(is_rebuilt, "the failed disk is rebuilt, and status has no problem but the lack of space for writes")
    cluster.run_command("verify")
    cluster.run_command("volume", "delete", "rest", "--force")
    assert_fully_redundant(cluster)
    load.verify_volumes()


def test_unusable_device_and_impossible_drain_are_refused(cluster, data_directory):
    foreign_path = data_directory / "foreign"
    foreign_path.write_bytes(os.urandom(32 * MIB))
    content = foreign_path.read_bytes()
    assert_refused(cluster, "cannot use", "disk", "add", "node0", foreign_path)
    assert foreign_path.read_bytes() == content
    wait_until(lambda: cluster.get_status()["problems"] == [], "the device is withdrawn")
    assert_refused(cluster, "absolute", "disk", "add", "node0", "relative")
    assert_refused(cluster, "no machine", "disk", "add", "<b>/?", "/dev/null")
    disk = cluster.get_disks()[1]
    assert_refused(cluster, "in use as disk 1", "disk", "add", disk["machine"], disk["path"])
    assert_refused(cluster, "12 are needed", "disk", "drain", 1)
    assert_refused(cluster, "no disk", "disk", "drain", 99)


def test_disk_is_replaced_at_its_path_without_a_restart(start_cluster):
    cluster = start_cluster(settings=FAST_REBALANCE)
    load = create_filled_load(cluster, 1, 64 * MIB)
    disk = cluster.get_disks()[1]
    os.unlink(disk["path"])
    wait_for_disk_state(cluster, 1, "failed")
    with open(disk["path"], "wb") as new_file:
        new_file.truncate(256 * MIB)
    assert cluster.query_object("disk", "add", disk["machine"], disk["path"])["id"] == 13
    assert_fully_redundant(cluster)
    load.verify_volumes()


def test_maintenance_outlasts_the_grace_period_until_the_operator_fails_the_machine(start_cluster):
    cluster = start_cluster(machine_count=14, settings=("controller.machine_grace_period=3s",))
    load = create_filled_load(cluster, 1, 64 * MIB)
    cluster.run_command("machine", "check-stop", "node0", "--wait")
    assert_refused(cluster, "answers", "machine", "fail", "node0")
    wait_until(lambda: cluster.try_command("machine", "maintain", "node0").returncode == 0, "maintenance begins")
    assert "node0 is in maintenance" in cluster.try_command("machine", "check-stop", "node1").stdout
    assert_refused(cluster, "cannot be stopped safely", "machine", "maintain", "node1")

    cluster.kill_processes(["node0"])
    wait_until(lambda: find_disk(cluster, "node0")["state"] == "suspect", "node0 is silent")
    cluster.kill_processes(["node1"])
    wait_until(lambda: find_disk(cluster, "node1")["state"] == "failed", "the grace period of node1 ends")
    assert find_disk(cluster, "node0")["state"] == "suspect"
    cluster.run_command("machine", "fail", "node0")
    cluster.wait_for_health("ok")
    cluster.run_command("verify")
    load.verify_volumes()


def test_stop_check_notices_a_stop_that_health_does_not_show_yet(start_cluster):
    cluster = start_cluster(settings=("controller.suspect_timeout=1m",))
    cluster.run_command("machine", "check-stop", "node1", "--wait")
    cluster.kill_processes(["node0"])
    assert_refused(cluster, "cannot be stopped safely", "machine", "check-stop", "node1")
    assert {disk["state"] for disk in cluster.get_disks().values()} == {"up"}
    cluster.start_processes(["node0"])
    cluster.run_command("machine", "check-stop", "node1", "--wait")


def test_operator_overrides_mass_silence(start_cluster):
    cluster = start_cluster(machine_count=18, settings=("controller.machine_grace_period=3s",))
    names = [f"node{index}" for index in range(5)]
    cluster.kill_processes(names)
    wait_until(lambda: "strew machine fail" in cluster.run_command("status"), "status reports the mass silence")
    cluster.run_command("machine", "fail", names[0])
    wait_until(lambda: cluster.get_status()["disk_counts"]["failed"] == 5, "the rule no longer applies")


def test_loss_of_a_rack_stops_neither_reads_nor_writes(start_cluster):
    cluster = start_cluster(machine_count=30, disk_size_bytes=128 * MIB, settings=("local.racks=6",))
    load = create_filled_load(cluster, 2, 128 * MIB)
    rack = [disk for disk in cluster.get_disks().values() if disk["rack"] == "rack0"]
    assert [sum(index in disk["lane_indexes"] for disk in rack) for index in range(3)] == [2, 2, 2]
    cluster.kill_processes(disk["machine"] for disk in rack)
    assert len(rack) == 5
    with load.start("--rate", 200, *MIXED_LOAD) as run:
        run.wait_for_increase("write_count")
        run.stop()
    load.verify_volumes()
