"""The rate that a rebuild reports at its start is of the order of its mean rate."""

from bench.local_cluster import MIB, wait_until
from cluster_control import wait_for_stable_health
from known_defect import assert_promise
from volume_io import EXTENT_BYTES, write_extents

EXTENT_COUNT = 96


def test_first_reported_rate_of_a_rebuild_is_near_its_mean(start_cluster):
    def record_rate():
        repair = cluster.api.get("/v1/repair")
        if repair["state"] == "repairing" and repair["bytes_per_second"]:
            rates.append(repair["bytes_per_second"])
        return rates and repair["state"] == "idle"

    cluster, rates = start_cluster(machine_count=14), []
    write_extents(cluster.create_volume("vm", EXTENT_COUNT * EXTENT_BYTES), EXTENT_COUNT)
    wait_for_stable_health(cluster)
    cluster.set_throttle(2 * MIB, 0)
    cluster.inject_fault(1, "fail")
    wait_until(record_rate, "the rebuild has ended")
    mean_rate = cluster.api.get("/v1/repair")["bytes_per_second"]
    print([round(rate / mean_rate, 2) for rate in rates])
    assert_promise(rates[0] > mean_rate / 4, f"the first rate was {rates[0]:.0f} B/s, and the mean {mean_rate:.0f}")
