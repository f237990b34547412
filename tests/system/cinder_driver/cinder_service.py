"""Debian's Cinder on loopback, with the packaged driver, and a proxy that loses replies of the cluster's API."""

import contextlib
import http.client
import json
import os
import re
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from bench.local_cluster import BINARY_DIRECTORY, REPOSITORY_ROOT, wait_until
from support import run_in_background, run_tool

CINDER_ROOT = BINARY_DIRECTORY.parent / "cinder"
PYTHON_DIRECTORY = "usr/lib/python3/dist-packages"
PROJECT_ID = "0123456789abcdef" * 2
CONFIG = """[DEFAULT]
host = test
my_ip = 127.0.0.1
transport_url = fake:/
auth_strategy = noauth
osapi_volume_listen = 127.0.0.1
osapi_volume_listen_port = 0
api_paste_config = {root}/usr/share/cinder-common/api-paste.ini
resource_query_filters_file = {root}/etc/cinder/resource_filters.json
state_path = {directory}
log_file = {directory}/cinder.log
rpc_response_timeout = 300
scheduler_driver_init_wait_time = 1
service_down_time = 600
quota_volumes = -1
glance_api_servers = {glance_url}
{manual_section}
[database]
connection = sqlite:///{directory}/cinder.db
[oslo_concurrency]
lock_path = {directory}
"""


def make_manual_section(settings):
    """Returns the manual's lines for cinder.conf, with other values for the keys of `settings`."""
    manual = (REPOSITORY_ROOT / "docs/openstack.md").read_text()
    section = re.search(r"```ini\n\[DEFAULT\]\n(.*?)```", manual, re.DOTALL)
    lines = [line for line in section.group(1).splitlines() if line.split(" = ")[0] not in settings]
    return "\n".join(lines + [f"{key} = {value}" for key, value in settings.items()])


class CinderApi:
    def __init__(self, port):
        self._port = port

    def try_request(self, method, path, body=None):
        headers = {"X-Auth-Token": f"admin:{PROJECT_ID}", "OpenStack-API-Version": "volume 3.70",
                   "Content-Type": "application/json"}
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self._port, timeout=300)) as connection:
            connection.request(method, "/v3" + path, body and json.dumps(body), headers)
            response = connection.getresponse()
            return response.status, json.loads(response.read() or "null")

    def send_request(self, method, path, body=None):
        status, reply = self.try_request(method, path, body)
        assert status < 300, reply
        return reply

    def wait_for_final_status(self, kind, identifier):
        def get_final_status():
            code, reply = self.try_request("GET", f"/{kind}s/{identifier}")
            status = "deleted" if code == 404 else reply[kind]["status"]
            return (status.startswith("error") or not status.endswith("ing")) and status

        wait_until(get_final_status, f"{kind} {identifier} has a final status", 300)
        return get_final_status()

    def wait_for_status(self, kind, identifier, expected_status="available"):
        assert self.wait_for_final_status(kind, identifier) == expected_status
        return identifier

    def create_object(self, kind, expected_status="available", **fields):
        return self.wait_for_status(kind, self.send_request("POST", f"/{kind}s", {kind: fields})[kind]["id"],
                                    expected_status)

    def delete_object(self, kind, identifier, expected_status="deleted"):
        self.send_request("DELETE", f"/{kind}s/{identifier}")
        self.wait_for_status(kind, identifier, expected_status)

    def attach_volume(self, volume, connector):
        """Returns the attachment's ID and its connection_info."""
        request = {"attachment": {"volume_uuid": volume, "connector": connector}}
        attachment = self.send_request("POST", "/attachments", request)["attachment"]
        self.send_request("POST", f"/attachments/{attachment['id']}/action", {"os-complete": None})
        return attachment["id"], attachment["connection_info"]

    def run_action(self, volume, action, expected_status="available", **fields):
        self.send_request("POST", f"/volumes/{volume}/action", {action: fields})
        self.wait_for_status("volume", volume, expected_status)


@contextlib.contextmanager
def run_cinder(cluster, api_urls, **settings):
    assert CINDER_ROOT.exists(), f"run scripts/fetch_cinder.sh {CINDER_ROOT}"
    directory = cluster.directory.parent / "cinder"
    run_tool(REPOSITORY_ROOT / "scripts/build_cinder_package.sh", directory)
    run_tool("dpkg-deb", "--extract", *directory.glob("python3-strew-cinder_*.deb"), directory / "driver")
    token = cluster.run_command("token", "create", "cinder", "--role", "volumes").strip()
    (directory / "token").write_text(f"\ufeff{token}\r\n")
    (directory / "ca.pem").write_text(cluster.run_command("ca-certificate"))
    settings |= {"strew_api_urls": ",".join(api_urls), "strew_token_file": directory / "token",
                 "strew_ca_file": directory / "ca.pem"}
    environment = {"PATH": os.environ["PATH"], "HOME": str(directory),
                   "PYTHONPATH": f"{CINDER_ROOT / PYTHON_DIRECTORY}:{directory / 'driver' / PYTHON_DIRECTORY}"}
    command = [sys.executable, Path(__file__).with_name("run_cinder.py"), directory / "cinder.conf"]
    with LoopbackServer(ImageHandler) as glance:
        (directory / "cinder.conf").write_text(CONFIG.format(
            root=CINDER_ROOT, directory=directory, glance_url=glance.url, manual_section=make_manual_section(settings)))
        with run_in_background(*command, env=environment, stdout=subprocess.PIPE, text=True) as process:
            api = CinderApi(int(process.stdout.readline()))
            wait_until(lambda: api.send_request("GET", "/scheduler-stats/get_pools")["pools"], "Cinder has a pool", 300)
            yield api


class LoopbackServer(ThreadingHTTPServer):
    def __init__(self, handler):
        super().__init__(("127.0.0.1", 0), handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *arguments):
        self.shutdown()
        super().__exit__(*arguments)


class JsonHandler(BaseHTTPRequestHandler):
    def send_reply(self, status, body):
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *arguments):
        pass


class ImageHandler(JsonHandler):
    """Stands in for a Glance with the Cinder store. Each image is stored in the volume with the same ID."""

    def do_GET(self):
        identifier = self.path.rsplit("/", 1)[1]
        image = {"id": identifier, "name": "debian", "status": "active", "disk_format": "raw", "size": 1 << 20,
                 "container_format": "bare", "min_disk": 0, "min_ram": 0, "visibility": "public", "owner": PROJECT_ID,
                 "direct_url": f"cinder://{identifier}"}
        schema = {"name": "image", "properties": {key: {} for key in image}, "additionalProperties": {}}
        self.send_reply(200, json.dumps(schema if "/schemas/" in self.path else image).encode())


class ReplyLosingProxy(LoopbackServer):
    """Passes requests to a controller. It closes without the reply to a change, unless that is being repeated."""

    def __init__(self, cluster):
        self.address = cluster.cluster_settings["api_addresses"][0]
        self.lost_requests = []
        self.pending_request = None
        super().__init__(ProxyHandler)


class ForwardingHandler(JsonHandler):
    def forward_request(self, body):
        with contextlib.closing(http.client.HTTPConnection(self.server.address, timeout=60)) as connection:
            connection.request(self.command, self.path, body, {"Authorization": self.headers["Authorization"]})
            response = connection.getresponse()
            return response.status, response.read()


class ProxyHandler(ForwardingHandler):
    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, reply = self.forward_request(body)
        request = (self.command, self.path, body)
        if self.command != "GET" and status != 503:
            is_repetition = self.server.pending_request == request
            self.server.pending_request = None if is_repetition else request
            if not is_repetition:
                return self.server.lost_requests.append(request)
        self.send_reply(status, reply)

    do_POST = do_PATCH = do_DELETE = do_GET


class FaultInjectingProxy(LoopbackServer):
    """Passes requests to a controller. on_request and on_reply get the method and the path, and may block.

    If either returns true, the proxy answers with 503.
    """

    def __init__(self, cluster):
        self.address = cluster.cluster_settings["api_addresses"][0]
        self.clear_faults()
        super().__init__(FaultInjectingHandler)

    def clear_faults(self):
        self.on_request = self.on_reply = lambda method, path: False


class FaultInjectingHandler(ForwardingHandler):
    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.server.on_request(self.command, self.path):
            return self.send_reply(503, b"")
        status, reply = self.forward_request(body)
        self.send_reply(503 if self.server.on_reply(self.command, self.path) else status, reply)

    do_POST = do_PATCH = do_DELETE = do_GET
