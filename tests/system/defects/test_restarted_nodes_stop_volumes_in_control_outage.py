"""In a control outage, volumes keep working after 5 nodes have restarted one by one."""

import signal
import time

from bench.local_cluster import BLOCK_BYTES, MIB
from cluster_control import CONTROLLERS, ETCD_MEMBERS, list_nodes, poll_until
from known_defect import assert_promise, mark_known_defect
from support import connect_nbd
from volume_io import make_data, try_read, try_request


@mark_known_defect("a restarted node serves nothing until a controller has checked its disks")
def test_volume_works_in_a_control_outage_after_node_restarts(start_cluster):
    cluster = start_cluster(gateway_count=2, settings=("gateway.write_timeout=8s", "gateway.read_timeout=8s"))
    handle, data = connect_nbd(cluster.create_volume("volume", 16 * MIB, "gateway0")), make_data("acknowledged")
    handle.pwrite(data, 0)
    cluster.wait_for_health("ok")
    cluster.kill_processes([*CONTROLLERS, *ETCD_MEMBERS])
    for node in list_nodes(5):
        cluster.restart_processes([node], signal.SIGTERM)
        time.sleep(1)

    assert_promise(poll_until(lambda: try_request(handle.pwrite, data, BLOCK_BYTES), 15), "writes keep failing")
    assert_promise(try_read(handle, BLOCK_BYTES) == data, "the read failed")
