"""The command line works while the first controller that it asks is cut off from the leader."""

import pytest

from bench.fault_injection import kill_and_restart
from cluster_control import CONTROLLERS, run_until_success, start_partition
from known_defect import assert_promise


@pytest.mark.parametrize("arguments", [("list",), ("create", "db", "--size", "1M")], ids=["list", "create"])
def test_command_is_repeated_at_a_controller_that_reaches_the_leader(cluster, arguments):
    with kill_and_restart(cluster, CONTROLLERS[:1]):
        run_until_success(cluster, "volume", "list")
    cluster.wait_for_health("ok")
    start_partition(cluster, CONTROLLERS[:1], CONTROLLERS[1:])
    result = cluster.try_command("volume", *arguments)
    assert_promise(result.returncode == 0, f"the command failed: {result.stderr}")
