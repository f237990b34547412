"""A blocking NBD client with simple replies, for scripts that control when replies are read."""

import socket
import struct
from urllib.parse import parse_qs, unquote, urlsplit

READ, WRITE, DISCONNECT = 0, 1, 2


def connect_raw(uri):
    target = urlsplit(uri)
    if target.scheme == "nbd+unix":
        connection = socket.socket(socket.AF_UNIX)
        connection.connect(parse_qs(target.query)["socket"][0])
    else:
        connection = socket.create_connection((target.hostname, target.port))
    name = unquote(target.path[1:]).encode()
    connection.recv(18, socket.MSG_WAITALL)
    connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name)
    assert len(connection.recv(10, socket.MSG_WAITALL)) == 10, f"the export {name} was refused"
    connection.settimeout(60)
    return connection


def encode_request(command, cookie=0, offset=0, size_bytes=0):
    return struct.pack(">IHHQQI", 0x25609513, 0, command, cookie, offset, size_bytes)
