"""An NBD client without a library, for tests that control what is in its socket's buffers."""

import contextlib
import socket
import struct
from urllib.parse import urlsplit

READ, WRITE, DISCONNECT, TRIM = 0, 1, 2, 4


def encode_request(command, cookie, offset, size_bytes):
    return struct.pack(">IHHQQI", 0x25609513, 0, command, cookie, offset, size_bytes)


class RawNbdClient:
    def __init__(self, uri, timeout_seconds=120):
        target = urlsplit(uri)
        export_name = target.path.removeprefix("/").encode()
        self._read_sizes = {}
        self._next_cookie = 0
        self.socket = socket.create_connection((target.hostname, target.port), timeout_seconds)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        try:
            self._receive_bytes(18)
            # The client flags FIXED_NEWSTYLE and NO_ZEROES, then NBD_OPT_EXPORT_NAME.
            self.socket.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(export_name)) + export_name)
            self._receive_bytes(10)
        except OSError:
            self.close()
            raise

    def send_request(self, command, offset, size_bytes, payload=b""):
        """Returns the request's cookie."""
        cookie = self._next_cookie = self._next_cookie + 1
        self._read_sizes[cookie] = size_bytes if command == READ else 0
        self.socket.sendall(encode_request(command, cookie, offset, size_bytes))
        self.socket.sendall(payload)
        return cookie

    def send_write(self, offset, data):
        return self.send_request(WRITE, offset, len(data), data)

    @contextlib.contextmanager
    def cork_socket(self):
        """The requests of the `with` block arrive together, so that they share a journal batch."""
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        yield
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)

    def receive_reply(self):
        """Returns the cookie and the errno, and discards the data."""
        error_number, cookie = struct.unpack(">4xIQ", self._receive_bytes(16))
        read_bytes = self._read_sizes.pop(cookie)
        self._receive_bytes(0 if error_number else read_bytes)
        return cookie, error_number

    def close(self):
        self.socket.close()

    def _receive_bytes(self, size_bytes):
        data = bytearray()
        while len(data) < size_bytes:
            if not (piece := self.socket.recv(size_bytes - len(data))):
                raise ConnectionResetError(f"the connection closed after {len(data)} of {size_bytes} bytes")
            data += piece
        return data
