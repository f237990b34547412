"""A failed write is reported for 5 s, also if its client disconnects at once."""

from bench.local_cluster import MIB
from cluster_control import list_nodes, poll_until
from known_defect import assert_promise
from volume_io import make_data, open_uri, try_request


def test_failed_write_is_reported_after_its_client_has_disconnected(start_cluster):
    def count_recent_failures():
        return cluster.api.get("/v1/gateways")[0].get("writes", {}).get("recent_failure_count")

    cluster = start_cluster(settings=("gateway.write_timeout=5s",))
    with open_uri(cluster.create_volume("vm", MIB)) as handle:
        cluster.wait_for_health("ok")
        cluster.kill_processes(list_nodes(3))
        assert not try_request(handle.pwrite, make_data("refused"), 0)
    assert_promise(poll_until(count_recent_failures, 5), "recent_failure_count stayed 0")
