"""Volumes are adopted after a power loss of a cluster whose disks the journals of 0.1.0 have filled.

Only 0.1.0 reaches that state, and its image would have 750 MiB. So STREW_PREVIOUS must name a binary of 0.1.0.
"""

import dataclasses
import os
from pathlib import Path

import pytest

from bench.local_cluster import BINARY_DIRECTORY, MIB, ClusterShape, run_local_cluster, wait_until
from cluster_control import poll_for_stable_health, start_command, wait_for_stable_health
from known_defect import assert_promise, mark_known_defect
from support import run_in_background

SHAPE = ClusterShape(disk_size_bytes=64 * MIB, gateway_count=48)


def count_exhausted_disks(cluster):
    return sum(disk["used_bytes"] > 0.99 * disk["capacity_bytes"] for disk in cluster.api.get("/v1/disks"))


@pytest.mark.long
@pytest.mark.skipif("STREW_PREVIOUS" not in os.environ, reason="STREW_PREVIOUS is not set")
@mark_known_defect("a journal is freed only after its blocks are copied, which needs space", depends_on_timing=True)
def test_volumes_are_adopted_on_disks_that_journals_have_filled(strew_binary, data_directory):
    with run_local_cluster(Path(os.environ["STREW_PREVIOUS"]), data_directory / "cluster", SHAPE) as previous:
        uris = [previous.create_volume(f"vm{index}", 8 * MIB, f"gateway{index}")
                for index in range(SHAPE.gateway_count)]
        disk_paths = [disk["path"] for disk in previous.api.get("/v1/disks")]
        load_command = (BINARY_DIRECTORY / "strew_load", *uris, "--state", data_directory / "state", "--threads", 4)
        with run_in_background(*load_command, "--sizes", "64K", "--write-percent", 100, "--duration", 60) as load:
            wait_until(lambda: count_exhausted_disks(previous) >= 10, "10 disks have no free space", 60)
            previous.kill_processes(previous.get_pids())
            load.wait()

        cluster = dataclasses.replace(previous, binary=strew_binary)
        with start_command(cluster, "local", "up", cluster.directory, log_name="upgrade"):
            has_recovered = poll_for_stable_health(cluster, 60, 1)
            for path in disk_paths:
                os.truncate(path, 2 * SHAPE.disk_size_bytes)
            wait_for_stable_health(cluster)
        with run_in_background(*load_command, "--preset", "verify") as verification:
            assert verification.wait() == 0
        assert_promise(has_recovered, "the volumes were adopted only after the disks had grown")
