"""An attached volume serves old and new connections without controllers, in every configuration and history."""

import itertools

import pytest

from bench.local_cluster import BLOCK_BYTES, MIB, wait_until
from cluster_control import CONTROLLERS, ETCD_MEMBERS, get_volume, start_partition, wait_for_stable_health
from known_defect import assert_promise
from support import connect_nbd
from volume_io import assert_content, make_data, try_read, try_request


@pytest.mark.parametrize("outage, thread_count, transport, event", [
    pytest.param(*case, marks=[] if case[:3] == ("kill", 3, "tls") else [pytest.mark.long])
    for case in itertools.product(["kill", "partition"], [1, 3], ["tcp", "tls"], ["none", "handoff", "fence"])])
def test_attached_volume_serves_without_controllers(start_cluster, outage, thread_count, transport, event):
    cluster = start_cluster(gateway_count=2,
                            settings=(f"gateway.threads={thread_count}", f"local.nbd_transport={transport}"))
    uris = [cluster.create_volume("volume", 16 * MIB, "gateway0")]
    handles = [connect_nbd(uris[0])]
    data = make_data("first")
    handles[0].pwrite(data, 0)
    if event == "handoff":
        uris.append(cluster.get_uri("volume", "gateway1"))
        handles.append(connect_nbd(uris[1]))
        wait_until(lambda: handles[1].pread(BLOCK_BYTES, 0)
                   and str(get_volume(cluster, "volume")["gateway"]).startswith("gateway1"), "the volume moves")
    elif event == "fence":
        cluster.run_command("volume", "fence", "volume")
        uris, handles = [cluster.get_uri("volume", "gateway0")], []
    wait_for_stable_health(cluster, 3)

    if outage == "kill":
        cluster.kill_processes([*CONTROLLERS, *ETCD_MEMBERS])
    else:
        start_partition(cluster, ["gateway0", "gateway1"], CONTROLLERS)
    for index, handle in enumerate(handles):
        assert_promise(try_read(handle, BLOCK_BYTES) == data, f"the read of connection {index} failed")
        data = make_data(f"connection{index}")
        assert_promise(try_request(handle.pwrite, data, 0), f"the write of connection {index} failed")
    for uri in uris:
        assert_content(uri, [data], timeout_seconds=0)
