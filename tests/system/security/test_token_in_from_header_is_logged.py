"""The log of API changes masks a token in the `From` header."""

from bench.local_cluster import MIB, wait_until
from cluster_control import call_api
from inspection import find_log_events
from known_defect import assert_promise


def test_token_in_the_from_header_is_masked(cluster):
    call_api(cluster, "POST", "/v1/volumes", {"name": "vm", "size_bytes": MIB}, headers={"From": cluster.api_token})
    wait_until(lambda: find_log_events(cluster, "controller", "api_change"), "the change is logged")
    assert_promise(not find_log_events(cluster, "controller", cluster.api_token), "the log contains the token")
