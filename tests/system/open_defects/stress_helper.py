"""An HTTP API client, a pipelined NBD client and process metrics for the stress scripts."""

import http.client
import json
import re
import socket
import struct
import threading
import time
from urllib.parse import parse_qs, unquote, urlsplit

READ, WRITE, DISCONNECT, TRIM = 0, 1, 2, 4
BLOCK_BYTES = 4096
START_TIME = time.monotonic()


def log(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def make_block(*numbers):
    return struct.pack("<4Q", *numbers, *[0] * (4 - len(numbers))) * (BLOCK_BYTES // 32)


def get_processor_seconds(pid):
    with open(f"/proc/{pid}/stat") as stat:
        fields = stat.read().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / 100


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

    def request(self, method, path, body=None):
        status, reply = self.try_request(method, path, body)
        if status == 0:
            status, reply = self.try_request(method, path, body)
        if status // 100 != 2:
            raise RuntimeError(f"{method} {path} returned {status}: {reply}")
        return reply


class PipelinedNbdClient:
    def __init__(self, uri, export_name=None, timeout_seconds=120):
        target = urlsplit(uri)
        name = (export_name or unquote(target.path.removeprefix("/"))).encode()
        if target.scheme == "nbd+unix":
            self.socket = socket.socket(socket.AF_UNIX)
            address = parse_qs(target.query)["socket"][0]
        else:
            self.socket = socket.socket()
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            address = (target.hostname, target.port)
        try:
            self.socket.connect(address)
            self.socket.settimeout(timeout_seconds)
            self.reader = self.socket.makefile("rb")
            self.receive_bytes(18)
            self.socket.sendall(struct.pack(">I8sIII", 3, b"IHAVEOPT", 7, len(name) + 6, len(name)) + name + bytes(2))
            while True:
                reply_type, size_bytes = struct.unpack(">12xII", self.receive_bytes(20))
                payload = self.receive_bytes(size_bytes)
                if reply_type >> 31:
                    raise ConnectionRefusedError(payload.decode())
                if reply_type == 1:
                    break
        except OSError:
            self.socket.close()
            raise

    def receive_bytes(self, size_bytes):
        data = self.reader.read(size_bytes)
        if len(data) < size_bytes:
            raise ConnectionResetError("the gateway closed the connection")
        return data

    def run_requests(self, requests, depth=64):
        """Each request is (command, offset, size_bytes or data). Returns for each its errno, or the data of a read."""
        results = [None] * len(requests)
        sent_count = received_count = 0
        while received_count < len(requests):
            if sent_count - received_count <= depth // 2:
                parts = []
                while sent_count < len(requests) and sent_count - received_count < depth:
                    command, offset, value = requests[sent_count]
                    size_bytes = len(value) if command == WRITE else value
                    parts.append(struct.pack(">IHHQQI", 0x25609513, 0, command, sent_count, offset, size_bytes))
                    if command == WRITE:
                        parts.append(value)
                    sent_count += 1
                if parts:
                    self.socket.sendall(b"".join(parts))
            error_number, index = struct.unpack(">4xIQ", self.receive_bytes(16))
            command, _, value = requests[index]
            results[index] = self.receive_bytes(value) if command == READ and not error_number else error_number
            received_count += 1
        return results

    def write(self, offset, data):
        return self.run_requests([(WRITE, offset, data)])[0]

    def read(self, offset, size_bytes):
        return self.run_requests([(READ, offset, size_bytes)])[0]

    def trim(self, offset, size_bytes):
        return self.run_requests([(TRIM, offset, size_bytes)])[0]

    def close(self):
        try:
            self.socket.sendall(struct.pack(">IHHQQI", 0x25609513, 0, DISCONNECT, 0, 0, 0))
        except OSError:
            pass
        self.reader.close()
        self.socket.close()
