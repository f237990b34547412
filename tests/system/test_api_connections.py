"""The API keeps a connection open for further requests, unless it cannot be sure where one ends."""

import contextlib
import http.client
import json
import re
import socket
import ssl
import time

from bench.local_cluster import MIB, wait_until

MIN_DELAYED_ACK_SECONDS = 0.04


def test_https_connection_carries_changes_and_refusals_without_delayed_acknowledgements(start_cluster):
    cluster = start_cluster(settings=["cluster.encryption=always"])
    context = ssl.create_default_context(cadata=cluster.run_command("ca-certificate"))
    token = cluster.run_command("token", "create", "portal", "--role", "volumes").strip()

    def send_request(method, path, body=None):
        connection.request(method, path, body and json.dumps(body).encode(), {"Authorization": f"Bearer {token}"})
        response = connection.getresponse()
        assert json.load(response) is not None and connection.sock is first_socket
        return response.status

    def measure_change_seconds():
        start_time = time.monotonic()
        assert send_request("DELETE", "/v1/trash") == 200
        return time.monotonic() - start_time

    address = cluster.cluster_settings["api_addresses"][0]
    with contextlib.closing(http.client.HTTPSConnection(address, context=context)) as connection:
        connection.connect()
        first_socket = connection.sock
        for index in range(20):
            assert send_request("POST", "/v1/volumes", {"name": f"vm{index}", "size_bytes": MIB}) == 200
            assert send_request("POST", "/v1/volumes", {"name": "x" * 5000}) == 400
            assert send_request("GET", "/v1/volumes/absent") == 404
        # A load on the host can slow down most requests, but a delayed acknowledgement would slow down all of a series.
        wait_until(lambda: min(measure_change_seconds() for _ in range(20)) < 0.9 * MIN_DELAYED_ACK_SECONDS,
                   "a change takes under 36 ms")
        cluster.run_command("token", "revoke", "portal")
        assert send_request("GET", "/v1/volumes") == 401


def test_bytes_after_a_request_of_uncertain_length_are_not_a_request(cluster):
    host, port = cluster.cluster_settings["api_addresses"][0].rsplit(":", 1)
    authorization = f"Authorization: Bearer {cluster.api_token}\r\n"
    last_request = f"GET /v1/ping HTTP/1.1\r\n{authorization}Connection: close\r\n\r\n"

    def list_statuses(request):
        with socket.create_connection((host, int(port)), timeout=60) as connection:
            connection.sendall((request + last_request).encode())
            return [int(status) for status in re.findall(rb"HTTP/1\.1 (\d+)", connection.makefile("rb").read())]

    creation = '{"name": "vm", "size_bytes": 512}'
    post = f"POST /v1/volumes HTTP/1.1\r\n{authorization}"
    assert list_statuses(f"{post}Content-Length: {len(creation)}\r\n\r\n{creation}" * 2) == [200, 409, 200]
    # A refused body is skipped.
    assert list_statuses(f"POST / HTTP/1.1\r\nContent-Length: {len(last_request)}\r\n\r\n{last_request}") == [401, 200]
    for fields in ("Transfer-Encoding: chunked", "Content-Length: 1000000", "Content-Length: -1", "Content-Length : 5",
                   "Content-Length: 0\r\nContent-Length: 5", "Connection: Close"):
        assert len(list_statuses(f"{post}{fields}\r\n\r\n")) == 1, fields
    assert list_statuses(f"GET /v1/ping HTTP/1.0\r\n{authorization}\r\n") == [200]


def test_range_header_does_not_multiply_a_response(cluster):
    def fetch_script(header):
        host, port = cluster.cluster_settings["api_addresses"][0].split(":")
        with socket.create_connection((host, int(port))) as connection:
            connection.sendall(f"GET /dashboard.js HTTP/1.1\r\n{header}Connection: close\r\n\r\n".encode())
            return connection.makefile("rb").read()

    expected_response = fetch_script("")
    assert expected_response.startswith(b"HTTP/1.1 200")
    ranges = "bytes=" + ",".join(["0-"] * 100)
    for header in (f"Range: {ranges}\r\n", f"rAnGe:{ranges}\r\nRange: {ranges}\r\n", f"A: b\nRange: {ranges}\r\n"):
        assert len(fetch_script(header)) == len(expected_response)
