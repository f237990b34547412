"""Snapshots, clones, rollbacks, the trash and the block cache keep every byte through random faults, and leak none."""

import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from bench.load_generator import MIXED_LOAD
from bench.local_cluster import MIB, wait_until
from cluster_control import list_losses
from disk_catalog import list_fragments
from random_faults import inject_fault_cycle
from support import assert_fully_redundant, create_filled_load
from volume_model import VolumeModel

CYCLE_COUNT = 3
# Each seed takes about half of these.
OPTIONAL_SETTINGS = ("cluster.encryption=always", "gateway.threads=2", "gateway.cache_memory=2M",
                     "gateway.index_memory=1M", "gateway.idle_timeout=2s", "node.latency_threads=2",
                     "node.bulk_threads=3")


@pytest.mark.long
@pytest.mark.timeout(1800)
@pytest.mark.parametrize("seed", range(1, 5))
def test_volumes_and_snapshots_equal_their_model_through_random_faults(start_cluster, seed):
    generator = random.Random(seed)
    settings = [setting for setting in OPTIONAL_SETTINGS if generator.random() < 0.5]
    cluster = start_cluster(machine_count=14 if seed % 2 else 12, disks_per_machine=2, disk_size_bytes=128 * MIB,
                            gateway_count=2, settings=("controller.disk_grace_period=5s",
                                                       "controller.machine_grace_period=8s", *settings))
    load = create_filled_load(cluster, 1, 8 * MIB)
    model = VolumeModel(cluster, random.Random(f"model{seed}"))
    with load.start("--reconnect", "--rate", 100, *MIXED_LOAD, allow_errors=True) as run, \
            ThreadPoolExecutor() as executor:
        for _ in range(CYCLE_COUNT):
            cycle = executor.submit(inject_fault_cycle, cluster, run, generator)
            while not cycle.done():
                model.run_operation()
            cycle.result()
        run.stop()
    print(settings, model.operation_counts)
    assert model.operation_counts.total() >= 50
    model.verify_all_content()
    assert_fully_redundant(cluster)
    assert list_losses(cluster) == []

    cluster.run_command("volume", "delete", "volume0", "--force")
    model.delete_all_volumes()
    paths = [disk["path"] for disk in cluster.get_disks().values() if disk["state"] == "up"]
    # After a slow scan, sweep pauses for up to 5 minutes.
    wait_until(lambda: not any(map(list_fragments, paths)), "no fragment is left", 400)
