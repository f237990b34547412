"""No write is acknowledged after `volume delete --force` has returned."""

import pytest

from bench.local_cluster import MIB
from cluster_control import CONTROLLERS, heal_partition, run_until_success, start_partition
from known_defect import assert_promise
from support import connect_nbd
from volume_io import make_data, try_request


@pytest.mark.parametrize("is_partitioned", [False, True], ids=["connected", "partitioned"])
def test_no_write_is_acknowledged_after_a_forced_deletion(start_cluster, is_partitioned):
    cluster = start_cluster(gateway_count=2, settings=("gateway.write_timeout=5s",))
    data = make_data("write")
    for name in ["vm0"] if is_partitioned else ["vm0", "vm1", "vm2"]:
        handle = connect_nbd(cluster.create_volume(name, 16 * MIB, "gateway0"))
        handle.pwrite(data, 0)
        if is_partitioned:
            start_partition(cluster, ["gateway0"], CONTROLLERS)
        if cluster.try_command("volume", "delete", name, "--force").returncode != 0:
            heal_partition(cluster)  # The deletion may wait for the gateway.
            run_until_success(cluster, "volume", "delete", name, "--force")
        assert_promise(not try_request(handle.pwrite, data, 0), f"a write to the deleted {name} was acknowledged")
