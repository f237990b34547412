"""Status, the page and the alert of a real Prometheus count only the space that client writes can fill."""

import json
import os
import urllib.request

from bench.local_cluster import GIB, MIB, wait_until
from browser import open_page
from inspection import get_api_url
from support import connect_nbd, write_until_full
from tests.system.acceptance.monitors import run_prometheus


def fetch_space_rule(alerts_url):
    """Returns StrewSpaceLow, or None while Prometheus is starting."""
    try:
        with urllib.request.urlopen(alerts_url.replace("/alerts", "/rules")) as response:
            groups = json.load(response)["data"]["groups"]
    except OSError:
        return None
    return next((rule for group in groups for rule in group["rules"] if rule["name"] == "StrewSpaceLow"), None)


def test_space_alert_starts_before_a_cluster_with_drained_machines_is_full(start_cluster, data_directory):
    cluster = start_cluster(machine_count=16, disk_size_bytes=128 * MIB)
    for machine in ("node13", "node14", "node15"):
        cluster.run_command("machine", "drain", machine, "--wait")
    capacity_bytes = sum(disk["capacity_bytes"] for disk in cluster.get_disks().values() if disk["state"] != "drained")
    handle = connect_nbd(cluster.create_volume("first", GIB))
    data = os.urandom(4 * MIB)

    def fill_disks(start_offset, used_fraction):
        """Returns the end of the written data. Its fragments take 1.5 times its size."""
        offsets = range(start_offset, int(used_fraction * capacity_bytes / 1.5), len(data))
        for offset in offsets:
            handle.pwrite(data, offset)
        wait_until(lambda: cluster.get_status()["used_bytes"] >= 1.5 * offsets.stop, "status shows the writes")
        return offsets[-1] + len(data)

    with run_prometheus(cluster) as alerts_url, \
            open_page(f"{get_api_url(cluster)}/#token={cluster.api_token}", data_directory / "chromium") as page:
        end_offset = fill_disks(0, 0.6)
        wait_until(lambda: (fetch_space_rule(alerts_url) or {}).get("health") == "ok", "the rule has been evaluated")
        assert fetch_space_rule(alerts_url)["state"] == "inactive"

        # This is 69% of the capacity with the drained disks.
        fill_disks(end_offset, 0.85)
        wait_until(lambda: fetch_space_rule(alerts_url)["state"] == "pending", "the alert's condition holds")
        wait_until(lambda: page.get_text("#space")[:2].isdigit() and int(page.get_text("#space")[:2]) >= 85,
                   "the page shows that at least 85% is used")

        status = cluster.get_status()
        assert status["capacity_bytes"] == capacity_bytes
        written_bytes = write_until_full([cluster.create_volume("second", GIB)], data)
        assert abs(1.5 * written_bytes - status["free_bytes"]) < 0.03 * capacity_bytes
