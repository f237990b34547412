"""Memory, descriptors and space stay flat under load and faults."""

import json
import os
import random
import statistics
import time

import pytest

from bench.fault_injection import pause_processes
from bench.load_generator import MIXED_LOAD
from bench.local_cluster import BINARY_DIRECTORY, KIB, MIB, wait_until
from bench.process_metrics import read_event_counts, read_status_bytes
from inspection import get_used_bytes
from random_faults import inject_fault_cycle
from support import assert_fully_redundant, connect_nbd, create_filled_load

SOAK_SECONDS = int(os.environ.get("STREW_SOAK_SECONDS", 3600))
SAMPLE_PATH = BINARY_DIRECTORY.parent / "soak-samples.jsonl"
# A restart would hide a leak, so these processes get only the other faults.
SURVIVING_NAMES = ("controller0", "controller1", "gateway0", *(f"node{index}" for index in range(10)))
MAX_GROWTH_FRACTION = 0.1
# Growth below one step of the resource is not a trend.
STEPS = {"resident_bytes": 2 * MIB, "allocated_bytes": MIB, "descriptor_count": 2, "thread_count": 2, "used_bytes": 0}


def sample_resources(cluster):
    """Maps `PROCESS RESOURCE` to its current value. Controllers are compared by rank, because leadership moves."""
    pids = cluster.get_pids()
    sample = {"cluster used_bytes": get_used_bytes(cluster)}
    for name in SURVIVING_NAMES:
        sample |= {f"{name} resident_bytes": read_status_bytes(pids[name], "RssAnon"),
                   f"{name} allocated_bytes": read_event_counts(cluster, [name])["heap.allocated_bytes"],
                   f"{name} descriptor_count": len(os.listdir(f"/proc/{pids[name]}/fd")),
                   f"{name} thread_count": len(os.listdir(f"/proc/{pids[name]}/task"))}
    for resource in ("resident_bytes", "allocated_bytes", "descriptor_count", "thread_count"):
        sample[f"smallest-controller {resource}"], sample[f"largest-controller {resource}"] = sorted(
            sample.pop(f"{name} {resource}") for name in SURVIVING_NAMES if name.startswith("controller"))
    assert all(sample.values()), f"a resource was not measured: {sample}"
    return sample


def compute_quarter_medians(samples):
    count = len(samples)
    quarters = [samples[index * count // 4:(index + 1) * count // 4] for index in range(4)]
    return {key: [statistics.median_low(sample[key] for sample in quarter) for quarter in quarters]
            for key in samples[0]}


def find_growing_resources(samples):
    """Compares the last quarter of the samples with the higher of the first two."""
    return {key: medians for key, medians in compute_quarter_medians(samples).items()
            if medians[3] > max(medians[:2]) * (1 + MAX_GROWTH_FRACTION) + STEPS[key.split()[1]]}


def use_temporary_volumes(cluster, generator):
    """Takes a volume, a snapshot and a clone through their lifetimes, with many short connections."""
    data = generator.randbytes(8 * MIB)
    handle = connect_nbd(cluster.create_volume("temporary", len(data), "gateway0"))
    handle.pwrite(data, 0)
    cluster.run_command("snapshot", "create", "temporary", "base")
    cluster.run_command("volume", "clone", "temporary", "base", "clone")
    handle.trim(len(data), 0)
    uris = [cluster.get_uri("clone", gateway) for gateway in ("gateway0", "gateway1")]
    for offset in range(0, len(data), 64 * KIB):
        assert connect_nbd(generator.choice(uris)).pread(64 * KIB, offset) == data[offset:offset + 64 * KIB]
    for name in ("clone", "temporary"):
        cluster.run_command("volume", "delete", name, "--force", "--permanent")


def elect_each_controller(cluster):
    """A controller's first term allocates memory that it keeps, so that term comes before the first sample."""
    names = list(cluster.get_pids("controller"))
    for name in names:
        with pause_processes(cluster, [other for other in names if other != name]):
            wait_until(lambda: json.loads(cluster.try_command("status", "--json").stdout or "{}").get("leader") == name,
                       f"{name} is the leader")
        cluster.wait_for_health("ok")


def remove_failed_disks(cluster):
    """A failed disk is listed with its last usage until it is removed."""
    for disk_id, disk in cluster.get_disks().items():
        if disk["state"] == "failed":
            wait_until(lambda: cluster.try_command("disk", "remove", disk_id).returncode == 0,
                       f"disk {disk_id} is removed")


def test_steady_growth_is_reported_and_warm_up_is_not():
    samples = [{"node0 descriptor_count": 30 + index // 4, "node1 descriptor_count": min(30 + index, 45),
                "node2 descriptor_count": 90 if index == 55 else 30} for index in range(60)]
    assert list(find_growing_resources(samples)) == ["node0 descriptor_count"]


@pytest.mark.long
@pytest.mark.timeout(SOAK_SECONDS + 1800)
def test_memory_descriptors_and_space_stay_flat_under_faults(start_cluster):
    cluster = start_cluster(machine_count=14, disks_per_machine=2, disk_size_bytes=192 * MIB, gateway_count=2,
                            settings=("controller.disk_grace_period=5s", "controller.machine_grace_period=8s"))
    load = create_filled_load(cluster, 4, 256 * MIB)
    elect_each_controller(cluster)
    initial_pids = cluster.get_pids()
    generator = random.Random(1)
    samples = []
    deadline = time.monotonic() + SOAK_SECONDS
    with load.start("--reconnect", "--rate", 1000, *MIXED_LOAD, allow_errors=True) as run, \
            SAMPLE_PATH.open("w", buffering=1) as sample_file:
        while time.monotonic() < deadline:
            inject_fault_cycle(cluster, run, generator, SURVIVING_NAMES)
            remove_failed_disks(cluster)
            use_temporary_volumes(cluster, generator)
            samples.append(sample_resources(cluster))
            print(json.dumps(samples[-1]), file=sample_file)
        report = run.stop()
    print(f"{len(samples)} cycles of faults; load: {report['total']}\nMedians of each quarter:")
    for key, medians in compute_quarter_medians(samples).items():
        print(f"{key:38}", *(f"{median:14,}" for median in medians))

    assert all(cluster.get_pids()[name] == initial_pids[name] for name in SURVIVING_NAMES)
    assert "write EIO" not in report["total"]["errors"]
    assert_fully_redundant(cluster)
    load.verify_volumes()
    for volume in cluster.query_list("volume", "list"):
        cluster.run_command("volume", "delete", volume["name"], "--force", "--permanent")
    wait_until(lambda: get_used_bytes(cluster) < 32 * MIB, "the deleted volumes' space is free", 600)
    assert find_growing_resources(samples) == {}
