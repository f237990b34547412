"""With --wait-without-limit, the writes of two TCP connections wait for a handoff that a pause of etcd delays."""

import signal
import time

import pytest

from bench.local_cluster import BLOCK_BYTES, GIB, KIB, MIB, open_processes
from cluster_control import ETCD_MEMBERS
from known_defect import assert_promise
from raw_nbd import READ, RawNbdClient
from volume_io import make_data, open_uri

WRITES_PER_CLIENT = 14


@pytest.mark.parametrize("pauses_etcd", [
    pytest.param(True, id="pause"),
    pytest.param(False, id="control")])
def test_writes_wait_for_a_delayed_handoff(start_cluster, pauses_etcd):
    cluster = start_cluster(gateway_count=2)
    owner_uri = cluster.create_volume("vm", GIB, "gateway0")
    cluster.run_command("volume", "limit", "vm", "--wait-without-limit")
    with open_uri(owner_uri) as handle:
        for index in range(48):
            handle.pwrite(make_data(f"old{index}", 64 * KIB), MIB + index * 64 * KIB)
    clients = [RawNbdClient(cluster.get_uri("vm", "gateway1")) for _ in range(2)]
    cluster.set_throttle(MIB // 2, 0)  # The pause then starts within the handoff's flush.
    time.sleep(2)

    with open_processes(ETCD_MEMBERS if pauses_etcd else [], cluster.get_pids) as members:
        clients[0].send_request(READ, 0, BLOCK_BYTES)  # Starts the handoff.
        clients[0].receive_reply()
        members.send_signal(signal.SIGSTOP)
        time.sleep(1)
        for index in range(2 * WRITES_PER_CLIENT):
            clients[index % 2].send_write(index * BLOCK_BYTES, make_data(f"new{index}"))
            time.sleep(0.15)
        members.send_signal(signal.SIGCONT)
    error_numbers = [client.receive_reply()[1] for client in clients for _ in range(WRITES_PER_CLIENT)]
    assert_promise(not any(error_numbers), f"the writes returned the error numbers {error_numbers}")
