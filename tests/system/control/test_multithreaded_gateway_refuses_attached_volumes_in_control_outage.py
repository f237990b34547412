"""In a control outage, a gateway with several threads opens the volumes that it has taken over."""

from concurrent.futures import ThreadPoolExecutor

from bench.local_cluster import MIB, wait_until
from cluster_control import CONTROLLERS, poll_for_stable_health
from volume_io import assert_content, make_data, write_volume

VOLUME_NAMES = [f"vm{index}" for index in range(12)]


def test_gateway_with_threads_opens_adopted_volumes_in_a_control_outage(start_cluster):
    cluster = start_cluster(gateway_count=2, settings=("gateway.threads=4",))
    uris = {name: cluster.create_volume(name, 16 * MIB, "gateway1") for name in VOLUME_NAMES}
    for name in VOLUME_NAMES:
        write_volume(cluster, name, make_data(name), gateway="gateway0")
    cluster.kill_processes(["gateway0"])
    wait_until(lambda: all("gateway1" in (volume["gateway"] or "") for volume in cluster.api.get("/v1/volumes")),
               "gateway1 has all volumes")
    poll_for_stable_health(cluster, 10, 3)

    cluster.kill_processes(CONTROLLERS)
    with ThreadPoolExecutor(len(uris)) as pool:
        list(pool.map(lambda name: assert_content(uris[name], [make_data(name)], timeout_seconds=10), uris))
