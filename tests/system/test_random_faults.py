"""Overlapping random faults in every role. The seed fixes the faults and the requests, but not their interleaving."""

import os
import random

import pytest

from bench.load_generator import MIXED_LOAD
from bench.local_cluster import BINARY_DIRECTORY, MIB
from history import BLOCK_BYTES, HistoryRecorder, find_violations
from random_faults import inject_fault_cycle
from support import assert_fully_redundant, create_filled_load

HISTORY_DIRECTORY = BINARY_DIRECTORY.parent / "test-histories"
GATEWAYS = ["gateway0", "gateway1"]
CONTENDED_BLOCK_COUNT = 256
FIRST_LONG_SEED = int(os.environ.get("STREW_FAULT_SEED", 100))
LONG_CYCLE_COUNT = int(os.environ.get("STREW_FAULT_CYCLES", 20))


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
        generator = random.Random(seed)
        for _ in range(cycle_count):
            inject_fault_cycle(cluster, run, generator)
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
