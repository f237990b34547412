"""`volume revoke` succeeds in a read-only takeover, also if the gateway once had more threads."""

import pytest

from bench.local_cluster import BLOCK_BYTES, MIB
from cluster_control import list_nodes
from known_defect import assert_promise
from support import connect_nbd
from volume_io import assert_content, make_data, read_with_retries, try_read, write_volume


@pytest.mark.long
@pytest.mark.parametrize("thread_count", [
    pytest.param(1, id="fewer"), pytest.param(2, id="control")])
def test_revoke_succeeds_while_all_gateways_are_up(start_cluster, thread_count):
    cluster, data = start_cluster(settings=("local.nbd_transport=tls", "gateway.threads=2")), make_data("secret")
    uri = cluster.create_volume("vm", 16 * MIB)
    write_volume(cluster, "vm", data)
    cluster.config_path.write_text(
        cluster.config_path.read_text().replace("\nthreads = 2", f"\nthreads = {thread_count}"))
    cluster.wait_for_health("ok")
    cluster.kill_processes(list_nodes(3))
    cluster.restart_processes(["gateway0"])
    assert_content(uri, [data])
    handle = connect_nbd(uri)

    result = cluster.try_command("volume", "revoke", "vm")
    assert_promise(result.returncode == 0, f"{result.stderr} {cluster.get_status()['problems']}")
    assert_promise(try_read(handle, BLOCK_BYTES) is None, "the open connection still reads")
    assert_promise(read_with_retries(uri, BLOCK_BYTES, timeout_seconds=0) is None, "a new connection reads")
    cluster.start_processes(list_nodes(3))
    assert_promise(read_with_retries(uri, BLOCK_BYTES, timeout_seconds=3) is None, "the adoption undid the revocation")
