"""A volume stays readable after a fence has failed for lack of a write quorum."""

from bench.local_cluster import BLOCK_BYTES, MIB
from cluster_control import list_nodes
from support import connect_nbd
from volume_io import make_data, try_request


def test_volume_opens_for_reads_after_a_failed_fence(start_cluster):
    cluster, data = start_cluster(gateway_count=2, settings=("gateway.write_timeout=3s",)), make_data("acknowledged")
    handle = connect_nbd(cluster.create_volume("vm", 16 * MIB, "gateway0"))
    handle.pwrite(data, 0)
    cluster.wait_for_health("ok")
    cluster.kill_processes(list_nodes(3))
    assert not try_request(handle.pwrite, make_data("refused"), BLOCK_BYTES)

    assert cluster.try_command("volume", "fence", "vm").returncode == 1
    for gateway in ("gateway0", "gateway1"):
        assert connect_nbd(cluster.get_uri("vm", gateway)).pread(BLOCK_BYTES, 0) == data
