"""With 9 of 12 machines, an undecided write to one volume blocks no read of another."""

import time

from bench.local_cluster import KIB, MIB
from cluster_control import kill_on_exit, list_nodes
from known_defect import assert_promise
from support import connect_nbd
from volume_io import WITHOUT_LOW_RATE, make_data, read_with_retries


def test_write_after_an_undecided_batch_is_readable_without_a_write_quorum(start_cluster):
    cluster = start_cluster(settings=(WITHOUT_LOW_RATE, "gateway.read_timeout=5s"))
    uris = [cluster.create_volume(name, 16 * MIB) for name in ("first", "second")]
    first, second = map(connect_nbd, uris)
    cluster.wait_for_health("ok")
    cluster.kill_processes(list_nodes(2))
    first.pwrite(make_data("undecided", 64 * KIB), 0)
    time.sleep(1)  # The journal stores its commit watermark.
    data = make_data("decodable")
    with kill_on_exit(cluster, ["gateway0", *list_nodes(2, 5)]):
        second.pwrite(data, 0)
    cluster.start_processes([*list_nodes(2), "gateway0"])

    actual_data = read_with_retries(uris[1], len(data), timeout_seconds=15)
    assert actual_data in (None, data)
    assert_promise(actual_data is not None, "reads of the second volume keep failing")
