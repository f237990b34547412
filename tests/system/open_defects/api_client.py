"""A client of the HTTP API of a local cluster."""

import http.client
import json
import re
import threading


class ApiClient:
    """Keeps one HTTP connection for each thread."""

    def __init__(self, cluster, token=None):
        config = (cluster.directory / "strew.toml").read_text()
        self.addresses = re.findall(r"[\d.]+:\d+", re.search(r"api_addresses\s*=\s*\[(.*?)\]", config, re.S)[1])
        self.token = token or cluster.run_command("api-token")
        self.local = threading.local()
        self.address_index = 0

    def try_request(self, method, path, body=None):
        """Returns the HTTP status, or 0 after a connection error, and the reply."""
        try:
            if getattr(self.local, "connection", None) is None:
                address = self.addresses[self.address_index % len(self.addresses)]
                self.local.connection = http.client.HTTPConnection(address, timeout=60)
            self.local.connection.request(
                method, path, None if body is None else json.dumps(body), {"Authorization": f"Bearer {self.token}"}
            )
            response = self.local.connection.getresponse()
            text = response.read()
            return response.status, json.loads(text) if text[:1] in (b"{", b"[") else text
        except (OSError, http.client.HTTPException) as error:
            self.local.connection = None
            self.address_index += 1
            return 0, repr(error)
