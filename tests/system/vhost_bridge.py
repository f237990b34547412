"""Runs NBD clients over vhost-user: an NBD server that passes each request to a gateway's virtio queue.

With STREW_TEST_FRONTEND=vhost, every test client connects to a bridge instead of its gateway. A bridge holds one
vhost-user connection for each NBD connection, closes each when the other closes, and never repeats a request.
"""

import contextlib
import dataclasses
import errno
import fcntl
import json
import mmap
import os
import select
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit

from bench.local_cluster import MIB, REPOSITORY_ROOT, LocalCluster

USES_VHOST = os.environ.get("STREW_TEST_FRONTEND") == "vhost"
# Each attempt to connect takes a process and an ephemeral port, so a client must not retry at full speed.
REFUSAL_DELAY_SECONDS = 0.1

# The layout of the shared memory. Each head has a table of 3 descriptors, a header, a status and a payload.
QUEUE_SIZE = 1024
AVAILABLE_ADDRESS, USED_ADDRESS, TABLES_ADDRESS, PAYLOADS_ADDRESS = 0x4000, 0x5000, 0x8000, MIB
TABLE_BYTES, HEADER_OFFSET, STATUS_OFFSET, MAX_PAYLOAD_BYTES = 128, 48, 64, 32 * MIB
MEMORY_BYTES = PAYLOADS_ADDRESS + QUEUE_SIZE * MAX_PAYLOAD_BYTES  # Sparse.
SECTOR_BYTES = 512
HAS_NEXT, IS_WRITABLE, IS_INDIRECT = 1, 2, 4
VIRTIO_READ, VIRTIO_WRITE, VIRTIO_FLUSH, VIRTIO_DISCARD, VIRTIO_WRITE_ZEROES = 0, 1, 4, 11, 13
SET_FEATURES, SET_MEMORY_TABLE, SET_RING_SIZE, SET_RING_ADDRESSES, SET_RING_KICK, SET_RING_CALL = 2, 5, 8, 9, 12, 13
SET_PROTOCOL_FEATURES, SET_RING_ENABLE, GET_CONFIG = 16, 18, 24
FEATURES = 1 << 28 | 1 << 30 | 1 << 32  # INDIRECT_DESC, PROTOCOL_FEATURES and VERSION_1.
CONFIG_PROTOCOL_FEATURE = 1 << 9

NBD_OPTION_GO, NBD_DISCONNECT = 7, 2
NBD_REPLY_ACK, NBD_REPLY_INFO, NBD_REPLY_UNSUPPORTED, NBD_REPLY_UNKNOWN = 1, 3, 1 << 31 | 1, 1 << 31 | 6
NBD_FLAGS = 1 | 1 << 2 | 1 << 3 | 1 << 5 | 1 << 6 | 1 << 8  # Flush, FUA, trim, write-zeroes and multi-conn.
VIRTIO_TYPES = {0: VIRTIO_READ, 1: VIRTIO_WRITE, 3: VIRTIO_FLUSH, 4: VIRTIO_DISCARD, 6: VIRTIO_WRITE_ZEROES}


def receive_bytes(connection, size_bytes):
    data = connection.recv(size_bytes, socket.MSG_WAITALL)
    if len(data) < size_bytes:
        raise ConnectionResetError(f"the connection closed after {len(data)} of {size_bytes} bytes")
    return data


class BlockDevice:
    """The driver of one virtqueue."""

    def __init__(self, socket_path):
        self._memory_file = memory_file = os.memfd_create("guest", os.MFD_ALLOW_SEALING)
        os.ftruncate(memory_file, MEMORY_BYTES)
        fcntl.fcntl(memory_file, fcntl.F_ADD_SEALS, fcntl.F_SEAL_SHRINK)
        self._memory = mmap.mmap(memory_file, MEMORY_BYTES)
        self._words = memoryview(self._memory).cast("H")  # Its accesses are single loads and stores.
        self._kick_event, self.call_event = os.eventfd(0), os.eventfd(0)
        self._free_heads = list(reversed(range(QUEUE_SIZE)))
        self._head_permits = threading.Semaphore(QUEUE_SIZE)
        self._requests = {}
        self._used_index = 0
        self.open_connection(socket_path)

    def open_connection(self, socket_path):
        """The queue outlives a connection, as a guest's does."""
        self.connection = socket.socket(socket.AF_UNIX)
        self.connection.connect(socket_path)
        self._send_message(SET_PROTOCOL_FEATURES, struct.pack("<Q", CONFIG_PROTOCOL_FEATURE))
        self._send_message(SET_FEATURES, struct.pack("<Q", FEATURES))
        self._send_message(SET_MEMORY_TABLE, struct.pack("<5Q", 1, 0, MEMORY_BYTES, 0, 0), self._memory_file)
        self._send_message(SET_RING_SIZE, struct.pack("<II", 0, QUEUE_SIZE))
        self._send_message(SET_RING_ADDRESSES, struct.pack("<5Q", 0, 0, USED_ADDRESS, AVAILABLE_ADDRESS, 0))
        self._send_message(SET_RING_CALL, bytes(8), self.call_event)
        self._send_message(SET_RING_KICK, bytes(8), self._kick_event)
        self._send_message(SET_RING_ENABLE, struct.pack("<II", 0, 1))
        self.size_bytes = self.read_size()

    def read_size(self):
        self._send_message(GET_CONFIG, struct.pack("<IIIQ", 0, 8, 0, 0))
        return struct.unpack("<24xQ", receive_bytes(self.connection, 32))[0] * SECTOR_BYTES

    def _send_message(self, message_type, payload, *descriptors):
        socket.send_fds(self.connection, [struct.pack("<III", message_type, 1, len(payload)) + payload], descriptors)

    def submit_request(self, cookie, request_type, offset, payload, read_bytes):
        self._head_permits.acquire()
        head = self._free_heads.pop()
        table, address = TABLES_ADDRESS + head * TABLE_BYTES, PAYLOADS_ADDRESS + head * MAX_PAYLOAD_BYTES
        self._requests[head] = (cookie, table + STATUS_OFFSET, slice(address, address + read_bytes))
        self._memory[address:address + len(payload)] = payload
        struct.pack_into("<QIHH QIHH QIHH IIQ B", self._memory, table,
                         table + HEADER_OFFSET, 16, HAS_NEXT, 1,
                         address, read_bytes or len(payload), HAS_NEXT | (IS_WRITABLE if read_bytes else 0), 2,
                         table + STATUS_OFFSET, 1, IS_WRITABLE, 0,
                         request_type, 0, offset // SECTOR_BYTES, 255)
        struct.pack_into("<QIHH", self._memory, 16 * head, table, HEADER_OFFSET, IS_INDIRECT, 0)
        index = self._words[AVAILABLE_ADDRESS // 2 + 1]
        self._words[AVAILABLE_ADDRESS // 2 + 2 + index % QUEUE_SIZE] = head
        self._words[AVAILABLE_ADDRESS // 2 + 1] = (index + 1) % 65536
        os.eventfd_write(self._kick_event, 1)

    def take_completions(self):
        """Yields the cookie of each completed request, and its data, or None if it failed."""
        while self._used_index != self._words[USED_ADDRESS // 2 + 1]:
            head = self._words[USED_ADDRESS // 2 + 2 + 4 * (self._used_index % QUEUE_SIZE)]
            self._used_index = (self._used_index + 1) % 65536
            cookie, status_address, data_range = self._requests.pop(head)
            yield cookie, None if self._memory[status_address] else self._memory[data_range]
            self._free_heads.append(head)
            self._head_permits.release()


def find_socket_path(binary, cluster_directory, gateway, name):
    """The path of an export name is cached, so that a client can reconnect without controllers."""
    cache_path = Path(cluster_directory) / f"vhost-bridge-{gateway}-{name}"
    if cache_path.is_symlink():
        return os.readlink(cache_path)
    reply = json.loads(subprocess.check_output([binary, "volume", "socket", name, "--gateway", gateway, "--json"],
                                               env={"STREW_CONFIG": f"{cluster_directory}/strew.toml"}))
    if reply["export_name"] == name:
        with contextlib.suppress(FileExistsError):
            cache_path.symlink_to(reply["path"])
    return reply["path"]


def negotiate_export(client, open_device):
    def send_reply(reply_type, payload=b""):
        client.sendall(struct.pack(">QIII", 0x3e889045565a9, option, reply_type, len(payload)) + payload)

    client.sendall(b"NBDMAGICIHAVEOPT\0\3")
    receive_bytes(client, 4)
    while True:
        option, size_bytes = struct.unpack(">8xII", receive_bytes(client, 16))
        payload = receive_bytes(client, size_bytes)
        if option != NBD_OPTION_GO:
            send_reply(NBD_REPLY_UNSUPPORTED)
            continue
        try:
            device = open_device(payload[4:4 + int.from_bytes(payload[:4])].decode())
        except (OSError, subprocess.CalledProcessError) as error:
            time.sleep(REFUSAL_DELAY_SECONDS)
            send_reply(NBD_REPLY_UNKNOWN, str(error).encode())
            continue
        send_reply(NBD_REPLY_INFO, struct.pack(">HQH", 0, device.size_bytes, NBD_FLAGS))
        send_reply(NBD_REPLY_ACK)
        return device


def forward_requests(client, device):
    while True:
        command, cookie, offset, size_bytes = struct.unpack(">6xHQQI", receive_bytes(client, 28))
        if command == NBD_DISCONNECT:
            return
        assert offset % SECTOR_BYTES == size_bytes % SECTOR_BYTES == 0, f"{size_bytes} bytes at {offset} are unaligned"
        request_type = VIRTIO_TYPES[command]
        payload = receive_bytes(client, size_bytes) if request_type == VIRTIO_WRITE else b""
        if request_type in (VIRTIO_DISCARD, VIRTIO_WRITE_ZEROES):
            payload = struct.pack("<QII", offset // SECTOR_BYTES, size_bytes // SECTOR_BYTES, 0)
        device.submit_request(cookie, request_type, offset, payload, size_bytes if request_type == VIRTIO_READ else 0)


def forward_replies(client, device):
    while device.call_event in select.select([device.call_event, device.connection], [], [])[0]:
        os.eventfd_read(device.call_event)
        for cookie, data in device.take_completions():
            client.sendall(struct.pack(">IIQ", 0x67446698, errno.EIO if data is None else 0, cookie) + (data or b""))


def run_until_exit(function, *arguments):
    """Ends the connection's process afterwards, which closes both of its sockets."""
    try:
        with contextlib.suppress(ConnectionError):
            function(*arguments)
    except Exception:
        sys.excepthook(*sys.exc_info())
    os._exit(0)


def serve_client(client, open_device):
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    device = negotiate_export(client, open_device)
    threading.Thread(target=run_until_exit, args=(forward_replies, client, device)).start()
    forward_requests(client, device)


def serve_gateway(listener_descriptor, binary, cluster_directory, gateway):
    """Serves until its standard input closes, and then ends its process group."""
    listener = socket.socket(fileno=int(listener_descriptor))
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    while sys.stdin not in select.select([listener, sys.stdin], [], [])[0]:
        with listener.accept()[0] as client:
            if os.fork() == 0:
                signal.signal(signal.SIGCHLD, signal.SIG_DFL)
                run_until_exit(serve_client, client,
                               lambda name: BlockDevice(find_socket_path(binary, cluster_directory, gateway, name)))
    os.killpg(os.getpid(), signal.SIGKILL)


@dataclasses.dataclass(frozen=True)
class BridgedCluster(LocalCluster):
    bridge_addresses: dict

    def get_nbd_addresses(self):
        return self.bridge_addresses

    def get_uri(self, volume_name, gateway=None):
        path = urlsplit(super().get_uri(volume_name, gateway)).path
        gateway = gateway or "gateway0"
        if gateway in self.get_pids():
            find_socket_path(self.binary, self.directory, gateway, path.removeprefix("/"))
        return f"nbd://{self.bridge_addresses[gateway]}{path}"


@contextlib.contextmanager
def apply_test_frontend(cluster):
    """Yields the cluster, with the URIs and addresses of bridges if STREW_TEST_FRONTEND selects them."""
    with contextlib.ExitStack() as stack:
        addresses = {}
        for gateway in (f"gateway{index}" for index in range(cluster.shape.gateway_count) if USES_VHOST):
            with socket.create_server(("127.0.0.1", 0)) as listener:
                addresses[gateway] = f"127.0.0.1:{listener.getsockname()[1]}"
                stack.enter_context(subprocess.Popen(
                    [sys.executable, "-m", "tests.system.vhost_bridge", str(listener.fileno()), cluster.binary,
                     cluster.directory, gateway],
                    cwd=REPOSITORY_ROOT, stdin=subprocess.PIPE, pass_fds=[listener.fileno()], start_new_session=True))
        fields = (cluster.binary, cluster.directory, cluster.shape, cluster.base_port)
        yield BridgedCluster(*fields, addresses) if USES_VHOST else cluster


if __name__ == "__main__":
    serve_gateway(*sys.argv[1:])
