"""A gateway dies or stalls at a chosen moment. The survivor serves current data, and no old write takes effect late."""

import errno
import time

import nbd
import pytest

from bench.fault_injection import kill_and_restart, pause_processes
from bench.load_generator import MIXED_LOAD
from bench.local_cluster import BLOCK_BYTES, MIB, wait_until
from support import assert_fully_redundant, connect_nbd, create_filled_load, wait_for_command

GATEWAYS = ["gateway0", "gateway1"]
# A gateway that was stopped for longer ends its forwarding sessions.
SESSION_PAUSE_SECONDS = 4


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(gateway_count=2)


def create_shared_volume(cluster, name):
    cluster.create_volume(name, 8 * MIB)
    return [cluster.get_uri(name, gateway) for gateway in GATEWAYS]


def wait_for_owner(cluster, handle, volume_name, gateway):
    """Reads through `handle`, so that the volume follows it to `gateway`."""
    def is_owner():
        handle.pread(BLOCK_BYTES, 0)
        return any((volume["name"], volume["gateway"]) == (volume_name, gateway)
                   for volume in cluster.query_list("volume", "list"))
    wait_until(is_owner, f"{gateway} serves {volume_name}")


@pytest.mark.parametrize("victim_index", [0, 1])
def test_survivor_serves_current_data_whichever_step_the_other_gateway_dies_at(cluster, victim_index):
    # Each volume stops after a different number of these steps, so that one kill covers them all.
    steps = [("write", 0), ("read", 1), ("write", 1), ("read", 0), ("handoff", 1), ("write", 1), ("write", 0)]
    volumes = []
    for step_count in range(len(steps), 0, -1):
        name = f"steps{step_count}"
        uris = create_shared_volume(cluster, name)
        handles = [connect_nbd(uri) for uri in uris]
        for step_index, (operation, gateway_index) in enumerate(steps[:step_count]):
            if operation == "write":
                expected = bytes([step_count * 16 + step_index]) * (MIB + BLOCK_BYTES)
                handles[gateway_index].pwrite(expected[:MIB], 0)
                handles[gateway_index].pwrite(expected[MIB:], MIB)
            elif operation == "read":
                assert handles[gateway_index].pread(len(expected), 0) == expected
            else:
                wait_for_owner(cluster, handles[gateway_index], name, GATEWAYS[gateway_index])
        volumes.append((uris, handles, expected))

    with kill_and_restart(cluster, [GATEWAYS[victim_index]]):
        for _, handles, expected in volumes:
            assert handles[1 - victim_index].pread(len(expected), 0) == expected
            handles[1 - victim_index].pwrite(b"n" * BLOCK_BYTES, 0)
    for uris, _, expected in volumes:
        assert connect_nbd(uris[victim_index]).pread(len(expected), 0) == b"n" * BLOCK_BYTES + expected[BLOCK_BYTES:]
    assert_fully_redundant(cluster)


@pytest.mark.parametrize("victim", GATEWAYS)
def test_requests_in_flight_through_both_gateways_stay_linearizable_when_one_dies(cluster, victim):
    load = create_filled_load(cluster, 2, 16 * MIB)
    load.uris = [",".join(cluster.get_uri(name, gateway) for gateway in GATEWAYS) for name in ("volume0", "volume1")]
    with load.start("--reconnect", "--rate", 1000, *MIXED_LOAD, allow_errors=True) as run:
        run.wait_for_increase("write_count")
        with kill_and_restart(cluster, [victim]):
            wait_until(lambda: all(volume["gateway"] != victim for volume in cluster.query_list("volume", "list")),
                       "the survivor serves both volumes")
            run.wait_for_increase("write_count", 1000)
        run.wait_for_increase("write_count")
        run.stop()
    assert_fully_redundant(cluster)
    load.verify_volumes()


@pytest.mark.parametrize("stalled_role", ["owner", "forwarder"])
def test_write_buffered_at_a_stalled_gateway_does_not_replace_a_newer_one(cluster, stalled_role):
    uris = create_shared_volume(cluster, "volume")
    owner_index = 0 if stalled_role == "owner" else 1
    owner_handle = connect_nbd(uris[owner_index])
    owner_handle.pwrite(b"a" * BLOCK_BYTES, 0)
    old_handle = connect_nbd(uris[0])
    with pause_processes(cluster, ["gateway0"]):
        cookie = old_handle.aio_pwrite(b"o" * BLOCK_BYTES, 0)
        new_handle = connect_nbd(uris[1])
        new_handle.pwrite(b"n" * BLOCK_BYTES, 0)
        time.sleep(SESSION_PAUSE_SECONDS + 1)
    with pytest.raises(nbd.Error):
        wait_for_command(old_handle, cookie)
    assert_fully_redundant(cluster)
    for uri in uris:
        assert connect_nbd(uri).pread(BLOCK_BYTES, 0) == b"n" * BLOCK_BYTES


@pytest.mark.parametrize("machine_count", [8, 9])
def test_takeover_without_a_write_quorum_serves_reads_and_refuses_writes(cluster, machine_count):
    load = create_filled_load(cluster, 1, 32 * MIB)
    load.run("--passes", 0.5, *MIXED_LOAD)
    probe_uris = create_shared_volume(cluster, "probe")
    connect_nbd(probe_uris[0]).pwrite(b"a" * 2 * BLOCK_BYTES, 0)
    load.uris = [cluster.get_uri("volume0", "gateway1")]
    cluster.wait_for_health("ok")

    with kill_and_restart(cluster, ["gateway0", *list(cluster.get_pids("node"))[machine_count:]]):
        load.verify_volumes()
        handle = connect_nbd(probe_uris[1])
        with pytest.raises(nbd.Error) as refusal:
            handle.pwrite(b"b" * BLOCK_BYTES, 0)
        assert refusal.value.errnum == errno.ENOSPC
        assert cluster.get_health() == "read_only"
        # The recoverer dies too, and its next start takes over both journals.
        cluster.restart_processes(["gateway1"])
        load.verify_volumes()
        assert connect_nbd(probe_uris[1]).pread(BLOCK_BYTES, BLOCK_BYTES) == b"a" * BLOCK_BYTES
    load.run("--passes", 0.5, *MIXED_LOAD)
    assert_fully_redundant(cluster)
    load.verify_volumes()
