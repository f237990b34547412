"""`recover --force` can be repeated after a controller crash, also if only etcd has the current control state."""

import base64
import contextlib
import http.client
import http.server
import json
import re
import signal
import threading
import time

from bench.local_cluster import MIB, open_processes, wait_until
from cluster_control import CONTROLLERS, list_holder_machines, start_command
from known_defect import assert_promise
from volume_io import make_data, write_volume


@contextlib.contextmanager
def run_etcd_proxy(endpoint, observe_transaction):
    """Yields its URL. It calls `observe_transaction(request)` after etcd's reply, before it passes that on."""
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            with contextlib.closing(http.client.HTTPConnection(endpoint.removeprefix("http://"))) as connection:
                connection.request("POST", self.path, body)
                reply = connection.getresponse()
                content = reply.read()
            if self.path.endswith("/txn"):
                observe_transaction(json.loads(body))
            self.send_response(reply.status)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

        def log_message(self, *_):
            pass

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.handle_error = lambda *_: None  # The killed controller resets its connections.
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def changes_control_state(transaction):
    return any(base64.b64decode(request.get("key", "")).startswith(b"strew/state/")
               for operation in transaction.get("success", [])
               for kind, request in operation.items() if kind != "request_range")


def interrupt_forced_recovery(cluster):
    """Kills the only controller after the first transaction of the recovery that changes the control state."""
    is_armed, is_interrupted = threading.Event(), threading.Event()

    def observe_transaction(transaction):
        if is_armed.is_set() and changes_control_state(transaction):
            controller.send_signal(signal.SIGKILL)
            is_interrupted.set()

    config_text = cluster.config_path.read_text()
    with run_etcd_proxy(cluster.cluster_settings["etcd_endpoints"][0], observe_transaction) as url:
        cluster.config_path.write_text(re.sub(r"etcd_endpoints = \[[^]]*]", f'etcd_endpoints = ["{url}"]', config_text))
        cluster.start_processes(["controller0"])
        wait_until(lambda: "strew recover" in cluster.try_command("status").stdout, "status recommends a recovery")
        with open_processes(["controller0"], cluster.get_pids) as controller:
            is_armed.set()
            with start_command(cluster, "recover", "--force"):
                assert is_interrupted.wait(120), "the recovery has changed nothing in etcd"
            is_armed.clear()
            controller.wait_for_exit()
    cluster.config_path.write_text(config_text)


def test_forced_recovery_from_etcd_survives_a_controller_crash(start_cluster):
    cluster = start_cluster(machine_count=24, disk_size_bytes=128 * MIB)
    cluster.create_volume("db", 16 * MIB)
    write_volume(cluster, "db", make_data("acknowledged"))
    cluster.wait_for_health("ok")
    holders = list_holder_machines(cluster)
    cluster.kill_processes(holders[:7])
    cluster.run_command("volume", "create", "new", "--size", 16 * MIB)
    time.sleep(1)  # The other 5 holders store that version.
    cluster.kill_processes([*CONTROLLERS, *holders[7:]])
    cluster.start_processes(holders[:7])

    interrupt_forced_recovery(cluster)
    cluster.start_processes(CONTROLLERS)
    result = cluster.try_command("recover", "--force")
    assert_promise(result.returncode == 0, f"the repeated recovery failed: {result.stderr}")
    names = [volume["name"] for volume in cluster.api.get("/v1/volumes")]
    assert_promise(names == ["db", "new"], f"the volumes after the recovery are {names}")
