"""An NVMe/TCP host that sends one PDU at a time, valid or not. It shares no code with the target."""

import base64
import hmac
import os
import socket
import struct

HOST_NQN = "nqn.2014-08.org.nvmexpress:uuid:11111111-2222-3333-4444-555555555555"
SECTOR_BYTES = 512
INITIALIZE, TERMINATION, COMMAND, RESPONSE, HOST_DATA, CONTROLLER_DATA, READY_TO_TRANSFER = 0, 3, 4, 5, 6, 7, 9
FLUSH, WRITE, READ, WRITE_ZEROES, DISCARD, IDENTIFY, FABRICS = 0, 1, 2, 8, 9, 6, 0x7f
INVALID_HOST, AUTHENTICATION_REQUIRED, PATH_ERROR = 0x4184, 0x4191, 0x300
AUTHENTICATION_REQUIRED_BIT = 1 << 17


class CommandFailure(Exception):
    def __init__(self, status):
        super().__init__(f"status {status:#x}")
        self.status = status


class AuthenticationFailure(Exception):
    pass


def compute_crc32c(data):
    crc = 0xffffffff
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82f63b78 if crc & 1 else 0)
    return struct.pack("<I", crc ^ 0xffffffff)


def attach_host(cluster, volume_name, *options, host_nqn=HOST_NQN):
    return cluster.query_object("volume", "attach", volume_name, "--host", host_nqn, *options)


def receive_exactly(connection, size_bytes):
    data = b""
    while len(data) < size_bytes:
        if not (piece := connection.recv(size_bytes - len(data))):
            raise ConnectionError("the connection is closed")
        data += piece
    return data


def receive_raw_pdu(connection):
    header = receive_exactly(connection, 8)
    return header + receive_exactly(connection, struct.unpack_from("<I", header, 4)[0] - 8)


def make_command(opcode, data_bytes=0, dwords=(), namespace_id=1, is_in_capsule=False, command_id=7):
    """`dwords` start at dword 10."""
    return struct.pack("<BBHI24xI3xB6I", opcode, 0x40, command_id, namespace_id, data_bytes,
                       0x01 if is_in_capsule else 0x5a, *dwords, *[0] * (6 - len(dwords)))


def make_io_command(opcode, offset, size_bytes, **options):
    sector = offset // SECTOR_BYTES
    return make_command(opcode, size_bytes, (sector & 0xffffffff, sector >> 32, size_bytes // SECTOR_BYTES - 1),
                        **options)


class Queue:
    """One connection, after its initialization."""

    def __init__(self, portal, has_digests=False, alignment_index=0):
        host, port = portal.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), timeout=120)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.has_digests = has_digests
        self.alignment_bytes = 4 * (alignment_index + 1)
        self.socket.sendall(struct.pack("<BBBBIHBB116x", INITIALIZE, 0, 128, 0, 128, 0, alignment_index,
                                        3 * has_digests))
        self.max_data_bytes = struct.unpack_from("<I", receive_raw_pdu(self.socket), 12)[0]

    def encode_pdu(self, pdu_type, body, data=b""):
        digest_bytes = 4 * self.has_digests
        header_end = 8 + len(body) + digest_bytes
        header = struct.pack("<BBBBI", pdu_type, self.has_digests * (3 if data else 1), 8 + len(body),
                             header_end if data else 0, header_end + (len(data) + digest_bytes if data else 0)) + body
        if not self.has_digests:
            return header + data
        return header + compute_crc32c(header) + (data + compute_crc32c(data) if data else b"")

    def send_pdu(self, pdu_type, body, data=b""):
        self.socket.sendall(self.encode_pdu(pdu_type, body, data))

    def receive_pdu(self):
        """Returns its type, the rest of its header, and its data."""
        pdu = receive_raw_pdu(self.socket)
        pdu_type, flags, header_bytes, data_offset = pdu[:4]
        assert data_offset % self.alignment_bytes == 0
        data = pdu[data_offset:len(pdu) - 4 * self.has_digests] if data_offset else b""
        if self.has_digests and pdu_type != TERMINATION:
            assert flags & 1 and pdu[header_bytes:header_bytes + 4] == compute_crc32c(pdu[:header_bytes])
            assert not data or pdu[-4:] == compute_crc32c(data)
        return pdu_type, pdu[8:header_bytes], data

    def receive_transfer_request(self):
        pdu_type, body, _ = self.receive_pdu()
        assert pdu_type == READY_TO_TRANSFER
        return body

    def encode_data(self, request, data):
        """Answers the R2T `request` from the whole `data` of its command."""
        command_id, tag, start, size_bytes = struct.unpack_from("<HHII", request)
        pieces = {offset: data[offset:min(offset + self.max_data_bytes, start + size_bytes)]
                  for offset in range(start, start + size_bytes, self.max_data_bytes)}
        return b"".join(self.encode_pdu(HOST_DATA, struct.pack("<HHII4x", command_id, tag, offset, len(piece)), piece)
                        for offset, piece in pieces.items())

    def finish_command(self, data=b""):
        """Returns the result and the data of the one outstanding command."""
        received = b""
        while True:
            pdu_type, body, piece = self.receive_pdu()
            received += piece
            if pdu_type == READY_TO_TRANSFER:
                self.socket.sendall(self.encode_data(body, data))
            elif pdu_type != CONTROLLER_DATA:
                assert pdu_type == RESPONSE, f"PDU type {pdu_type}: {body.hex()}"
                result, status = struct.unpack("<Q6xH", body)
                if status:
                    raise CommandFailure(status >> 1)
                return result, received

    def run_command(self, command, data=b""):
        self.send_pdu(COMMAND, command, data if command[39] == 0x01 else b"")
        return self.finish_command(data)

    def send_connect(self, attachment, queue_id=0, controller_id=0xffff, keep_alive_ms=0, is_in_capsule=True):
        data = struct.pack("<16xH238x256s256s256x", controller_id, attachment["subsystem_nqn"].encode(),
                           attachment["host_nqn"].encode())
        command = make_command(FABRICS, len(data), (queue_id << 16, 127, keep_alive_ms), 1, is_in_capsule)
        return self.run_command(command, data)[0]

    def send_chap_message(self, message):
        self.run_command(make_command(FABRICS, len(message), (0xe9010100, len(message)), 5, True), message)

    def reject_controller(self):
        self.send_chap_message(struct.pack("<BB2xHBB", 0, 0xf0, 9, 1, 1))

    def exchange_chap_messages(self, message):
        self.send_chap_message(message)
        reply = self.run_command(make_command(FABRICS, 256, (0xe9010100, 256), 6))[1]
        if reply[:2] == b"\x00\xf1":
            raise AuthenticationFailure(reply[7])
        return reply

    def authenticate(self, attachment):
        """Both sides prove their secrets."""
        def compute_response(secret_field, challenge, sequence, *names):
            key = base64.b64decode(attachment[secret_field].split(":")[2])[:-4]
            return hmac.digest(key, challenge + sequence + b"\x09\0\0" + "{}{}\0{}".format(*names).encode(), "sha256")

        host_nqn, subsystem_nqn = attachment["host_nqn"], attachment["subsystem_nqn"]
        challenge = self.exchange_chap_messages(struct.pack("<4xHxBBxBBB59x", 9, 1, 1, 1, 1, 1))
        response = compute_response("dhchap_secret", challenge[16:48], challenge[12:16], "HostHost", host_nqn,
                                    subsystem_nqn)
        own_challenge = os.urandom(32)
        success = self.exchange_chap_messages(struct.pack("<BB2xHBxB3xI", 1, 2, 9, 32, 1, 5) + response + own_challenge)
        assert success[16:48] == compute_response("dhchap_controller_secret", own_challenge, struct.pack("<I", 5),
                                                  "Controller", subsystem_nqn, host_nqn)

    def connect(self, attachment, *arguments, **options):
        """Returns the controller ID."""
        result = self.send_connect(attachment, *arguments, **options)
        if result & AUTHENTICATION_REQUIRED_BIT:
            self.authenticate(attachment)
        return result & 0xffff

    def wait_for_close(self):
        """Returns what the target sent before."""
        received = b""
        try:
            while piece := self.socket.recv(1 << 20):
                received += piece
        except ConnectionResetError:
            pass
        return received


class Path:
    """A controller with one I/O queue."""

    def __init__(self, attachment, portal_index=0, keep_alive_ms=0, **options):
        self.admin = Queue(attachment["portals"][portal_index], **options)
        self.controller_id = self.admin.connect(attachment, keep_alive_ms=keep_alive_ms)
        self.admin.run_command(make_command(FABRICS, dwords=(0, 0x14, 1), namespace_id=0))
        self.io = Queue(attachment["portals"][portal_index], **options)
        self.io.connect(attachment, 1, self.controller_id, is_in_capsule=False)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.io.socket.close()
        self.admin.socket.close()

    def get_size_bytes(self):
        return struct.unpack_from("<Q", self.admin.run_command(make_command(IDENTIFY, 4096))[1])[0] * SECTOR_BYTES

    def read(self, offset, size_bytes):
        return self.io.run_command(make_io_command(READ, offset, size_bytes))[1]

    def write(self, offset, data):
        """Repeats the command after a path error, as Linux does."""
        while True:
            try:
                return self.io.run_command(make_io_command(WRITE, offset, len(data)), data)
            except CommandFailure as failure:
                if failure.status != PATH_ERROR:
                    raise

    def discard(self, *ranges):
        data = b"".join(struct.pack("<IIQ", 0, size // SECTOR_BYTES, offset // SECTOR_BYTES) for offset, size in ranges)
        self.io.run_command(make_command(DISCARD, len(data), (len(ranges) - 1, 4)), data)
