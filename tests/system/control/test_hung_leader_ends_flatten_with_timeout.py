"""`volume flatten` continues with the next leader if its leader hangs."""

from bench.fault_injection import pause_processes
from cluster_control import elect_first_controller
from flatten_steps import assert_flatten_succeeds, start_slow_flatten


def test_flatten_continues_after_its_leader_hangs(cluster):
    elect_first_controller(cluster)
    with start_slow_flatten(cluster) as flatten, pause_processes(cluster, ["controller0"]):
        assert_flatten_succeeds(cluster, flatten)
