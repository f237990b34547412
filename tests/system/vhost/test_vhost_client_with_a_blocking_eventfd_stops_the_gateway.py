"""A vhost-user client cannot block its gateway through an eventfd, whose flags and counter both share."""

import os
import time

from bench.local_cluster import BLOCK_BYTES, MIB
from cluster_control import poll_until
from guest_steps import open_device
from known_defect import assert_promise
from vhost_bridge import VIRTIO_READ


def test_full_blocking_call_event_delays_no_other_volume(cluster):
    for name in ("first", "second"):
        cluster.create_volume(name, 64 * MIB)
    device, other_device = open_device(cluster, "first"), open_device(cluster, "second")
    os.eventfd_read(device.call_event)  # The start of a queue sends an interrupt.
    os.eventfd_write(device.call_event, 2**64 - 2)
    os.set_blocking(device.call_event, True)
    device.submit_request(None, VIRTIO_READ, 0, b"", BLOCK_BYTES)
    time.sleep(1)
    other_device.submit_request(None, VIRTIO_READ, 0, b"", BLOCK_BYTES)
    assert_promise(poll_until(lambda: list(other_device.take_completions()), 30), "a read of another volume hangs")
