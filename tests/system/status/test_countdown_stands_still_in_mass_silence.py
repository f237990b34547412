"""While silence fails no disk, status announces no time at which the disks fail."""

import re

from cluster_control import list_nodes, poll_until
from inspection import wait_for_problem
from known_defect import assert_promise


def test_status_has_no_countdown_while_5_machines_are_silent(cluster):
    def list_countdowns():
        return [problem for problem in cluster.api.get("/v1/status")["problems"]
                if re.search(r"disks fail in \d+ s", problem)]

    cluster.wait_for_health("ok")
    cluster.kill_processes(list_nodes(5))
    wait_for_problem(cluster, "silence starts no repair")
    wait_for_problem(cluster, "node0.* silent")
    assert_promise(poll_until(lambda: not list_countdowns(), 3), f"status says {list_countdowns()[:1]}")
