"""Reads what a local cluster's processes log and count."""

import re

from bench.local_cluster import wait_until
from bench.process_metrics import read_event_counts


def find_log_events(cluster, role, event):
    """Returns the log lines for `event` of all processes whose name starts with `role`."""
    return [line for path in sorted(cluster.directory.glob(f"logs/{role}*.log"))
            for line in path.read_text().splitlines() if event in line]


def get_event_count(cluster, name, event):
    """Returns a running process's counter for `event`."""
    return read_event_counts(cluster, [name])[event]


def get_repair_written_bytes(cluster):
    return sum(disk["repair_written_bytes"] for disk in cluster.get_disks().values())


def wait_for_problem(cluster, pattern):
    wait_until(lambda: any(re.search(pattern, problem) for problem in cluster.get_status()["problems"]),
               f"status reports {pattern!r}")


def wait_for_disk_state(cluster, disk_id, expected_state):
    wait_until(lambda: cluster.get_disks()[disk_id]["state"] == expected_state, f"disk {disk_id} is {expected_state}")
