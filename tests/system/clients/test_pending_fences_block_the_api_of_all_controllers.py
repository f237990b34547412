"""Fencing the 100 volumes of a hung hypervisor at once fails neither a fence nor `strew status`."""

import contextlib

from bench.fault_injection import pause_processes
from bench.local_cluster import MIB
from cluster_control import start_command
from known_defect import assert_promise
from volume_io import make_data, write_volume

VOLUME_NAMES = [f"vm{index}" for index in range(100)]


def test_100_pending_fences_and_status_all_succeed(start_cluster):
    cluster = start_cluster(gateway_count=2)
    for name in VOLUME_NAMES:
        cluster.api.post("/v1/volumes", {"name": name, "size_bytes": MIB})
        write_volume(cluster, name, make_data(name), gateway="gateway0")
    cluster.wait_for_health("ok")

    with pause_processes(cluster, ["gateway0"]), contextlib.ExitStack() as stack:
        commands = [stack.enter_context(start_command(cluster, *arguments))
                    for arguments in [*(("volume", "fence", name) for name in VOLUME_NAMES), ("status",)]]
        outputs = [command.communicate(timeout=180)[0] for command in commands]
    errors = [output for command, output in zip(commands, outputs) if command.returncode != 0]
    assert_promise(not errors, f"{len(errors)} commands failed, such as: {errors[-1:]}")
