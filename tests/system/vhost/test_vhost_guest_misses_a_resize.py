"""A vhost-user guest sees every resize, and can use the new part on both sides of a migration."""

import pytest

from bench.local_cluster import MIB, wait_until
from cluster_control import poll_until
from guest_steps import boot_guest, get_disk_bytes, migrate_guest, open_device, start_destination, try_write
from known_defect import assert_promise
from vhost_bridge import VIRTIO_READ


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(gateway_count=2)
    cluster.create_volume("guest", 64 * MIB)
    return cluster


def grow_volume(cluster):
    cluster.run_command("volume", "resize", "guest", "--size", 128 * MIB)


def test_destination_that_started_before_a_resize_accepts_writes_to_the_new_part(cluster, start_guest):
    source = boot_guest(start_guest, cluster.get_vhost_uri("guest", "gateway0"))
    destination = start_destination(cluster, start_guest, cluster.get_vhost_uri("guest", "gateway1"))
    destination.allows_io_errors = True
    grow_volume(cluster)
    wait_until(lambda: get_disk_bytes(source) == 128 * MIB, "the guest sees the new size")
    assert try_write(source, 78 * MIB)
    migrate_guest(source, destination)
    assert_promise(try_write(destination, 78 * MIB), "a write at 78 of 128 MiB failed after the migration")


def test_guest_sees_a_resize_that_precedes_its_migration(cluster, start_guest):
    source = boot_guest(start_guest, cluster.get_vhost_uri("guest", "gateway0"))
    source.run_command("stop")  # The source cannot announce the size.
    grow_volume(cluster)
    destination = start_destination(cluster, start_guest, cluster.get_vhost_uri("guest", "gateway1"))
    migrate_guest(source, destination)
    destination.run_command("cont")
    assert_promise(poll_until(lambda: get_disk_bytes(destination) == 128 * MIB, 40), "the guest has the old size")


def test_device_at_its_io_limit_gets_the_new_size(cluster):
    cluster.run_command("volume", "limit", "guest", "--bandwidth", "10M")
    device = open_device(cluster, "guest")

    def submit_reads(read_count):
        for _ in range(read_count):
            device.submit_request(None, VIRTIO_READ, 0, b"", MIB)

    def has_new_size():
        submit_reads(len(list(device.take_completions())))
        return device.read_size() == 128 * MIB

    submit_reads(32)
    grow_volume(cluster)
    assert_promise(poll_until(has_new_size, 40), "the device has the old size")
