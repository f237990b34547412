"""A connection that reaches a gateway as it resumes from a pause is served by the volume's new owner."""

import time
from concurrent.futures import ThreadPoolExecutor

from bench.fault_injection import pause_processes
from bench.local_cluster import BLOCK_BYTES, MIB
from cluster_control import list_nodes
from guest_steps import wait_for_owner
from known_defect import assert_promise
from volume_io import make_data, read_with_retries, write_volume


def test_new_connections_survive_the_end_of_a_pause(start_cluster):
    cluster, data = start_cluster(gateway_count=2), make_data("acknowledged")
    uri = cluster.create_volume("vm", 16 * MIB, "gateway0")
    write_volume(cluster, "vm", data, gateway="gateway0")
    with ThreadPoolExecutor(4) as executor, pause_processes(cluster, ["gateway0"]):
        wait_for_owner(cluster, "vm", "gateway1")
        cluster.restart_processes(list_nodes(12))  # A long pause also closes the connections to them.
        cluster.wait_for_health("ok")
        reads = [executor.submit(read_with_retries, uri, BLOCK_BYTES, timeout_seconds=0) for _ in range(4)]
        time.sleep(0.5)
    assert_promise(all(read.result() == data for read in reads), "a new connection was closed")
