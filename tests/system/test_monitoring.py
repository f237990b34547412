"""Metrics, a volume's clients, and the controller's page in headless Chromium."""

import contextlib
import re
import signal
import urllib.error
import urllib.request

import nbd
import pytest

from bench.load_generator import LoadGenerator
from bench.local_cluster import KIB, MIB, REPOSITORY_ROOT, open_processes, reserve_ports, wait_until
from browser import open_page
from inspection import fetch_metrics, get_api_url, wait_for_disk_state
from support import assert_refused, connect_nbd, create_filled_load, run_in_background

MARKUP = """<img src=x onerror="document.body.remove()">\\'&amp;"""


def open_cluster_page(cluster, data_directory, token=None):
    return open_page(f"{get_api_url(cluster)}/#token={token or cluster.api_token}", data_directory / "chromium")


def wait_for_text(page, selector, pattern):
    wait_until(lambda: re.search(pattern, page.get_text(selector)), f"{selector} matches {pattern!r}")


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
    with open_cluster_page(cluster, data_directory) as page:
        wait_until(lambda: len(page.get_values(".disk")) == 2400, "the page has 2400 disks")
        assert page.get_values(".disk.failed", "title")[0].startswith("Disk 1:")
        # Chromium offers Brotli, which would cost the controller over half a second for this reply.
        assert page.evaluate_script(
            "fetch('/v1/disks', {headers: {Authorization: `Bearer ${sessionStorage.token}`}})"
            ".then((response) => response.headers.get('Content-Encoding'))") == "gzip"


def test_page_shows_markup_as_text_and_nothing_without_the_token(cluster, data_directory):
    with run_node_with_markup(cluster, data_directory), open_cluster_page(cluster, data_directory) as page:
        wait_for_text(page, "#health", "^(ok|degraded)$")
        assert MARKUP in page.get_values(".name")
        assert f"machine {MARKUP} cannot use" in page.get_text(".problem")
        assert page.get_values("img") == []

    with open_cluster_page(cluster, data_directory, "wrong") as page:
        wait_for_text(page, "#error", r"^The token is wrong or revoked\. Enter another one\.\Z")
        assert page.get_values("#login", "hidden") == [False] and "node0" not in page.get_text("body")


def test_page_marks_its_data_as_old_while_its_controller_hangs_or_is_dead(cluster, data_directory):
    def assert_marked_as_old():
        wait_for_text(page, "#error", r"The data below is \d+ s old")
        assert page.get_values("#health", "className") == page.get_values("#health") == ["unknown"]
        assert page.evaluate_script("getComputedStyle(document.querySelector('main')).opacity") == "0.4"

    with open_cluster_page(cluster, data_directory) as page:
        wait_for_text(page, "#health", "^ok$")
        with open_processes(["controller0"], cluster.get_pids) as processes:
            processes.send_signal(signal.SIGSTOP)
            try:
                assert_marked_as_old()
                assert "does not answer" in page.get_text("#error")  # The requests have not timed out yet.
            finally:
                processes.send_signal(signal.SIGCONT)
        wait_for_text(page, "#health, #error", r"^ok\n\Z")
        cluster.kill_processes(["controller0"])
        assert_marked_as_old()
        cluster.start_processes(["controller0"])
        wait_for_text(page, "#health, #error", r"^ok\n\Z")


def test_page_marks_latency_as_partial_and_lists_the_volumes_of_a_hung_gateway(start_cluster, data_directory):
    cluster = start_cluster(gateway_count=2)
    with contextlib.ExitStack() as stack:
        page = stack.enter_context(open_cluster_page(cluster, data_directory))
        for name, gateway in (("running", "gateway0"), ("stalled", "gateway1")):
            load = LoadGenerator([cluster.create_volume(name, 16 * MIB, gateway)], data_directory / name)
            stack.enter_context(load.start("--rate", 50, "--write-percent", 0, "--duration", 0, allow_errors=True))
            wait_for_text(page, "#busiest", name)
        wait_for_text(page, "#reads", r"^p99 .* ms\Z")
        with open_processes(["gateway1"], cluster.get_pids) as processes:
            processes.send_signal(signal.SIGSTOP)
            try:
                wait_until(lambda: cluster.api.get("/v1/volumes/stalled")["gateway"] == "gateway0", "the takeover ends")
                wait_for_text(page, "#reads, #reads-coverage", r"^p99 .* \(partial\)\n1 gateway does not report\Z")
                wait_for_text(page, "#unreported td", r"^stalled\nno report from gateway1\Z")
                assert re.search(r"^stalled .* unknown +unknown$", cluster.run_command("volume", "list"), re.MULTILINE)
                assert fetch_metrics(cluster, "/metrics/volumes")['strew_volume_io_current{volume="stalled"}'] == 0
            finally:
                processes.send_signal(signal.SIGCONT)
        wait_for_text(page, "#reads, #unreported", r"^p99 .* ms\n\Z")


def test_cut_off_leader_shows_health_and_redundancy_as_unknown(cluster, data_directory):
    handle = connect_nbd(cluster.create_volume("volume", MIB))
    handle.pwrite(b"a" * 4 * KIB, 0)
    controllers = ",".join(cluster.get_pids("controller"))
    others = ",".join([*cluster.get_pids("node"), "gateway0"])
    with open_cluster_page(cluster, data_directory) as page:
        for sources, destinations in ((controllers, others), (others, controllers)):
            cluster.run_command("local", "partition", cluster.directory, "--from", sources, "--to", destinations)
        wait_for_text(page, "#health, #error, #redundancy, #space", r"^unknown\n\nunknown\nunknown\Z")
        wait_until(lambda: re.search(r"^health: +unknown$.*is cut off.*^tolerated failure count: +unknown$",
                                     cluster.try_command("status").stdout, re.MULTILINE | re.DOTALL),
                   "the command shows health as unknown")
        handle.pwrite(b"b" * 4 * KIB, 0)
        cluster.run_command("local", "heal", cluster.directory)
        wait_for_text(page, "#health, #redundancy", r"^ok\n4 more failures\Z")


def test_page_lists_the_busiest_and_slowest_volumes_and_shows_failing_writes(start_cluster, data_directory):
    cluster = start_cluster(settings=("gateway.write_timeout=6s",))
    handle = connect_nbd(cluster.create_volume("writer", MIB))
    with contextlib.ExitStack() as stack:
        page = stack.enter_context(open_cluster_page(cluster, data_directory))
        for name, rate in (("light", 20), ("heavy", 400)):
            load = LoadGenerator([cluster.create_volume(name, 16 * MIB)], data_directory / name)
            stack.enter_context(load.start("--rate", rate, "--write-percent", 0, "--duration", 0))
        wait_for_text(page, "#busiest td:first-child", r"^heavy\nlight\Z")
        wait_for_text(page, "#redundancy", "4 more failures")

        for disk_id in (1, 2, 3):
            cluster.inject_fault(disk_id, "fail")
        cluster.wait_for_health("read_only")
        handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"a" * 4 * KIB)), 0)
        wait_for_text(page, "#writes, #slowest tr:first-child", r"^waiting for \d+ s\nwriter.*waiting for")
        wait_for_text(page, "#writes, #slowest tr:first-child", r"^1 failed\nwriter.*1 failed")
        assert page.get_text("#redundancy") == "1 more failure"
        assert "has failed" in page.get_values(".problem")[0]
