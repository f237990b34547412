"""A block that has had one vhost-user write of A, and then a write of B, never returns A again."""

import signal
import time

from bench.fault_injection import pause_processes
from bench.local_cluster import BLOCK_BYTES, MIB, wait_until
from cluster_control import list_nodes, send_signal
from guest_steps import get_socket_path, open_device, wait_for_completion
from known_defect import assert_promise, mark_known_defect
from support import connect_nbd
from vhost_bridge import VIRTIO_WRITE
from volume_io import describe_data, make_data


def check_single_effect(start_cluster, is_forwarder_killed):
    cluster = start_cluster(gateway_count=2, settings=("gateway.write_timeout=1s",))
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
    if is_forwarder_killed:
        cluster.restart_processes(["gateway1"])
    else:
        send_signal(cluster, ["gateway1"], signal.SIGCONT)
    wait_for_completion(device, get_socket_path(cluster, "volume", "gateway1"))
    data = handle.pread(BLOCK_BYTES, 0)
    assert_promise(data == second_data, f"after A and B, the block has {describe_data(data)}")


def test_forwarded_write_that_outlasts_the_write_timeout_takes_effect_once(start_cluster):
    check_single_effect(start_cluster, is_forwarder_killed=False)


@mark_known_defect("a write whose reply was lost is repeated after the reconnect")
def test_write_whose_gateway_is_killed_takes_effect_once(start_cluster):
    check_single_effect(start_cluster, is_forwarder_killed=True)
