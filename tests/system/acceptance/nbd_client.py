"""A pipelining NBD client on asyncio. It uses only the standard library, so that it runs on any machine."""

import asyncio
import errno
import itertools
import socket
import struct

COMMANDS = {"read": 0, "write": 1, "disconnect": 2, "flush": 3, "trim": 4, "zero": 6}
FLAG_FUA = 1
OPTION_MAGIC = 0x49484156454F5054
OPTION_GO = 7
OPTION_REPLY_ACK = 1
OPTION_REPLY_ERROR_BIT = 1 << 31
REQUEST_MAGIC = 0x25609513
REPLY_MAGIC = 0x67446698
TIMEOUT_SECONDS = 150


async def negotiate_export(reader, writer, export_name):
    await reader.readexactly(18)
    option = struct.pack(">I", len(export_name)) + export_name.encode() + struct.pack(">H", 0)
    writer.write(struct.pack(">IQII", 3, OPTION_MAGIC, OPTION_GO, len(option)) + option)
    while True:
        _, _, reply_type, length = struct.unpack(">QIII", await reader.readexactly(20))
        payload = await reader.readexactly(length)
        if reply_type & OPTION_REPLY_ERROR_BIT:
            raise ConnectionError(f"NBD_OPT_GO failed: {payload.decode(errors='replace')}")
        if reply_type == OPTION_REPLY_ACK:
            return


async def open_connection(address, export_name):
    host, port = address.rsplit(":", 1)
    reader, writer = await asyncio.open_connection(host, int(port), limit=1 << 22)
    # A machine that lost power resets its connections only when it receives a segment.
    tcp_socket = writer.get_extra_info("socket")
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option, value in ((socket.TCP_KEEPIDLE, 1), (socket.TCP_KEEPINTVL, 1), (socket.TCP_KEEPCNT, 120)):
        tcp_socket.setsockopt(socket.IPPROTO_TCP, option, value)
    try:
        await asyncio.wait_for(negotiate_export(reader, writer, export_name), TIMEOUT_SECONDS)
    except (OSError, EOFError):
        writer.close()
        raise
    return Connection(reader, writer)


class Connection:
    """A result is "ok", an errno name, "closed" (by the server), "timeout" (in the client) or "malformed"."""

    def __init__(self, reader, writer):
        self.is_open = True
        self._reader, self._writer = reader, writer
        self._cookies = itertools.count()
        self._pending = {}
        self._receiver = asyncio.create_task(self._receive_replies())

    async def send_request(self, command, offset, length, payload=b"", flags=0):
        """Returns the result and the data."""
        if not self.is_open:
            return "closed", b""
        cookie, loop = next(self._cookies), asyncio.get_running_loop()
        reply = loop.create_future()
        self._pending[cookie] = (reply, length if command == "read" else 0)
        header = struct.pack(">IHHQQI", REQUEST_MAGIC, flags, COMMANDS[command], cookie, offset, length)
        self._writer.write(header + payload)
        timer = loop.call_later(TIMEOUT_SECONDS, self._abort, "timeout")
        await reply
        timer.cancel()
        return reply.result()

    def close(self):
        if self.is_open:
            self._writer.write(struct.pack(">IHHQQI", REQUEST_MAGIC, 0, COMMANDS["disconnect"], 0, 0, 0))
        self._abort("timeout")

    async def _receive_replies(self):
        try:
            while True:
                magic, error, cookie = struct.unpack(">IIQ", await self._reader.readexactly(16))
                if magic != REPLY_MAGIC or cookie not in self._pending:
                    return self._abort("malformed")
                data = b"" if error else await self._reader.readexactly(self._pending[cookie][1])
                self._pending.pop(cookie)[0].set_result((errno.errorcode[error] if error else "ok", data))
        except (ConnectionError, EOFError):
            self._abort("closed")
        except OSError:
            self._abort("timeout")

    def _abort(self, result):
        self.is_open = False
        self._receiver.cancel()
        self._writer.close()
        while self._pending:
            self._pending.popitem()[1][0].set_result((result, b""))
