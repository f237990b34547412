"""`--wait-without-limit` applies to the first write of an idle connection that another gateway forwards."""

import time

from bench.fault_injection import kill_and_restart
from bench.local_cluster import MIB
from cluster_control import list_nodes
from known_defect import assert_promise
from support import connect_nbd, wait_for_command
from volume_io import make_data, try_request, write_volume


def test_forwarded_write_waits_without_limit_once_that_is_set(start_cluster):
    cluster = start_cluster(gateway_count=2, settings=("gateway.write_timeout=3s",))
    uri = cluster.create_volume("vm", 64 * MIB, "gateway1")
    cluster.wait_for_health("ok")
    write_volume(cluster, "vm", make_data("first"), gateway="gateway0")
    handle = connect_nbd(uri)
    cluster.run_command("volume", "limit", "vm", "--wait-without-limit")
    time.sleep(5)  # The owner learns the setting.

    with kill_and_restart(cluster, list_nodes(3)):
        cookie = handle.aio_pwrite(make_data("second"), 0)
        time.sleep(10)
    assert_promise(try_request(wait_for_command, handle, cookie), "the write failed")
