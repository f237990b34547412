"""A source QEMU that reconnects after its guest has migrated does not repeat a write over an acknowledged one."""

import time

import pytest

from bench.fault_injection import kill_and_restart, partition_network
from bench.local_cluster import BLOCK_BYTES, KIB, MIB
from cluster_control import CONTROLLERS, list_nodes
from guest_steps import (boot_guest, finish_migration, migrate_guest, poll_write_status, start_destination,
                         start_migration, start_write, try_write)
from known_defect import assert_promise
from volume_io import read_with_retries


def test_source_of_a_migration_does_not_repeat_its_outstanding_write(start_cluster, start_guest):
    cluster = start_cluster(gateway_count=2)
    uri = cluster.create_volume("vm", 64 * MIB, "gateway1")
    source = boot_guest(start_guest, cluster.get_vhost_uri("vm", "gateway0"))
    assert try_write(source)
    with kill_and_restart(cluster, ["gateway0"]):
        start_write(source)
        source.run_shell("sleep 1")
        destination = start_destination(cluster, start_guest, cluster.get_vhost_uri("vm", "gateway1"))
        migrate_guest(source, destination)
        assert poll_write_status(destination) == "0"
        assert try_write(destination)
        assert (data := read_with_retries(uri, BLOCK_BYTES))
    time.sleep(8)  # The source reconnects.
    assert_promise(read_with_retries(uri, BLOCK_BYTES) == data, "the block no longer has the acknowledged overwrite")


def test_source_that_reconnected_while_paused_does_not_repeat_its_outstanding_write(start_cluster, start_guest):
    cluster = start_cluster(gateway_count=2)
    uri = cluster.create_volume("vm", 64 * MIB, "gateway1")
    source = boot_guest(start_guest, cluster.get_vhost_uri("vm", "gateway0"))
    assert try_write(source)
    with partition_network(cluster, ["gateway0"], ["gateway1", *CONTROLLERS, *list_nodes(12)]):
        with kill_and_restart(cluster, ["gateway0"]):
            start_write(source)
            source.run_shell("sleep 1")
            source.run_command("stop")
        time.sleep(3)  # The source reconnects.
        destination = start_destination(cluster, start_guest, cluster.get_vhost_uri("vm", "gateway1"))
        migrate_guest(source, destination)
        destination.run_command("cont")
        assert poll_write_status(destination) == "0"
        assert try_write(destination)
        assert (data := read_with_retries(uri, BLOCK_BYTES))
    time.sleep(10)  # The source's gateway opens the volume.
    assert_promise(read_with_retries(uri, BLOCK_BYTES) == data, "the block no longer has the acknowledged overwrite")


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_write_from_before_a_reconnect_in_mid_migration_completes(start_cluster, start_guest, is_cancelled):
    cluster = start_cluster(gateway_count=2)
    cluster.create_volume("vm", 64 * MIB)
    source = boot_guest(start_guest, cluster.get_vhost_uri("vm", "gateway0"))
    destination = start_destination(cluster, start_guest, cluster.get_vhost_uri("vm", "gateway1"))
    with kill_and_restart(cluster, ["gateway0"]):
        start_write(source)
        source.run_shell("sleep 1")
        start_migration(source, destination, {"max-bandwidth": 64 * KIB})
        source.wait_for_migration("active")
    time.sleep(5)  # The source reconnects.
    if is_cancelled:
        source.run_command("migrate_cancel")
    else:
        finish_migration(source, destination)
    assert poll_write_status(source if is_cancelled else destination) == "0"
