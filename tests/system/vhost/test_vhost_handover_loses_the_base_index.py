"""After a gateway restart in a cancelled migration, the next migration closes the connection only if it has to."""

import fcntl
import os
import signal
import socket
import struct

import pytest

from bench.local_cluster import BLOCK_BYTES, MIB
from guest_steps import get_socket_path, open_device, wait_for_completion
from known_defect import assert_promise
from vhost_bridge import FEATURES, MEMORY_BYTES, SET_FEATURES, VIRTIO_WRITE

SET_LOG_BASE, SET_RING_BASE, LOG_FEATURE = 6, 10, 1 << 26
LOG_BYTES = MEMORY_BYTES // BLOCK_BYTES // 8
REPLY_BYTES = 20


def send_log(device):
    """Returns False if the gateway answers with a close."""
    with open(os.memfd_create("log", os.MFD_ALLOW_SEALING), "wb") as log_file:
        log_file.truncate(LOG_BYTES)
        fcntl.fcntl(log_file, fcntl.F_ADD_SEALS, fcntl.F_SEAL_SHRINK)
        device._send_message(SET_LOG_BASE, struct.pack("<QQ", LOG_BYTES, 0), log_file.fileno())
    return len(device.connection.recv(REPLY_BYTES, socket.MSG_WAITALL)) == REPLY_BYTES


@pytest.mark.parametrize("base_index, used_index", [(1, 1), (65535, 0)])
def test_connection_closes_only_if_the_used_index_has_left_the_base(cluster, base_index, used_index):
    cluster.create_volume("vm", 16 * MIB)
    device = open_device(cluster, "vm")
    socket_path = get_socket_path(cluster, "vm")
    for index in range(used_index):
        device.submit_request(index, VIRTIO_WRITE, 0, bytes(BLOCK_BYTES), 0)
    wait_for_completion(device, socket_path, used_index)
    device.connection.close()
    device.open_connection(socket_path)
    with device.connection:
        device._send_message(SET_RING_BASE, struct.pack("<II", 0, base_index))
        device._send_message(SET_FEATURES, struct.pack("<Q", FEATURES | LOG_FEATURE))
        assert send_log(device)
        cluster.restart_processes(["gateway0"], signal.SIGTERM)
        device._send_message(SET_FEATURES, struct.pack("<Q", FEATURES))
        assert device.read_size() == 16 * MIB
        is_open = send_log(device)
    assert_promise(is_open == (base_index == used_index), f"{is_open=} with {base_index=} and {used_index=}")
