"""In a control outage, a forwarding gateway exports a resized volume with its new size, or refuses it."""

import contextlib
import time

import nbd

from bench.local_cluster import MIB
from cluster_control import CONTROLLERS
from known_defect import assert_promise
from support import connect_nbd
from volume_io import make_data, write_volume


def test_forwarded_export_has_the_current_size_in_a_control_outage(start_cluster):
    cluster = start_cluster(gateway_count=2)
    handle = connect_nbd(cluster.create_volume("vm", 64 * MIB, "gateway0"))
    handle.pwrite(make_data("first"), 0)
    forwarder_uri = cluster.get_uri("vm", "gateway1")
    connect_nbd(forwarder_uri).shutdown()
    cluster.run_command("volume", "resize", "vm", "--size", 128 * MIB)
    write_volume(cluster, "vm", make_data("second"), 100 * MIB, "gateway0")
    time.sleep(2)

    cluster.kill_processes(CONTROLLERS)
    with contextlib.suppress(nbd.Error):
        size_bytes = connect_nbd(forwarder_uri).get_size()
        assert_promise(size_bytes == 128 * MIB, f"the export has {size_bytes // MIB} of 128 MiB")
