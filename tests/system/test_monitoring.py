"""Metrics, a volume's clients, and the controller's page in headless Chromium."""

import contextlib
import html
import os
import re
import urllib.error
import urllib.request

import nbd
import pytest

from bench.local_cluster import KIB, MIB, REPOSITORY_ROOT, reserve_ports, wait_until
from inspection import wait_for_disk_state
from support import assert_refused, connect_nbd, create_filled_load, run_in_background, run_tool

MARKUP = """<img src=x onerror="document.body.remove()">\\'&amp;"""


def get_api_url(cluster):
    return "http://" + cluster.cluster_settings["api_addresses"][0]


def fetch_metrics(cluster, path="/metrics"):
    """Maps each series, with its labels, to its value."""
    headers = {"Authorization": "Bearer " + cluster.api_token}
    with urllib.request.urlopen(urllib.request.Request(get_api_url(cluster) + path, headers=headers)) as response:
        lines = [line.rsplit(" ", 1) for line in response.read().decode().splitlines() if not line.startswith("#")]
    return {series: float(value) for series, value in lines}


def render_page(cluster, data_directory, token):
    """Returns the page's DOM after its first polls."""
    return run_tool("chromium", "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync",
                    "--disable-background-networking", "--disable-component-update",
                    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                    *(["--no-sandbox"] if os.geteuid() == 0 else []), f"--user-data-dir={data_directory / 'chromium'}",
                    "--virtual-time-budget=2500", "--dump-dom", f"{get_api_url(cluster)}/#token={token}", timeout=300)


@contextlib.contextmanager
def run_node_with_markup(cluster, data_directory):
    disk_path = data_directory / MARKUP
    disk_path.write_bytes(bytes(16 * MIB))
    with reserve_ports(1) as port, run_in_background(
            cluster.binary, "node", "--config", cluster.config_path, "--name", MARKUP, "--rack", MARKUP,
            "--listen", f"127.0.0.1:{port}", "--disk", disk_path, "--disk", f"{disk_path}-missing"):
        wait_until(lambda: any(machine["name"] == MARKUP and machine["disk_ids"] and machine["unusable_devices"]
                               for machine in cluster.query_list("machine", "list")), "the node registers")
        yield


def test_metrics_count_requests_and_tell_why_writes_are_refused(start_cluster, data_directory):
    cluster = start_cluster(settings=("gateway.write_timeout=5s",))
    handle = connect_nbd(cluster.create_volume("volume", MIB))
    for _ in range(7):
        handle.pwrite(bytes(range(256)) * 32, 0)
    handle.pread(4 * KIB, 0)
    labels = 'gateway="gateway0",operation='
    expected = {f'strew_client_latency_seconds_count{{{labels}"write"}}': 7,
                f'strew_client_latency_seconds_bucket{{{labels}"write",le="+Inf"}}': 7,
                f'strew_client_bytes_total{{{labels}"write"}}': 56 * KIB,
                f'strew_client_bytes_total{{{labels}"read"}}': 4 * KIB,
                'strew_gateway_connections{gateway="gateway0"}': 1, 'strew_health{health="ok"}': 1}
    wait_until(lambda: expected.items() <= fetch_metrics(cluster).items(), "the metrics show the requests")

    for disk_id in (1, 2, 3):
        cluster.inject_fault(disk_id, "fail")
    cluster.wait_for_health("read_only")
    with pytest.raises(nbd.Error):
        handle.pwrite(b"a" * 4 * KIB, 0)
    expected = {f'strew_client_failures_total{{{labels}"write",cause="too_few_machines"}}': 1,
                f'strew_client_failures_total{{{labels}"write",cause="no_space"}}': 0}
    wait_until(lambda: expected.items() <= fetch_metrics(cluster).items(), "the metrics show the refusal")

    metric_names = {series.split("{")[0] for series in fetch_metrics(cluster)}
    rules = (REPOSITORY_ROOT / "packaging" / "prometheus-alerts.yml").read_text()
    assert set(re.findall(r"strew_\w+", rules)) - metric_names == set()
    with run_node_with_markup(cluster, data_directory):
        label = MARKUP.replace("\\", "\\\\").replace('"', '\\"')
        assert fetch_metrics(cluster)[f'strew_machine_up{{machine="{label}",rack="{label}"}}'] == 1
    for path in ("/metrics", "/metrics/volumes"):
        with pytest.raises(urllib.error.HTTPError, match="401"):
            urllib.request.urlopen(get_api_url(cluster) + path)


def test_volume_shows_its_clients_and_is_not_deleted_under_them(start_cluster):
    cluster = start_cluster(gateway_count=2)
    load = create_filled_load(cluster, 1, 16 * MIB)

    def show_volume():
        return cluster.query_object("volume", "show", "volume0")

    with load.start("--rate", 100) as run:
        series = 'strew_volume_requests_per_second{volume="volume0",operation="write"}'
        wait_until(lambda: 0 < fetch_metrics(cluster, "/metrics/volumes")[series] < 100, "the volume shows its writes")
        handle = connect_nbd(cluster.get_uri("volume0", "gateway1"))
        wait_until(lambda: show_volume()["client_gateways"] == ["gateway0", "gateway1"], "both gateways report")
        run.stop()
    wait_until(lambda: show_volume()["connection_count"] == 1, "only the forwarded connection remains")
    assert_refused(cluster, "connections on gateway gateway1", "volume", "delete", "volume0")
    handle.pread(KIB, 0)
    cluster.run_command("volume", "delete", "volume0", "--force")

    connect_nbd(cluster.create_volume("closed", MIB)).shutdown()
    cluster.run_command("volume", "delete", "closed")
    assert cluster.query_list("volume", "list") == []


def test_page_draws_2400_disks(start_cluster, data_directory):
    cluster = start_cluster(machine_count=40, disks_per_machine=60, disk_size_bytes=16 * MIB)
    cluster.inject_fault(1, "fail")
    wait_for_disk_state(cluster, 1, "failed")
    page = render_page(cluster, data_directory, cluster.api_token)
    assert len(re.findall(r'<div class="disk \w+"', page)) == 2400
    assert '<div class="disk failed" title="Disk 1:' in page


def test_page_shows_markup_as_text_and_nothing_without_the_token(cluster, data_directory):
    with run_node_with_markup(cluster, data_directory):
        page = render_page(cluster, data_directory, cluster.api_token)
    assert re.search('id="health"[^>]*>(ok|degraded)<', page)
    assert f'<span class="name">{html.escape(MARKUP, quote=False)}</span>' in page
    assert f">machine {html.escape(MARKUP, quote=False)} cannot use" in page
    assert "<img" not in re.sub('title="[^"]*"', "", page)

    page = render_page(cluster, data_directory, "wrong")
    assert "bearer token is missing or does not match" in page
    assert '<form id="login">' in page and "node0" not in page
