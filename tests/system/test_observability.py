"""A volume at its I/O limit is visible in `strew top`, the metrics, the page and the Grafana dashboard."""

import contextlib
import json
import math
import os
import pty
import re
import time
import urllib.parse
import urllib.request

import pytest

from bench.benchmark_cluster import create_exports
from bench.load_generator import LoadGenerator
from bench.local_cluster import GIB, MIB, REPOSITORY_ROOT, reserve_ports, wait_until
from browser import open_page
from cluster_control import get_volume
from inspection import fetch_metrics, get_api_url
from support import assert_refused, connect_nbd, run_in_background
from tests.system.acceptance.monitors import run_prometheus

QUEUE_DEPTH = 16
IOPS_LIMIT = 10


def wait_for_text(page, selector, pattern):
    wait_until(lambda: re.search(pattern, page.get_text(selector)), f"{selector} matches {pattern!r}")


@contextlib.contextmanager
def run_clients(cluster, data_directory):
    """The volume `limited` of the tenant acme has a full queue at its limit, and `free` a light load without one."""
    cluster.run_command("tenant", "create", "acme", "--size", "64M")
    cluster.run_command("volume", "create", "limited", "--size", "16M", "--tenant", "acme", "--iops", IOPS_LIMIT)
    limited = LoadGenerator([cluster.get_uri("limited")], data_directory / "limited")
    free = LoadGenerator([cluster.create_volume("free", 16 * MIB)], data_directory / "free")
    with limited.start("--depth", QUEUE_DEPTH, "--duration", 0), free.start("--rate", 100, "--duration", 0):
        wait_until(lambda: get_volume(cluster, "limited")["mean_throttle_wait_seconds"] > 1, "the queue waits")
        yield


def test_top_and_the_metrics_show_the_wait_at_a_limit(cluster, data_directory):
    def get_throttled_seconds():
        series = 'strew_volume_throttled_seconds_total{volume="limited",tenant="acme"}'
        return fetch_metrics(cluster, "/metrics/volumes")[series]

    def list_top_names(*options):
        return [line.split()[0] for line in cluster.run_command("top", *options).splitlines()[1:]]

    cluster.create_volume("unused", MIB)
    start_time = time.monotonic()
    with run_clients(cluster, data_directory):
        wait_until(lambda: list_top_names() == ["free", "limited"], "top ranks by requests")
        for key in ("latency", "throttled"):
            wait_until(lambda: list_top_names("--sort", key, "--limit", 1) == ["limited"], f"top ranks by {key}")
        assert list_top_names("--tenant", "acme") == ["limited"]
        # By Little's law, each request waits for 1.6 s.
        wait_until(lambda: re.search(r"^limited .* (100|9\d)% +1\.[4-7] s +gateway0 +acme$", cluster.run_command("top"),
                                     re.MULTILINE), "top shows the wait")
        wait_until(lambda: get_throttled_seconds() > 3, "the time at the limit grows")
        assert get_throttled_seconds() < time.monotonic() - start_time
        assert [row["throttled_seconds"] for row in cluster.query_list("top") if row["name"] == "free"] == [0]
        assert_refused(cluster, "is not name, iops", "top", "--sort", "size")

        terminal, output = pty.openpty()
        with run_in_background(cluster.binary, "--config", cluster.config_path, "top", stdout=output):
            os.close(output)
            text = b""
            while text.count(b"\x1b[2JVOLUME") < 2:
                text += os.read(terminal, 4096)
        os.close(terminal)

        cluster.run_command("volume", "limit", "limited", "--iops", 0)
        wait_until(lambda: get_volume(cluster, "limited")["throttled_ratio"] == 0, "nothing waits without the limit")


def test_one_request_that_waits_for_many_seconds_counts_while_it_waits(cluster):
    cluster.run_command("volume", "create", "vm", "--size", "64M", "--bandwidth", "1M")
    handle = connect_nbd(cluster.get_uri("vm"))
    handle.pread(32 * MIB, 0)  # It crosses the limit, so the next request waits for 32 s.
    handle.aio_trim(MIB, 0)
    wait_until(lambda: get_volume(cluster, "vm")["throttled_ratio"] == 1, "the volume is at its limit")
    assert get_volume(cluster, "vm")["writes"]["request_count"] == 0


def test_page_finds_one_of_500_volumes_and_shows_its_details(cluster, data_directory):
    def search_volumes(text):
        page.evaluate_script(f"document.getElementById('search').value = {json.dumps(text)};"
                             "document.getElementById('search').dispatchEvent(new Event('input'))")

    def wait_for_matches(expected_names):
        wait_until(lambda: page.get_values("#matches a") == expected_names, f"the page lists {expected_names}")

    def get_details():
        cells = page.get_values("#details td")
        return dict(zip(cells[::2], cells[1::2]))

    create_exports(cluster, range(498), GIB)
    with run_clients(cluster, data_directory), \
            open_page(f"{get_api_url(cluster)}/#token={cluster.api_token}", data_directory / "chromium") as page:
        wait_for_text(page, "#summary, #matches-note", r" 500 volumes.*\nThese are the first 50\.\Z")
        assert len(page.get_values("#matches a")) == 50
        search_volumes(" LUME49 ")
        wait_for_matches(["volume49", *(f"volume{index}" for index in range(490, 498))])
        page.evaluate_script("document.querySelectorAll('#matches a')[8].click()")
        wait_for_text(page, "#volume-name", r"^volume497\Z")
        assert {"Size": "1.0 GiB, 0 B written", "Gateway": "none", "Reads": "idle"}.items() <= get_details().items()
        cluster.run_command("volume", "delete", "volume497")
        wait_for_text(page, "#volume-name, #details", r"^volume497 no longer exists\n\Z")
        search_volumes("<b>&limit=1#")
        wait_for_text(page, "#matches, #matches-note", r"^\nNo volume matches\.\Z")

        for name in ("older", "newer"):
            cluster.run_command("snapshot", "create", "limited", name)
        wait_for_text(page, "#slowest tr:first-child", r"^limited.*at its limit \d+%, waits \d\.\d s\Z")
        page.evaluate_script("[...document.querySelectorAll('#slowest a')].find((a) => a.text == 'limited').click()")
        wait_for_text(page, "#volume-name, #snapshots td:first-child", r"^limited\nnewer\nolder\Z")
        expected = {"Size": r"16\.0 MiB, ", "Tenant": "acme", "Gateway": "gateway0", "Connections": "1 on gateway0",
                    "Clients": ".*gateway0", "Reads": r"\d+ IOPS, .* mean .* ms", "Limits": "10 IOPS, at its limit"}
        wait_until(lambda: all(re.match(expected[label], text) for label, text in get_details().items()
                               if label in expected), "the page shows the details")
        assert expected.keys() <= get_details().keys()


def test_page_marks_disks_and_machines_and_keeps_long_names_readable(start_cluster, data_directory):
    cluster = start_cluster(machine_count=14)
    long_name = "storage-frankfurt-hall3-row12-rack07-unit21.block.internal.example.com"
    disk_path = data_directory / "disk"
    disk_path.write_bytes(bytes(16 * MIB))
    cluster.run_command("machine", "drain", "node13", "--wait")
    cluster.run_command("machine", "maintain", "node2", "--force")
    with reserve_ports(1) as port, run_in_background(cluster.binary, "node", "--config", cluster.config_path, "--name",
                                                     long_name, "--listen", f"127.0.0.1:{port}", "--disk", disk_path), \
            open_page(f"{get_api_url(cluster)}/#token={cluster.api_token}", data_directory / "chromium") as page:
        wait_until(lambda: long_name in page.get_values(".name"), "the page shows the long name")
        assert not any(page.get_values(".name", "scrollWidth > element.clientWidth"))
        assert max(page.get_values(".machine", "offsetWidth")) < 200
        wait_for_text(page, ".machine:has(.drained) .name", r"^node13\Z")
        assert "gradient" in page.get_values(".disk.drained", "computedStyleMap().get('background-image') + ''")[0]
        assert page.get_values(".machine.maintenance .name") == ["node2"]
        cluster.run_command("machine", "resume", "node2")
        wait_until(lambda: page.get_values(".machine.maintenance") == [], "the mark is removed")
        for names, expected_domain in ((["a.example.com", "b.example.com"], ".example.com"), (["a.x.com", "b"], ""),
                                       (["10.0.0.1", "11.0.0.1"], "")):
            assert page.evaluate_script(f"findCommonDomain({json.dumps(names)})") == expected_domain

        cluster.kill_processes(["controller1", "controller2", *cluster.get_pids("etcd")])
        wait_for_text(page, "#error", r"^No controller leads\. Run strew status for the cause\. The data below")


def test_page_asks_for_another_token_than_a_tenants(cluster, data_directory):
    cluster.run_command("tenant", "create", "acme")
    token = cluster.run_command("token", "create", "acme", "--role", "read", "--tenant", "acme").strip()
    with open_page(f"{get_api_url(cluster)}/#token={token}", data_directory / "chromium") as page:
        wait_for_text(page, "#error", "^The token is limited to a tenant")
        wait_until(lambda: page.get_values("#login", "hidden") == [False], "the page asks for a token")


def test_every_query_of_the_grafana_dashboard_has_values_in_prometheus(cluster, data_directory):
    dashboard = json.loads((REPOSITORY_ROOT / "packaging" / "grafana-dashboard.json").read_text())
    queries = {(panel["title"], target["legendFormat"]): target["expr"]
               for panel in dashboard["panels"] for target in panel["targets"]}

    def evaluate_query(title, legend_format, tenant=".*"):
        """Maps each legend to its value."""
        query = queries[title, legend_format].replace("$__rate_interval", "20s").replace("$tenant", tenant)
        url = alerts_url.replace("/alerts", "/query?") + urllib.parse.urlencode({"query": query})
        with urllib.request.urlopen(url) as response:
            samples = json.load(response)["data"]["result"]
        return {re.sub(r"{{(\w+)}}", lambda match: sample["metric"][match[1]], legend_format): float(sample["value"][1])
                for sample in samples if math.isfinite(float(sample["value"][1]))}

    def is_prometheus_ready():
        with contextlib.suppress(OSError):
            return evaluate_query("Volumes", "") == {"": 2}

    # All three controllers are scraped, so a query that summed over them would be 3 times too high.
    with run_clients(cluster, data_directory), run_prometheus(cluster, [("volumes", "/metrics/volumes")]) as alerts_url:
        wait_until(is_prometheus_ready, "Prometheus has scraped the cluster")
        for key in queries:
            wait_until(lambda: evaluate_query(*key), f"{key} has a value")
        for key, legend, expected, tolerance in (
                (("Disks by state", "{{state}}"), "up", len(cluster.get_disks()), 0),
                (("Size quota used by tenant", "{{tenant}}"), "acme", 0.25, 0),
                (("Time at the I/O limit", "{{volume}}"), "limited", 1, 0.3),
                (("Busiest volumes", "{{volume}}"), "limited", IOPS_LIMIT, 0.3)):
            wait_until(lambda: evaluate_query(*key).get(legend) == pytest.approx(expected, rel=tolerance),
                       f"{key} is {expected}")
        wait_until(lambda: sum(evaluate_query("Client requests", "{{operation}}").values()) == pytest.approx(
            sum(evaluate_query("Busiest volumes", "{{volume}}").values()), rel=0.3), "both count each request once")
        assert evaluate_query("Busiest volumes", "{{volume}}", "acme").keys() == {"limited"}
