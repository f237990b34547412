"""A snapshot whose gateway does not answer fails with that cause, and not with a missing leader."""

import pytest

from bench.local_cluster import MIB
from cluster_control import CONTROLLERS, start_partition
from known_defect import assert_promise
from volume_io import make_data, write_volume


@pytest.mark.parametrize("is_partitioned", [False, True], ids=["killed", "partitioned"])
def test_failed_snapshot_names_its_cause(cluster, is_partitioned):
    cluster.create_volume("db", 16 * MIB)
    write_volume(cluster, "db", make_data("first"))
    cluster.run_command("snapshot", "create", "db", "monday")
    term = cluster.get_status()["term"]
    if is_partitioned:
        start_partition(cluster, ["gateway0"], CONTROLLERS)
    else:
        cluster.kill_processes(["gateway0"])
    result = cluster.try_command("snapshot", "create", "db", "tuesday")
    print(result.stderr)
    assert result.returncode == 1 and cluster.get_status()["term"] == term
    assert_promise("the snapshot of volume db did not finish" in result.stderr, result.stderr)
