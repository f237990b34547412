"""A block that has had one vhost-user write of A, and then a write of B, never returns A again."""

import signal
import struct
import time

import pytest

from bench.fault_injection import pause_processes
from bench.local_cluster import BLOCK_BYTES, KIB, MIB, wait_until
from cluster_control import get_volume, list_nodes, send_signal
from guest_steps import get_socket_path, open_device, wait_for_completion
from known_defect import assert_promise
from support import connect_nbd
from vhost_bridge import QUEUE_SIZE, SECTOR_BYTES, VIRTIO_WRITE, VIRTIO_WRITE_ZEROES
from volume_io import assert_content, describe_data, make_data, read_with_retries


def write_in_every_queue_entry(cluster, handle):
    """Each write has 3 parts, and so 3 tags. The owner keeps them, because gateway2 forwards the writes."""
    def has_completed_all():
        handle.pread(BLOCK_BYTES, MIB)  # A local request defers the handoff to gateway2.
        completions.extend(device.take_completions())
        return len(completions) == QUEUE_SIZE

    device, completions = open_device(cluster, "volume", "gateway2"), []
    data = make_data("other", 2 * BLOCK_BYTES)
    handle.pread(BLOCK_BYTES, MIB)
    for index in range(QUEUE_SIZE):
        device.submit_request(None, VIRTIO_WRITE, 2 * MIB + 3 * index * BLOCK_BYTES + SECTOR_BYTES, data, 0)
    wait_until(has_completed_all, f"{QUEUE_SIZE} writes have completed")


def check_single_effect(start_cluster, is_forwarder_killed, exceeds_tag_limit=False):
    cluster = start_cluster(gateway_count=3 if exceeds_tag_limit else 2, settings=("gateway.write_timeout=1s",))
    handle = connect_nbd(cluster.create_volume("volume", 64 * MIB, "gateway0"))
    device = open_device(cluster, "volume", "gateway1")
    first_data, second_data = make_data("A"), make_data("B")
    with pause_processes(cluster, list_nodes(3)):
        handle.pread(BLOCK_BYTES, MIB)  # A local request defers the handoff to gateway1.
        device.submit_request(None, VIRTIO_WRITE, 0, first_data, 0)
        time.sleep(0.4)
        # The pause widens the time between a refusal and the repetition.
        send_signal(cluster, ["gateway1"], signal.SIGSTOP)
        time.sleep(0.8)
    wait_until(lambda: handle.pread(BLOCK_BYTES, 0) == first_data, "the vhost-user write takes effect")
    handle.pwrite(second_data, 0)
    if exceeds_tag_limit:
        write_in_every_queue_entry(cluster, handle)
    if is_forwarder_killed:
        cluster.restart_processes(["gateway1"])
    else:
        send_signal(cluster, ["gateway1"], signal.SIGCONT)
    wait_for_completion(device, get_socket_path(cluster, "volume", "gateway1"))
    data = handle.pread(BLOCK_BYTES, 0)
    assert_promise(data == second_data, f"after A and B, the block has {describe_data(data)}")


def test_forwarded_write_that_outlasts_the_write_timeout_takes_effect_once(start_cluster):
    check_single_effect(start_cluster, is_forwarder_killed=False)


def test_write_whose_gateway_is_killed_takes_effect_once(start_cluster):
    check_single_effect(start_cluster, is_forwarder_killed=True)


def test_write_takes_effect_once_after_writes_in_many_other_queue_entries(start_cluster):
    check_single_effect(start_cluster, is_forwarder_killed=True, exceeds_tag_limit=True)


def move_volume(cluster, event):
    def is_handed_off():
        read_with_retries(cluster.get_uri("volume", "gateway2"), BLOCK_BYTES)
        return get_volume(cluster, "volume")["gateway"] == "gateway2"

    if event == "handoff":
        wait_until(is_handed_off, "gateway2 owns the volume")
    if event == "truncation":
        handle, filler = connect_nbd(cluster.create_volume("other", MIB, "gateway0")), make_data("filler", 128 * KIB)
        for _ in range(2000):
            handle.pwrite(filler, 0)
    # The second takeover finds only what the first has carried forward.
    for _ in range({"handoff": 0, "truncation": 1, "takeovers": 2}[event]):
        uri = cluster.get_uri("volume", "gateway0")
        cluster.restart_processes(["gateway0"])
        connect_nbd(uri).pwrite(make_data("adopted"), 32 * MIB)


@pytest.mark.parametrize("event", ["handoff", "truncation", "takeovers"])
def test_writes_of_every_kind_take_effect_once_at_another_owner(start_cluster, event):
    cluster = start_cluster(gateway_count=3)
    handle = connect_nbd(cluster.create_volume("volume", 64 * MIB, "gateway0"))
    socket_path, device = get_socket_path(cluster, "volume", "gateway1"), open_device(cluster, "volume", "gateway1")
    writes = {0: make_data("block"), MIB: make_data("coded", 64 * KIB), 2 * MIB + 512: make_data("partial", 512),
              3 * MIB + 512: make_data("chunk", MIB), 5 * MIB + 512: bytes(16 * KIB)}
    handle.pwrite(make_data("old", 6 * MIB), 0)
    with pause_processes(cluster, list_nodes(3)):
        handle.pread(BLOCK_BYTES, 32 * MIB)  # A local request defers the handoff to gateway1.
        for offset, data in writes.items():
            zero_range = struct.pack("<QII", offset // SECTOR_BYTES, len(data) // SECTOR_BYTES, 0)
            request = (VIRTIO_WRITE, offset, data) if any(data) else (VIRTIO_WRITE_ZEROES, 0, zero_range)
            device.submit_request(None, *request, 0)
        time.sleep(0.6)
        send_signal(cluster, ["gateway1"], signal.SIGSTOP)
    wait_until(lambda: all(handle.pread(len(data), offset) == data for offset, data in writes.items()),
               "the vhost-user writes take effect")
    expected = make_data("later", 6 * MIB)
    handle.pwrite(expected, 0)
    cluster.kill_processes(["gateway1"])
    move_volume(cluster, event)

    cluster.start_processes(["gateway1"])
    wait_for_completion(device, socket_path, len(writes))
    assert_content(cluster.get_uri("volume", "gateway1"), [expected])
    # The same content is a new write if the guest submits it again.
    device.submit_request(None, VIRTIO_WRITE, 0, writes[0], 0)
    wait_for_completion(device, socket_path)
    assert_content(cluster.get_uri("volume", "gateway1"), [writes[0]])
