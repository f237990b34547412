"""Machines of a 12-machine cluster are killed and return. Every stripe loses one fragment per machine."""

import errno

import nbd
import pytest

from bench.load_generator import MIXED_LOAD
from bench.local_cluster import KIB, MIB
from support import assert_fully_redundant, connect_nbd, create_filled_load, verify_without_four_machines


def choose_machines(cluster, count):
    return sorted(cluster.get_pids("node"))[::3][:count]


def test_two_killed_machines_cause_no_client_error(cluster):
    load = create_filled_load(cluster, 2, 64 * MIB)
    machines = choose_machines(cluster, 2)
    with load.start("--rate", 500, *MIXED_LOAD) as run:
        run.wait_for_increase("write_count")
        cluster.kill_processes(machines)
        cluster.wait_for_health("degraded")
        run.wait_for_increase("write_count", 2000)
        cluster.start_processes(machines)
        run.wait_for_increase("write_count")
        run.stop()
    assert_fully_redundant(cluster)

    # The returned machines must now supply their fragments of the writes that they missed.
    verify_without_four_machines(cluster, load, machines)


@pytest.mark.parametrize("killed_count", [3, 4])
def test_writes_are_refused_and_reads_work_until_machines_return(cluster, killed_count):
    load = create_filled_load(cluster, 2, 64 * MIB)
    load.run("--passes", 0.5, *MIXED_LOAD)
    handle = connect_nbd(cluster.create_volume("probe", MIB))
    handle.pwrite(b"a" * 8 * KIB, 0)
    machines = choose_machines(cluster, killed_count)

    cluster.kill_processes(machines)
    load.verify_volumes()
    with pytest.raises(nbd.Error) as refusal:
        handle.pwrite(b"b" * 4 * KIB, 0)
    assert refusal.value.errnum == errno.ENOSPC
    assert handle.pread(4 * KIB, 4 * KIB) == b"a" * 4 * KIB
    assert handle.pread(4 * KIB, 0) in (b"a" * 4 * KIB, b"b" * 4 * KIB)
    assert cluster.get_health() == "read_only", cluster.try_command("status")
    load.verify_volumes()  # Reads still work after the gateway has gone without a write quorum for long.

    cluster.start_processes(machines)
    handle.pwrite(b"c" * 4 * KIB, 0)
    load.run("--passes", 0.5, *MIXED_LOAD)
    assert_fully_redundant(cluster)
    load.verify_volumes()
    assert handle.pread(4 * KIB, 0) == b"c" * 4 * KIB


def test_writes_in_flight_when_four_machines_die_get_only_the_retryable_error(cluster):
    load = create_filled_load(cluster, 2, 64 * MIB)
    machines = choose_machines(cluster, 4)
    with load.start(*MIXED_LOAD, allow_errors=True) as run:
        run.wait_for_increase("write_count")
        cluster.kill_processes(machines)
        run.wait_for_increase("error_count", 1)
        cluster.start_processes(machines)
        run.wait_for_increase("write_count")
        report = run.stop()
    assert list(report["total"]["errors"]) == ["write ENOSPC"]
    assert_fully_redundant(cluster)
    load.verify_volumes()
