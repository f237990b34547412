"""A vhost-user client that enables logging without a log, and restarts a busy queue, does not crash the gateway."""

import struct
import time

from bench.local_cluster import BLOCK_BYTES, MIB
from guest_steps import get_socket_path, open_device, wait_for_completion
from known_defect import assert_promise
from vhost_bridge import FEATURES, SET_FEATURES, SET_RING_KICK, VIRTIO_WRITE

GET_RING_BASE, LOG_FEATURE = 11, 1 << 26
REQUEST_COUNT = 20


def test_queue_that_stops_without_a_log_completes_each_request_once(cluster):
    cluster.run_command("volume", "create", "vm", "--size", 16 * MIB, "--iops", 10)
    device = open_device(cluster, "vm")
    for index in range(REQUEST_COUNT):
        device.submit_request(index, VIRTIO_WRITE, index * BLOCK_BYTES, bytes(BLOCK_BYTES), 0)
    time.sleep(0.3)
    device._send_message(SET_FEATURES, struct.pack("<Q", FEATURES | LOG_FEATURE))
    device._send_message(GET_RING_BASE, bytes(8))
    device._send_message(SET_FEATURES, struct.pack("<Q", FEATURES))
    device._send_message(SET_RING_KICK, bytes(8), device._kick_event)
    time.sleep(5)
    assert_promise("gateway0" in cluster.get_pids(), "the gateway has exited")
    wait_for_completion(device, get_socket_path(cluster, "vm"), REQUEST_COUNT)
