"""`volume list` and /metrics/volumes work at a fifth of the documented number of volumes."""

from concurrent.futures import ProcessPoolExecutor
from functools import partial

import pytest

from bench.local_cluster import GIB, ApiClient
from cluster_control import call_api
from known_defect import assert_promise

VOLUME_COUNT, CLIENT_COUNT = 200_000, 40


def create_volumes(addresses, token, client_index):
    api = ApiClient([addresses[client_index % len(addresses)]], token)
    for index in range(client_index, VOLUME_COUNT, CLIENT_COUNT):
        api.post("/v1/volumes", {"name": f"volume-{index:036x}", "size_bytes": GIB})


@pytest.mark.long
def test_200000_volumes_are_listed(start_cluster):
    cluster = start_cluster(disk_size_bytes=GIB)
    with ProcessPoolExecutor(CLIENT_COUNT) as pool:
        list(pool.map(partial(create_volumes, cluster.cluster_settings["api_addresses"], cluster.api_token),
                      range(CLIENT_COUNT)))
    listing = cluster.try_command("volume", "list")
    assert_promise(listing.stdout.count("volume-") == VOLUME_COUNT, f"`volume list` is incomplete: {listing.stderr}")
    status, text = call_api(cluster, "GET", "/metrics/volumes", timeout_seconds=300)
    assert_promise(status == 200, f"GET /metrics/volumes returned {status}: {text[:300]}")
