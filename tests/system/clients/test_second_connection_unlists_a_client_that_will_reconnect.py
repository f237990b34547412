"""A client that has yet to reconnect blocks a rollback, also after its process has closed another connection."""

import signal

from bench.local_cluster import MIB
from cluster_control import poll_for_stable_health
from support import connect_nbd
from volume_io import assert_content, make_data


def test_second_connection_does_not_allow_a_rollback_under_the_first(start_cluster):
    cluster = start_cluster(settings=("local.nbd_transport=unix",))
    uri, data = cluster.create_volume("vm", 16 * MIB), make_data("acknowledged")
    handle = connect_nbd(uri)
    handle.pwrite(make_data("snapshot"), 0)
    cluster.run_command("snapshot", "create", "vm", "first")
    handle.pwrite(data, 0)
    cluster.restart_processes(["gateway0"], signal.SIGTERM)
    assert_content(uri, [data], timeout_seconds=60)  # This is the second connection.
    poll_for_stable_health(cluster, 5, 2)

    cluster.try_command("snapshot", "rollback", "vm", "first")
    assert_content(uri, [data, None], timeout_seconds=0)
