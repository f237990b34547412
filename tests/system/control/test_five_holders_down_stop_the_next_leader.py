"""A new leader works while 19 of 24 machines do, also if the other 5 are holders of the control state."""

import pytest

from bench.local_cluster import MIB
from cluster_control import list_holder_machines, poll_until
from known_defect import assert_promise, mark_known_defect

KNOWN_DEFECT = mark_known_defect("7 of 12 holders cannot prove that etcd is current")


@pytest.mark.parametrize("machine_count", [24, pytest.param(16, marks=[KNOWN_DEFECT, pytest.mark.long])])
def test_new_leader_makes_changes_with_5_holders_down(start_cluster, machine_count):
    def create_volume():
        result = cluster.try_command("volume", "create", "db", "--size", 16 * MIB)
        return result.returncode == 0 or "already exists" in result.stderr

    cluster = start_cluster(machine_count=machine_count, disk_size_bytes=128 * MIB)
    cluster.wait_for_health("ok")
    holders = list_holder_machines(cluster)
    cluster.kill_processes([cluster.get_status()["leader"], *holders[:5]])
    assert_promise(poll_until(create_volume, 30), "`volume create` keeps failing")
