"""An HTTP client for the API of a local cluster, with one persistent connection per instance."""

import http.client
import json
import os
import subprocess
import tomllib

from cluster_helper import STREW


class ApiClient:
    def __init__(self, cluster, token=None, controller_index=0):
        config = tomllib.loads((cluster.directory / "strew.toml").read_text())
        self.address = config["cluster"]["api_addresses"][controller_index]
        self.token = token or cluster.run_command("api-token")
        self.connection = http.client.HTTPConnection(self.address, timeout=60)

    def send_request(self, method, path, body=None):
        """Return the HTTP status and the decoded body."""
        try:
            self.connection.request(
                method, path, None if body is None else json.dumps(body), {"Authorization": f"Bearer {self.token}"}
            )
            response = self.connection.getresponse()
            text = response.read().decode()
        except (OSError, http.client.HTTPException):
            self.connection.close()
            raise
        return response.status, json.loads(text) if text[:1] in ("{", "[") else text

    def run_request(self, method, path, body=None):
        status, reply = self.send_request(method, path, body)
        if status != 200:
            raise RuntimeError(f"{method} {path} returned {status}: {reply}")
        return reply


def create_tenant(cluster, tenant_name, *quota_options):
    """Return a token of the role `volumes` for the new tenant."""
    cluster.run_command("tenant", "create", tenant_name, *quota_options)
    return cluster.run_command("token", "create", f"{tenant_name}-portal", "--role", "volumes", "--tenant", tenant_name)


def try_command_with_token(cluster, token, *arguments, **options):
    environment = dict(os.environ, STREW_CONFIG=str(cluster.directory / "strew.toml"), STREW_TOKEN=token)
    return subprocess.run(
        [STREW, *map(str, arguments)], env=environment, capture_output=True, text=True, timeout=200, **options
    )
