"""Reads the logs, counters and disk states of a local cluster."""

import re
import urllib.request

from bench.local_cluster import MIB, wait_until
from bench.process_metrics import read_event_counts


def find_log_events(cluster, role, event):
    """Returns the log lines for `event` of all processes whose name starts with `role`."""
    paths = sorted(cluster.directory.glob(f"logs/{role}*.log"))
    assert paths, f"no process has the role {role}"
    return [line for path in paths for line in path.read_text().splitlines() if event in line]


def get_event_count(cluster, name, event):
    """Returns a running process's counter for `event`."""
    return read_event_counts(cluster, [name])[event]


def get_api_url(cluster):
    return "http://" + cluster.cluster_settings["api_addresses"][0]


def fetch_metrics(cluster, path="/metrics"):
    """Maps each series, with its labels, to its value."""
    headers = {"Authorization": "Bearer " + cluster.api_token}
    with urllib.request.urlopen(urllib.request.Request(get_api_url(cluster) + path, headers=headers)) as response:
        lines = [line.rsplit(" ", 1) for line in response.read().decode().splitlines() if not line.startswith("#")]
    return {series: float(value) for series, value in lines}


def get_used_bytes(cluster):
    return sum(disk["used_bytes"] for disk in cluster.get_disks().values())


def find_disk(cluster, machine):
    return next(disk for disk in cluster.get_disks().values() if disk["machine"] == machine)


def get_repair_written_bytes(cluster):
    return sum(disk["repair_written_bytes"] for disk in cluster.get_disks().values())


def wait_for_problem(cluster, pattern):
    wait_until(lambda: any(re.search(pattern, problem) for problem in cluster.get_status()["problems"]),
               f"status reports {pattern!r}")


def wait_for_disk_state(cluster, disk_id, expected_state):
    wait_until(lambda: cluster.get_disks()[disk_id]["state"] == expected_state, f"disk {disk_id} is {expected_state}")


def wait_for_free_disks(cluster):
    """What may remain is the journal and the index."""
    wait_until(lambda: max(disk["used_bytes"] for disk in cluster.get_disks().values()) < MIB, "no chunk is left")
