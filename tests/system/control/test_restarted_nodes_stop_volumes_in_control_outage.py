"""In a control outage, volumes keep working after 5 nodes have restarted one by one."""

import shutil
import signal
import time

import pytest

from bench.local_cluster import BLOCK_BYTES, MIB
from cluster_control import CONTROLLERS, ETCD_MEMBERS, list_nodes, poll_until
from known_defect import assert_promise, mark_known_defect
from support import assert_fully_redundant, connect_nbd
from volume_io import make_data, try_read, try_request


@pytest.mark.parametrize("event", [
    "stop", "crash", pytest.param("reboot", marks=mark_known_defect("only a controller then knows a disk's fences"))])
def test_volume_works_in_a_control_outage_after_node_restarts(start_cluster, event):
    cluster = start_cluster(gateway_count=2, settings=("gateway.write_timeout=8s", "gateway.read_timeout=8s"))
    handle, data = connect_nbd(cluster.create_volume("volume", 16 * MIB, "gateway0")), make_data("acknowledged")
    handle.pwrite(data, 0)
    cluster.wait_for_health("ok")
    cluster.kill_processes([*CONTROLLERS, *ETCD_MEMBERS])
    for node in list_nodes(5):
        cluster.end_processes([node], signal.SIGKILL if event == "crash" else signal.SIGTERM)
        if event == "reboot":
            shutil.rmtree(cluster.directory / "run" / node)
        cluster.start_processes([node])
        time.sleep(1)

    assert_promise(poll_until(lambda: try_request(handle.pwrite, data, BLOCK_BYTES), 15), "writes keep failing")
    assert_promise(try_read(handle, BLOCK_BYTES) == data, "the read failed")
    large_data = make_data("chunk", 4 * MIB)
    assert_promise(try_request(handle.pwrite, large_data, MIB), "the write of a chunk failed")
    cluster.start_processes([*ETCD_MEMBERS, *CONTROLLERS])
    cluster.wait_for_health("ok")
    assert_fully_redundant(cluster)
    assert handle.pread(len(large_data), MIB) == large_data
