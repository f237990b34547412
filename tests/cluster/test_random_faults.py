"""Overlapping random faults in every role. The seed fixes the faults and the requests, but not their interleaving."""

import contextlib
import os
import random
import time

import pytest

from bench.fault_injection import inject_disk_fault, kill_and_restart, partition_network, pause_processes
from bench.load_generator import MIXED_LOAD
from bench.local_cluster import BINARY_DIRECTORY, MIB
from history import BLOCK_BYTES, HistoryRecorder, find_violations
from support import assert_fully_redundant, create_filled_load

HISTORY_DIRECTORY = BINARY_DIRECTORY.parent / "test-histories"
GATEWAYS = ["gateway0", "gateway1"]
CONTENDED_BLOCK_COUNT = 256
FAULTS = [*((action, role) for action in ("kill", "pause") for role in ("node", "gateway", "controller", "etcd")),
          *((action, "disk") for action in ("fail", "pause", "slow", "erase")),
          *(("partition", role) for role in ("node", "gateway", "controller")), ("kill", "all")]
FIRST_LONG_SEED = int(os.environ.get("STREW_FAULT_SEED", 100))
LONG_CYCLE_COUNT = int(os.environ.get("STREW_FAULT_CYCLES", 20))


@contextlib.contextmanager
def break_disk(cluster, machine, path, action):
    """A disk that gave an I/O error stays failed until its node restarts."""
    if action == "erase":
        with kill_and_restart(cluster, [machine]):
            path.unlink()
        yield
        return
    with inject_disk_fault(cluster, str(path), action):
        yield
    if action == "fail":
        with kill_and_restart(cluster, [machine]):
            pass


def create_fault(cluster, generator, action, role, free_names):
    """Draws the victims from `free_names` and removes them from it. Returns the fault as a context manager."""
    victims = list(free_names)
    if role != "all":
        candidates = [name for name in free_names if name.startswith("node" if role == "disk" else role)]
        max_count = {"node": 3, "controller": 3, "etcd": 2}.get(role, 1)
        victims = generator.sample(candidates, min(len(candidates), generator.randint(1, max_count)))
    for name in victims:
        free_names.remove(name)
    print(f"{time.monotonic():.3f} {action} {role} {victims}")
    if not victims:
        return contextlib.nullcontext()
    if role == "disk":
        return break_disk(cluster, victims[0], cluster.directory / victims[0] / f"disk{generator.randrange(2)}", action)
    if action == "partition":
        others = [name for name in free_names if not name.startswith("etcd")]
        sides = [victims, generator.sample(others, generator.randint(1, len(others)))]
        generator.shuffle(sides)
        return partition_network(cluster, *sides, is_one_way=generator.random() < 0.5)
    return (kill_and_restart if action == "kill" else pause_processes)(cluster, victims)


def inject_random_faults(cluster, run, generator, cycle_count):
    """A cycle injects each of FAULTS once, up to three at a time, and ends with full redundancy."""
    names = list(cluster.get_pids())
    for _ in range(cycle_count):
        remaining_faults = generator.sample(FAULTS, len(FAULTS))
        while remaining_faults:
            free_names = list(names)
            with contextlib.ExitStack() as active_faults:
                for action, role in [remaining_faults.pop() for _ in range(min(3, len(remaining_faults)))]:
                    active_faults.enter_context(create_fault(cluster, generator, action, role, free_names))
                    time.sleep(generator.uniform(0, 4))
            if generator.random() < 0.7:
                run.wait_for_increase("write_count")
        cluster.wait_for_health("ok")


@pytest.mark.parametrize(("seed", "cycle_count", "code"), [
    (1, 1, "clay"), (2, 1, "clay"), (3, 1, "reed-solomon"),
    *(pytest.param(FIRST_LONG_SEED + index, LONG_CYCLE_COUNT, code, marks=[pytest.mark.long, pytest.mark.timeout(7200)])
      for index, code in enumerate(["clay"] * 4 + ["reed-solomon"] * 2)),
])
def test_random_faults_lose_nothing_and_return_nothing_stale(start_cluster, seed, cycle_count, code):
    # With 12 machines every fault hits every stripe. With 14, repair moves data between machines.
    cluster = start_cluster(machine_count=14 if seed % 2 else 12, disks_per_machine=2, disk_size_bytes=96 * MIB,
                            gateway_count=2,
                            settings=("controller.disk_grace_period=5s", "controller.machine_grace_period=8s",
                                      f"gateway.code={code}"))
    load = create_filled_load(cluster, 4, 32 * MIB)
    cluster.create_volume("contended", CONTENDED_BLOCK_COUNT * BLOCK_BYTES)
    uris = [cluster.get_uri("contended", gateway) for gateway in GATEWAYS]
    recorder = HistoryRecorder(uris * 2, CONTENDED_BLOCK_COUNT, seed)
    with load.start("--reconnect", "--seed", seed, "--rate", 600, *MIXED_LOAD, allow_errors=True) as run, recorder:
        inject_random_faults(cluster, run, random.Random(seed), cycle_count)
        run.wait_for_increase("write_count")
        report = run.stop()
    for uri in uris:
        recorder.read_all_blocks(uri)
    HISTORY_DIRECTORY.mkdir(exist_ok=True)
    recorder.save(HISTORY_DIRECTORY / f"seed{seed}.jsonl")

    assert find_violations(recorder.operations) == []
    assert sum(not operation.error for operation in recorder.operations) > 100
    assert {operation.error for operation in recorder.operations if operation.is_write} <= {"", "ENOSPC",
                                                                                            "disconnected"}
    assert "write EIO" not in report["total"]["errors"]
    assert_fully_redundant(cluster)
    load.verify_volumes()
