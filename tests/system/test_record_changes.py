"""A rename, resize, limit or revocation that has succeeded is never followed by an answer from the old state."""

import contextlib
import signal
import time

import nbd
import pytest

from bench.fault_injection import partition_network
from bench.local_cluster import BLOCK_BYTES, MIB, open_processes, wait_until
from support import assert_refused, connect_nbd

CONTROLLERS = ["controller0", "controller1", "controller2"]
NODES = [f"node{index}" for index in range(12)]
DATA = b"a" * BLOCK_BYTES
# Without a controller, a gateway refuses a name that it does not know only after 45 s.
HANDSHAKE_TIMEOUT_SECONDS = 5


def can_open(uri):
    handle = nbd.NBD()
    handle.aio_connect_uri(uri)
    deadline = time.monotonic() + HANDSHAKE_TIMEOUT_SECONDS
    with contextlib.suppress(nbd.Error):
        while handle.aio_is_connecting() and time.monotonic() < deadline:
            handle.poll(100)
    return handle.aio_is_ready()


def can_read(handle):
    with contextlib.suppress(nbd.Error):
        return handle.pread(BLOCK_BYTES, 0) == DATA
    return False


def create_attached_volume(cluster):
    """Returns the URI of the volume `vm` at gateway0, and a connection that has written DATA."""
    uri = cluster.create_volume("vm", 64 * MIB, "gateway0")
    handle = connect_nbd(uri)
    handle.pwrite(DATA, 0)
    return uri, handle


def wait_for_silent_gateways(cluster):
    wait_until(lambda: not any(gateway["is_up"] for gateway in cluster.api.get("/v1/gateways")), "no gateway is up")


@pytest.mark.parametrize("thread_count", [1, 2])
def test_changes_apply_at_an_owner_that_reaches_no_controller(start_cluster, thread_count):
    cluster = start_cluster(settings=(f"gateway.threads={thread_count}",))
    uri, handle = create_attached_volume(cluster)
    with partition_network(cluster, ["gateway0"], CONTROLLERS):
        wait_for_silent_gateways(cluster)
        cluster.run_command("volume", "resize", "vm", "--size", 128 * MIB)
        cluster.run_command("volume", "limit", "vm", "--iops", 10)
        cluster.run_command("volume", "rename", "vm", "archive")
        cluster.run_command("volume", "create", "vm", "--size", MIB)
        cluster.kill_processes(CONTROLLERS)

        start_time = time.monotonic()
        assert all(can_read(handle) for _ in range(30))
        has_new_limit = time.monotonic() - start_time > 2.5
        has_new_name = not can_open(uri.split("~")[0])
        assert (has_new_limit, has_new_name, connect_nbd(uri).get_size()) == (True, True, 128 * MIB)
        assert can_read(connect_nbd(uri.split("vm~")[0] + "archive"))


def test_previous_name_does_not_open_the_volume_if_the_controllers_die_after_the_rename(start_cluster):
    cluster = start_cluster()
    uri, handle = create_attached_volume(cluster)
    with open_processes(CONTROLLERS, cluster.get_pids) as controllers:
        # After it has read a change, the owner does not poll the catalog for 500 ms.
        cluster.run_command("volume", "resize", "vm", "--size", 128 * MIB)
        time.sleep(0.25)
        cluster.run_command("volume", "rename", "vm", "archive")
        controllers.send_signal(signal.SIGKILL)
        controllers.wait_for_exit()
    assert not can_open(uri.split("~")[0])
    assert can_read(handle)


@pytest.mark.slow
def test_name_is_not_reused_until_the_owner_confirms_the_rename(start_cluster):
    cluster = start_cluster()
    create_attached_volume(cluster)
    with partition_network(cluster, ["gateway0"], CONTROLLERS + NODES):
        assert_refused(cluster, "start gateway gateway0 or another one", "volume", "rename", "vm", "archive")
        cluster.restart_processes(CONTROLLERS)
        wait_until(lambda: "may still open its previous volume" in
                   cluster.try_command("volume", "create", "vm", "--size", MIB).stderr, "the name is refused")
        assert [volume["name"] for volume in cluster.api.get("/v1/volumes")] == ["archive"]
    wait_until(lambda: cluster.try_command("volume", "create", "vm", "--size", MIB).returncode == 0, "vm is created")


@pytest.mark.slow
def test_revoked_credentials_read_no_snapshot_at_a_gateway_that_regains_its_lease(start_cluster):
    cluster = start_cluster(gateway_count=2, settings=("local.nbd_transport=tls", "gateway.read_timeout=10s"))
    create_attached_volume(cluster)[1].shutdown()
    cluster.run_command("snapshot", "create", "vm", "nightly")
    handle = connect_nbd(cluster.get_uri("vm", "gateway1").replace("?", "@nightly?", 1))
    assert can_read(handle)
    # The volume is detached, and no gateway is left to fence the journal of gateway1.
    cluster.end_processes(["gateway0"], signal.SIGTERM)
    with partition_network(cluster, ["gateway1"], CONTROLLERS + NODES):
        wait_for_silent_gateways(cluster)
        is_revoked = cluster.try_command("volume", "revoke", "vm").returncode == 0
        if not is_revoked:
            cluster.start_processes(["gateway0"])
            wait_until(lambda: cluster.try_command("volume", "revoke", "vm").returncode == 0, "revoke succeeds")
        cluster.kill_processes(CONTROLLERS)
    assert not can_read(handle)
