"""Leaves the copies of a rebalance recorded but incomplete."""

import time

from cluster_control import list_nodes, run_local_command, start_partition, wait_for_stable_health


def stall_rebalance(cluster):
    """Adds a 13th machine that reaches the controllers and the gateway, but no other node."""
    wait_for_stable_health(cluster)
    run_local_command(cluster, "add-machine")
    start_partition(cluster, ["node12"], list_nodes(12))
    time.sleep(20)  # controller.rebalance_delay, and the first attempts.
