"""No gateway serves stale data, whichever one owns the volume."""

import contextlib
from pathlib import Path

import nbd
import pytest

from bench.fault_injection import pause_processes
from bench.load_generator import MIXED_LOAD, LoadGenerator
from bench.local_cluster import KIB, MIB, wait_until
from inspection import find_log_events
from support import assert_fully_redundant, connect_nbd, run_in_background, wait_for_command

OLD_BLOCK = b"o" * 4 * KIB
NEW_BLOCK = b"n" * 4 * KIB


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(gateway_count=2)


@pytest.fixture
def gateways(cluster):
    return list(cluster.get_pids("gateway"))


@pytest.fixture
def uris(cluster, gateways):
    """The URIs of one volume at each gateway."""
    cluster.create_volume("volume", 32 * MIB)
    return [cluster.get_uri("volume", gateway) for gateway in gateways]


def test_requests_through_both_gateways_are_linearizable(cluster, uris, data_directory):
    load = LoadGenerator([",".join(uris)], data_directory / "load")
    load.run("--passes", 8, *MIXED_LOAD)
    for uri in uris:
        load.uris = [uri]
        load.run("--passes", 1, *MIXED_LOAD)
        load.verify_volumes()
    assert_fully_redundant(cluster)


def test_survivor_serves_all_writes_that_killed_gateway_acknowledged(cluster, gateways, uris, data_directory):
    load = LoadGenerator([uris[0]], data_directory / "load")
    for victim_index in (0, 1):
        with load.start(*MIXED_LOAD, allow_errors=True) as run:
            run.wait_for_increase("write_count")
            cluster.kill_processes([gateways[victim_index]])
            run.wait()
        load.uris = [uris[1 - victim_index]]
        load.verify_volumes()
        cluster.start_processes([gateways[victim_index]])
    assert_fully_redundant(cluster)


def test_paused_owner_does_not_answer_from_before_takeover(cluster, gateways, uris):
    old_handle = connect_nbd(uris[0])
    old_handle.pwrite(OLD_BLOCK, 0)
    buffer = nbd.Buffer(len(OLD_BLOCK))
    with pause_processes(cluster, gateways[:1]):
        new_handle = connect_nbd(uris[1])
        assert new_handle.pread(len(OLD_BLOCK), 0) == OLD_BLOCK
        new_handle.pwrite(NEW_BLOCK, 0)
        cookie = old_handle.aio_pread(buffer, 0)
    with contextlib.suppress(nbd.Error):  # The former owner may close the connection instead of answering.
        wait_for_command(old_handle, cookie)
        assert buffer.to_bytearray() == NEW_BLOCK
    assert connect_nbd(uris[0]).pread(len(NEW_BLOCK), 0) == NEW_BLOCK
    assert_fully_redundant(cluster)


def test_gateway_that_restarts_with_a_new_name_replaces_its_record(cluster):
    uri = cluster.create_volume("volume", MIB, "gateway0")
    handle = connect_nbd(uri)
    handle.pwrite(NEW_BLOCK, 0)
    arguments = Path(f"/proc/{cluster.get_pids()['gateway0']}/cmdline").read_text().split("\0")[1:-1]
    arguments[arguments.index("--name") + 1] = "renamed"
    cluster.kill_processes(["gateway0"])
    with run_in_background(cluster.binary, *arguments):
        wait_until(lambda: [entry["name"] for entry in cluster.api.get("/v1/gateways")] == ["gateway1", "renamed"],
                   "the former name is gone", 20)
        assert connect_nbd(uri).pread(len(NEW_BLOCK), 0) == NEW_BLOCK
        assert "recoverer_gateway=renamed" in find_log_events(cluster, "controller", "recoverer_assigned")[0]
        wait_until(lambda: cluster.get_status()["problems"] == [], "no problem remains")
