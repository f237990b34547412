"""A fence ends a forwarded write that waits on a full cluster, so that the volume can be read and trimmed."""

import time

from bench.local_cluster import BLOCK_BYTES, GIB, MIB
from guest_steps import open_device
from support import connect_nbd
from vhost_bridge import VIRTIO_WRITE
from volume_io import make_data, try_request


def test_volume_is_fenced_and_trimmed_while_a_write_of_its_dead_client_waits(start_cluster):
    cluster = start_cluster(gateway_count=2, disk_size_bytes=64 * MIB, settings=("gateway.write_timeout=3s",))
    handle, data = connect_nbd(cluster.create_volume("vm", 2 * GIB, "gateway0")), make_data("filler", 4 * MIB)
    device, refusal_count = open_device(cluster, "vm", "gateway1"), 0
    for offset in range(0, 2 * GIB, len(data)):
        refusal_count = 0 if try_request(handle.pwrite, data, offset) else refusal_count + 1
        if refusal_count == 3:
            break
    cluster.wait_for_health("read_only")
    handle.pread(BLOCK_BYTES, 0)  # This keeps the volume on gateway0.
    device.submit_request(1, VIRTIO_WRITE, 0, make_data("fenced"), 0)
    time.sleep(2)
    assert not list(device.take_completions())
    device.connection.close()

    cluster.run_command("volume", "fence", "vm")
    successor = connect_nbd(cluster.get_uri("vm", "gateway1"))
    successor.trim(GIB, len(data))
    cluster.wait_for_health("ok")
    assert successor.pread(BLOCK_BYTES, 0) == data[:BLOCK_BYTES]
