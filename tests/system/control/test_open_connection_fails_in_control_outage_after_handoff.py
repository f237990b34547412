"""An idle connection works in a control outage, also if its volume has moved to another gateway before."""

from bench.local_cluster import BLOCK_BYTES, MIB
from cluster_control import CONTROLLERS, ETCD_MEMBERS, get_volume, poll_until, wait_for_stable_health
from known_defect import assert_promise
from support import connect_nbd
from volume_io import make_data, open_uri, try_read, try_request


def test_idle_connection_works_in_a_control_outage_after_a_handoff(start_cluster):
    cluster = start_cluster(gateway_count=2, settings=("gateway.read_timeout=15s",))
    handle, data = connect_nbd(cluster.create_volume("volume", 16 * MIB, "gateway0")), make_data("acknowledged")
    handle.pwrite(data, 0)
    with open_uri(cluster.get_uri("volume", "gateway1")) as reader:
        poll_until(lambda: reader.pread(BLOCK_BYTES, 0) and get_volume(cluster, "volume")["gateway"] == "gateway1", 10)
        reader.pread(BLOCK_BYTES, 0)
    wait_for_stable_health(cluster, 3)

    cluster.kill_processes([*CONTROLLERS, *ETCD_MEMBERS])
    assert_promise(try_read(handle, BLOCK_BYTES) == data, "the read failed")
    assert_promise(try_request(handle.pwrite, data, BLOCK_BYTES), "the write failed")
