"""A write that waits for request memory blocks no degraded read of its size on another volume."""

import time

import nbd

from bench.local_cluster import MIB
from cluster_control import list_nodes
from known_defect import assert_promise
from support import connect_nbd
from volume_io import EXTENT_BYTES, make_data, poll_for_reply


def test_degraded_read_completes_behind_a_waiting_write_of_its_size(start_cluster):
    def open_new_volume(name):
        cluster.run_command("volume", "create", name, "--size", 64 * MIB, "--wait-without-limit")
        return connect_nbd(cluster.get_uri(name))

    cluster, data = start_cluster(settings=("gateway.memory=2304M",)), make_data("acknowledged", MIB)
    reader = open_new_volume("reader")
    reader.pwrite(data, 0)
    writers = [open_new_volume(f"writer{index}") for index in range(48)]
    late_writers = [open_new_volume(f"late{index}") for index in range(64)]
    cluster.kill_processes(list_nodes(3))
    cluster.wait_for_health("read_only")

    payload, deadline = make_data("blocked", EXTENT_BYTES), time.monotonic() + 15
    for writer in writers:
        for offset in range(0, 64 * MIB, EXTENT_BYTES):
            writer.aio_pwrite(payload, offset)
    while time.monotonic() < deadline:
        if not sum(writer.poll(0) for writer in writers):
            time.sleep(0.01)
    for writer in late_writers:
        writer.aio_pwrite(data, 0)
    time.sleep(1)
    buffer = nbd.Buffer(MIB)
    assert_promise(poll_for_reply(reader, reader.aio_pread(buffer, 0), 20), "a degraded read gets no reply")
    assert buffer.to_bytearray() == data
