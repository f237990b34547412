"""`volume revoke` succeeds once the volume's gateway has returned and serves it, also without a write quorum."""

from bench.local_cluster import MIB
from cluster_control import list_nodes
from known_defect import assert_promise
from support import connect_nbd
from volume_io import assert_content, make_data


def test_revoke_succeeds_after_a_gateway_restart(start_cluster):
    cluster, data = start_cluster(settings=("local.nbd_transport=tls",)), make_data("secret")
    uri = cluster.create_volume("vm", 16 * MIB)
    handle = connect_nbd(uri)
    handle.pwrite(data, 0)
    cluster.wait_for_health("ok")
    cluster.kill_processes(list_nodes(3))
    cluster.restart_processes(["gateway0"])
    assert_content(uri, [data])

    result = cluster.try_command("volume", "revoke", "vm")
    assert_promise(result.returncode == 0, result.stderr)
