"""`volume limit` applies to a connection that has been idle since its gateway handed the volume off."""

import time

import pytest

from bench.fault_injection import kill_and_restart
from bench.local_cluster import BLOCK_BYTES, GIB, wait_until
from cluster_control import CONTROLLERS, get_volume
from known_defect import assert_promise
from raw_nbd import READ, RawNbdClient
from volume_io import make_data, read_with_retries, write_volume

REQUEST_COUNT = 500
REQUESTS_PER_SECOND = 50
FIRST_OWNERS = pytest.mark.parametrize("first_owner", [pytest.param("gateway0", id="former_owner"),
                                                       pytest.param("gateway1", id="control")])


def open_idle_connection(cluster, first_owner):
    """Returns a connection to gateway0 once gateway1 owns the volume."""
    def is_handed_off():
        read_with_retries(cluster.get_uri("vm", "gateway1"), BLOCK_BYTES)
        return get_volume(cluster, "vm")["gateway"] == "gateway1"

    cluster.create_volume("vm", GIB)
    write_volume(cluster, "vm", make_data("old"), gateway=first_owner)
    client = RawNbdClient(cluster.get_uri("vm", "gateway0"))
    wait_until(is_handed_off, "gateway1 owns the volume")
    return client


@FIRST_OWNERS
def test_new_iops_limit_applies(start_cluster, first_owner):
    cluster = start_cluster(gateway_count=2)
    client = open_idle_connection(cluster, first_owner)
    cluster.run_command("volume", "limit", "vm", "--iops", REQUESTS_PER_SECOND)
    time.sleep(5)

    start_time = time.monotonic()
    with client.cork_socket():
        for index in range(REQUEST_COUNT):
            client.send_request(READ, index * BLOCK_BYTES, BLOCK_BYTES)
    assert not any(client.receive_reply()[1] for _ in range(REQUEST_COUNT))
    elapsed_seconds = time.monotonic() - start_time
    assert_promise(elapsed_seconds > REQUEST_COUNT / REQUESTS_PER_SECOND / 2,
                   f"{REQUEST_COUNT} reads took {elapsed_seconds:.2f} s at --iops {REQUESTS_PER_SECOND}")


@FIRST_OWNERS
def test_new_wait_without_limit_applies(start_cluster, first_owner):
    cluster = start_cluster(gateway_count=2, settings=("gateway.read_timeout=3s",))
    client = open_idle_connection(cluster, first_owner)
    cluster.run_command("volume", "limit", "vm", "--wait-without-limit")
    time.sleep(5)

    with kill_and_restart(cluster, [*CONTROLLERS, "gateway1"]):
        client.send_request(READ, 0, BLOCK_BYTES)
        time.sleep(7)
    error_number = client.receive_reply()[1]
    assert_promise(error_number == 0, f"the read returned the error number {error_number}")
