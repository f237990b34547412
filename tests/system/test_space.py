"""Overwritten and deleted data frees its space in time."""

import pytest

from bench.load_generator import LoadGenerator
from bench.local_cluster import GIB, MIB, wait_until
from bench.process_metrics import read_event_counts
from inspection import get_used_bytes
from support import assert_fully_redundant, create_filled_load


@pytest.mark.parametrize("workload", [
    "--pattern sequential --sizes 1M",
    "--pattern uniform --sizes 4K,16K,64K",
    pytest.param("--pattern uniform --sizes 4K", marks=pytest.mark.long),
], ids=["sequential", "random", "random_4k"])
def test_tenfold_overwrite_fits_cluster_of_three_times_the_volume(start_cluster, workload):
    disk_bytes = 96 * MIB
    volume_bytes = 8 * disk_bytes // 3  # Twelve disks hold eight disks' worth of data.
    cluster = start_cluster(machine_count=12, disk_size_bytes=disk_bytes)
    load = create_filled_load(cluster, 1, volume_bytes)
    report = load.run("--passes", 10, "--write-percent", 100, "--depth", 32, *workload.split())
    assert report["total"]["writes"]["bytes"] >= 10 * volume_bytes
    load.verify_volumes()
    assert_fully_redundant(cluster)


def test_deleted_volume_frees_its_space_and_leaves_others_intact(cluster):
    volume_bytes = 128 * MIB
    load = create_filled_load(cluster, 1, volume_bytes)
    LoadGenerator([cluster.create_volume("volume1", volume_bytes)], cluster.directory.parent / "deleted").fill_volumes()
    wait_until(lambda: get_used_bytes(cluster) > 3 * volume_bytes, "both volumes count as used space")
    cluster.run_command("volume", "delete", "volume1", "--permanent")
    # One volume takes 1.52 times its size. The catalogs, the control log and the journal take up to 0.05 more.
    wait_until(lambda: get_used_bytes(cluster) < 1.65 * volume_bytes, "the deleted volume's space is free")
    assert_fully_redundant(cluster)
    assert [volume["name"] for volume in cluster.query_list("volume", "list")] == ["volume0"]
    load.verify_volumes()


@pytest.mark.long
def test_cluster_stays_writable_after_16_gateways_overload_its_disks(start_cluster):
    cluster = start_cluster(machine_count=13, disk_size_bytes=GIB, gateway_count=16)
    load = create_filled_load(cluster, 64, 48 * MIB)
    cluster.set_throttle(12 * MIB, 0)
    # The clients queue more than the disks can write within the write timeout.
    report = load.run("--duration", 70, "--depth", 128, "--pattern", "uniform", "--write-percent", 100,
                      "--sizes", "4K,64K,256K,1M", allow_errors=True)
    assert set(report["total"]["errors"]) <= {"write ENOSPC"}
    assert read_event_counts(cluster, cluster.get_pids("node"))["lanes.no_space"] == 0
    cluster.set_throttle(0, 0)
    assert_fully_redundant(cluster)
    load.verify_volumes()
    load.fill_volumes("--depth", 2)
    load.verify_volumes()
