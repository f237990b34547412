"""Blocks that vhost-user and NBD clients contend for stay linearizable while writes time out or lose their replies."""

import contextlib
import os
import random
import select
import signal
import time

from bench.fault_injection import partition_network, pause_processes
from bench.local_cluster import MIB, wait_until
from cluster_control import get_volume, list_nodes, send_signal
from history import HistoryRecorder, find_violations
from known_defect import assert_promise
from vhost_bridge import VIRTIO_READ, VIRTIO_WRITE, BlockDevice

GATEWAYS = ["gateway0", "gateway1"]
BLOCK_COUNT = 128
CLIENTS_PER_FRONTEND = 4
ROUND_COUNT = int(os.environ.get("STREW_HISTORY_ROUNDS", 1))


class VhostClient:
    """Has the methods of an NBD handle. As in a guest, a request stays in its queue until a gateway completes it."""

    def __init__(self, socket_path):
        self._socket_path = socket_path
        self._device = BlockDevice(socket_path)
        self.completed_count = self.interrupted_write_count = 0

    def aio_is_ready(self):
        return True

    def pread(self, size_bytes, offset):
        return self._run_request(VIRTIO_READ, offset, b"", size_bytes)

    def pwrite(self, data, offset):
        self._run_request(VIRTIO_WRITE, offset, data, 0)

    def _run_request(self, request_type, *arguments):
        device = self._device
        device.submit_request(None, request_type, *arguments)
        while not (completions := list(device.take_completions())):
            if device.call_event in select.select([device.call_event, device.connection], [], [])[0]:
                os.eventfd_read(device.call_event)
                continue
            time.sleep(0.3)
            with contextlib.suppress(OSError):
                device.open_connection(self._socket_path)
                self.interrupted_write_count += request_type == VIRTIO_WRITE
        [(_, data)] = completions
        assert data is not None, f"the request of type {request_type} failed"
        self.completed_count += 1
        return data


class MixedRecorder(HistoryRecorder):
    def connect_client(self, uri):
        return uri if isinstance(uri, VhostClient) else super().connect_client(uri)


def time_out_writes(cluster, owner, forwarder):
    with pause_processes(cluster, list_nodes(3)):
        time.sleep(2.5)


def lose_replies_with_the_forwarder(cluster, owner, forwarder):
    with pause_processes(cluster, list_nodes(3)):
        time.sleep(0.3)
        send_signal(cluster, [forwarder], signal.SIGSTOP)
    time.sleep(1)
    cluster.restart_processes([forwarder])


def lose_replies_with_the_owner(cluster, owner, forwarder):
    with contextlib.ExitStack() as partition:
        with pause_processes(cluster, list_nodes(3)):
            time.sleep(0.3)
            partition.enter_context(partition_network(cluster, [owner], [forwarder]))
        time.sleep(1)
        cluster.kill_processes([owner])
    cluster.start_processes([owner])


def stop_owner(cluster, owner, forwarder):
    cluster.restart_processes([owner], signal.SIGTERM)


def test_no_write_takes_effect_twice(start_cluster):
    def wait_for_progress():
        counts = {client: client.completed_count for client in vhost_clients}
        wait_until(lambda: all(client.completed_count > count + 20 for client, count in counts.items()),
                   "every vhost-user client completes requests")

    cluster = start_cluster(gateway_count=2, settings=("gateway.write_timeout=1s",))
    uri = cluster.create_volume("volume", 16 * MIB)
    vhost_clients = [VhostClient(cluster.get_vhost_uri("volume", gateway).removeprefix("vhost:"))
                     for gateway in GATEWAYS * CLIENTS_PER_FRONTEND]
    uris = [cluster.get_uri("volume", gateway) for gateway in GATEWAYS] * CLIENTS_PER_FRONTEND
    with MixedRecorder([*vhost_clients, *uris], BLOCK_COUNT, random.random()) as recorder:
        for inject_fault in [time_out_writes, stop_owner, *[lose_replies_with_the_forwarder] * 6,
                             *[lose_replies_with_the_owner] * 2] * ROUND_COUNT:
            wait_for_progress()
            owner = get_volume(cluster, "volume")["gateway"]
            inject_fault(cluster, *sorted(GATEWAYS, key=lambda gateway: gateway != owner))
        wait_for_progress()
    recorder.read_all_blocks(uri)
    recorder.save(cluster.get_log_path("history"))

    assert any(operation.error == "ENOSPC" for operation in recorder.operations)
    assert any(client.interrupted_write_count for client in vhost_clients)
    violations = find_violations(recorder.operations)
    assert_promise(not violations, f"{len(violations)} violations, such as {violations[:3]}")
