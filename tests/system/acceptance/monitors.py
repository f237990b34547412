"""Records what Prometheus with the shipped rules, and the page in Chromium, show of a local cluster."""

import concurrent.futures
import contextlib
import json
import subprocess
import threading
import time
import urllib.request

from bench.local_cluster import REPOSITORY_ROOT, reserve_ports
from tests.system.browser import open_page

PAGE_SCRIPT = """Object.fromEntries(["health", "problems", "reads", "writes"].map(
    (id) => [id, document.getElementById(id)?.textContent ?? ""]))"""


@contextlib.contextmanager
def run_prometheus(cluster, extra_jobs=()):
    """Yields the URL of its alerts. Each of `extra_jobs` is a name and a metrics path."""
    config_path = cluster.directory / "prometheus.json"
    config_path.write_text(json.dumps({
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(REPOSITORY_ROOT / "packaging" / "prometheus-alerts.yml")],
        "scrape_configs": [{"job_name": name, "metrics_path": path, "authorization": {"credentials": cluster.api_token},
                            "static_configs": [{"targets": cluster.cluster_settings["api_addresses"]}]}
                           for name, path in (("strew", "/metrics"), *extra_jobs)]}))
    with reserve_ports(1) as port, cluster.get_log_path("prometheus").open("w") as log, subprocess.Popen(
            ["prometheus", f"--config.file={config_path}", f"--storage.tsdb.path={cluster.directory / 'prometheus'}",
             f"--web.listen-address=127.0.0.1:{port}"], stderr=log) as process:
        try:
            yield f"http://127.0.0.1:{port}/api/v1/alerts"
        finally:
            process.kill()


def poll_monitors(page, alerts_url, events, stop):
    while not stop.wait(1):
        start = time.time()
        texts = page.evaluate_script(PAGE_SCRIPT)
        events.append({"type": "page", "start": start, "end": time.time(), **texts})
        start = time.time()
        # Prometheus may still be starting. Later missing samples fail the rules.
        with contextlib.suppress(OSError), urllib.request.urlopen(alerts_url) as response:
            alerts = [alert["labels"] for alert in json.load(response)["data"]["alerts"] if alert["state"] == "firing"]
            events.append({"type": "alerts", "start": start, "end": time.time(), "alerts": alerts})


@contextlib.contextmanager
def record_monitors(cluster, record_path):
    """Appends its samples to the record at the end, when no recorder writes to it."""
    events, stop = [], threading.Event()
    url = f"http://{cluster.cluster_settings['api_addresses'][0]}/#token={cluster.api_token}"
    with run_prometheus(cluster) as alerts_url, open_page(url, cluster.directory / "chromium") as page, \
            concurrent.futures.ThreadPoolExecutor() as executor:
        polling = executor.submit(poll_monitors, page, alerts_url, events, stop)
        try:
            yield
        finally:
            stop.set()
            polling.result()
            with record_path.open("a") as record_file:
                record_file.writelines(json.dumps(event) + "\n" for event in events)
