"""A controller dies between a command's ping and its request."""

import re
from http.server import BaseHTTPRequestHandler, HTTPServer
from threading import Thread

from support import assert_refused


class PingOnlyHandler(BaseHTTPRequestHandler):
    """Closes the connection of every other request without a response."""

    def do_GET(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.path.endswith("/ping"):
            self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: 2\r\n\r\n{}")

    do_POST = do_GET


def test_only_queries_are_repeated_at_the_next_controller(cluster):
    config = cluster.config_path.read_text()
    with HTTPServer(("127.0.0.1", 0), PingOnlyHandler) as server:
        Thread(target=server.serve_forever).start()
        try:
            cluster.config_path.write_text(
                re.sub(r"api_addresses = \[", rf'\g<0>"127.0.0.1:{server.server_port}", ', config))
            assert_refused(cluster, f":{server.server_port}/v1/volumes", "volume", "create", "sample", "--size", "1MiB")
            assert "sample" not in cluster.run_command("volume", "list")
        finally:
            cluster.config_path.write_text(config)
            server.shutdown()
