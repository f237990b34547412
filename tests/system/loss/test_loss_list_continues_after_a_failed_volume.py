"""`loss list --json` completes the ranges of every volume whose gateway answers, also after one that does not."""

import json
import subprocess
from http.server import BaseHTTPRequestHandler, HTTPServer
from threading import Thread

from support import run_tool

ALL_RANGES = [{"offset": index * 8192, "size_bytes": 4096} for index in range(300)]
LOSSES = [{"volume": name, "ranges": ALL_RANGES[:256], "truncated_fields": ["ranges"]} for name in ("vm1", "vm2")]


class LossHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, body = {
            "/v1/losses": (200, LOSSES),
            "/v1/losses/vm1": (409, {"error": "the ranges of volume vm1 cannot be listed"}),
            "/v1/losses/vm2": (200, {"ranges": ALL_RANGES, "has_more": False})}.get(self.path.split("?")[0], (200, {}))
        text = json.dumps(body)
        self.wfile.write(f"HTTP/1.0 {status} -\r\nContent-Length: {len(text)}\r\n\r\n{text}".encode())


def test_later_volumes_are_complete(strew_binary, tmp_path):
    run_tool(strew_binary, "init", tmp_path / "config", "--controllers", "127.0.0.1")
    config_path = tmp_path / "config" / "strew.toml"
    with HTTPServer(("127.0.0.1", 0), LossHandler) as server:
        config_path.write_text(config_path.read_text().replace(":7701", f":{server.server_port}"))
        Thread(target=server.serve_forever).start()
        try:
            result = subprocess.run([strew_binary, "--config", config_path, "loss", "list", "--json"],
                                    capture_output=True, text=True)
        finally:
            server.shutdown()
    assert result.returncode == 1 and "volume vm1 cannot be listed" in result.stderr
    assert json.loads(result.stdout) == [LOSSES[0], {"volume": "vm2", "ranges": ALL_RANGES, "truncated_fields": []}]
