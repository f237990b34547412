"""An encrypted cluster that is healthy on 2 cores returns from a power loss on them."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from bench.local_cluster import MIB
from cluster_control import poll_until
from known_defect import assert_promise
from volume_io import make_data, open_uri, read_with_retries, try_request

GATEWAY_COUNT, THREAD_COUNT, CORE_COUNT = 8, 8, 2
RECOVERY_TIMEOUT_SECONDS = 120


@contextlib.contextmanager
def restrict_cores(cluster):
    """It applies to the running processes, and to those that the `with` block starts."""
    all_cores = os.sched_getaffinity(0)
    cores = sorted(all_cores)[:CORE_COUNT]
    for pid in cluster.get_pids().values():
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                os.sched_setaffinity(int(thread.name), cores)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, all_cores)


@pytest.mark.long
def test_encrypted_cluster_with_64_journals_returns_from_a_power_loss_on_2_cores(start_cluster):
    def write_data(uri):
        with open_uri(uri) as handle:
            handle.pwrite(data, 0)

    def is_served(uri):
        return poll_until(lambda: read_with_retries(uri, len(data), 0, 0) == data and try_request(write_data, uri),
                          RECOVERY_TIMEOUT_SECONDS, interval_seconds=1)

    cluster = start_cluster(machine_count=32, gateway_count=GATEWAY_COUNT, settings=(
        f"gateway.threads={THREAD_COUNT}", "local.node_transport=unix", "local.nbd_transport=unix",
        "cluster.encryption=always"))
    data = make_data("acknowledged")
    uris = [cluster.create_volume(f"volume{index}", 64 * MIB, f"gateway{index % GATEWAY_COUNT}")
            for index in range(GATEWAY_COUNT * THREAD_COUNT)]
    for uri in uris:
        write_data(uri)
    with restrict_cores(cluster), ThreadPoolExecutor(len(uris)) as pool:
        cluster.wait_for_health("ok")
        cluster.restart_processes(list(cluster.get_pids()))
        served_count = sum(pool.map(is_served, uris))
    assert_promise(served_count == len(uris), f"{served_count} of {len(uris)} volumes are served")
