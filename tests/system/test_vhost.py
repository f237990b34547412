"""The vhost-user frontend, with strew_load as the client. test_qemu_guest.py has the tests with a guest."""

import struct
from pathlib import Path

import pytest

from bench.fault_injection import kill_and_restart
from bench.load_generator import MIXED_LOAD, LoadGenerator
from bench.local_cluster import MIB, CommandError, wait_until
from guest_steps import open_device
from support import assert_fully_redundant, assert_refused
from vhost_bridge import receive_bytes


def create_load(cluster, *gateways):
    cluster.create_volume("disk", 64 * MIB)
    uris = ",".join(cluster.get_vhost_uri("disk", gateway) for gateway in gateways)
    return LoadGenerator([uris], cluster.directory.parent / "load")


def test_blocks_are_linearizable_across_both_frontends_and_a_gateway_crash(start_cluster):
    cluster = start_cluster(gateway_count=2, settings=("gateway.threads=2",))
    load = create_load(cluster, "gateway0", "gateway1")
    load.uris[0] += "," + cluster.get_uri("disk", "gateway0")
    cluster.create_volume("second-thread", 32 * MIB)
    load.uris.append(cluster.get_vhost_uri("second-thread"))
    load.fill_volumes("--sizes", "16M", "--depth", 2)
    with load.start("--reconnect", *MIXED_LOAD, allow_errors=True) as run:
        run.wait_for_increase("write_count", 1000)
        for gateways in (["gateway0", "gateway1"], ["gateway0"]):
            cluster.restart_processes(gateways)
            run.wait_for_increase("write_count")
        run.stop()
    load.verify_volumes("--sizes", "16M")
    assert_fully_redundant(cluster)


def test_no_request_fails_without_a_write_quorum(start_cluster):
    cluster = start_cluster(settings=("gateway.write_timeout=1s",))
    load = create_load(cluster, "gateway0")
    with load.start(*MIXED_LOAD) as run:
        run.wait_for_increase("write_count")
        with kill_and_restart(cluster, list(cluster.get_pids("node"))[:3]):
            for _ in range(3):
                run.wait_for_increase("write_count", 0)  # One second.
        run.wait_for_increase("write_count")
        run.stop()
    load.verify_volumes()


def test_write_to_the_configuration_is_refused_by_a_reply(cluster):
    cluster.create_volume("disk", MIB)
    device = open_device(cluster, "disk")
    set_config, version_and_needs_reply = 25, 1 | 8
    device.connection.sendall(struct.pack("<6IB", set_config, version_and_needs_reply, 13, 32, 1, 0, 1))
    message_type, status = struct.unpack("<I8xQ", receive_bytes(device.connection, 20))
    assert message_type == set_config and status != 0
    assert device.read_size() == MIB


def test_fence_ends_the_connection_and_changes_the_socket(cluster):
    load = create_load(cluster, "gateway0")
    old_path = Path(load.uris[0].removeprefix("vhost:"))
    with load.start(*MIXED_LOAD, allow_errors=True) as run:
        run.wait_for_increase("write_count")
        assert_refused(cluster, "--force", "volume", "delete", "disk")
        cluster.run_command("volume", "fence", "disk")
        assert run.wait()["error_count"] > 0
    with pytest.raises(CommandError, match="cannot connect"):
        load.fill_volumes()

    load.uris = [cluster.get_vhost_uri("disk")]
    load.verify_volumes()
    wait_until(lambda: not old_path.exists(), "the fenced socket is removed")
    cluster.run_command("volume", "delete", "disk")
    cluster.run_command("volume", "socket", "disk", "--remove")
    wait_until(lambda: not any(old_path.parent.iterdir()), "the directory is empty")
    assert_refused(cluster, "disk", "volume", "socket", "disk")
    assert_refused(cluster, "--vhost-directory", "volume", "socket", "disk", "--gateway", "gateway9")
