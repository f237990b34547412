"""NBD clients that append every request and its reply to a history."""

import errno
import select
import time

import nbd

from tests.system.independent.history_file import (
    ABANDONED, DISCONNECTED, MIB, SECTOR_SIZE, ZERO_ID, Operation, decode_payload, encode_payload, generate_write_id)

# Above the gateway's read and write timeouts, and above every pause of the fault driver.
REQUEST_TIMEOUT_SECONDS = 60
HANDSHAKE_TIMEOUT_SECONDS = 10
RECONNECT_DELAY_SECONDS = 0.2


class Connection:
    """One non-blocking connection. It is never reused after `close`."""

    def __init__(self, volume, uri, history):
        self.volume = volume
        self.uri = uri
        self.history = history
        self.pending = {}
        self.open_time = time.monotonic()
        self.handle = nbd.NBD()
        self.handle.set_uri_allow_local_file(True)  # A TLS URI names its credential files.
        try:
            self.handle.aio_connect_uri(uri)
        except nbd.Error:
            self.handle = None

    def is_ready(self):
        return self.handle is not None and (self.handle.aio_is_ready() or self.handle.aio_is_processing())

    def get_sector_count(self):
        return self.handle.get_size() // SECTOR_SIZE

    def submit(self, kind, first_sector, sector_count):
        """Sends a request, and returns its Operation, whose `end` is 0 until it has finished."""
        offset, length = first_sector * SECTOR_SIZE, sector_count * SECTOR_SIZE
        write_id = generate_write_id() if kind == "write" else ZERO_ID
        # Not nbd.Buffer, which libnbd 1.14 never frees after an asynchronous command.
        buffer = None
        if kind == "write":
            buffer = encode_payload(write_id, first_sector, sector_count)
        elif kind == "read":
            buffer = bytearray(length)
        send = {"read": self.handle.aio_pread, "write": self.handle.aio_pwrite,
                "trim": self.handle.aio_trim, "zero": self.handle.aio_zero}[kind]
        operation = Operation(
            self.volume, kind, first_sector, [[sector_count, write_id]], time.monotonic(), uri=self.uri)
        try:
            self.pending[send(length if buffer is None else buffer, offset)] = (operation, buffer)
        except nbd.Error:
            if self.is_ready():
                raise
            self.finish(operation, DISCONNECTED)
        return operation

    def finish(self, operation, error):
        operation.end = time.monotonic()
        operation.error = error
        self.history.append(operation)

    def collect_replies(self):
        for cookie, (operation, buffer) in list(self.pending.items()):
            error = None
            try:
                if not self.handle.aio_command_completed(cookie):
                    continue
                if operation.kind == "read":
                    operation.runs = decode_payload(buffer, operation.first_sector)
            except nbd.Error as failure:
                is_disconnect = failure.errnum == errno.ENOTCONN
                error = DISCONNECTED if is_disconnect else errno.errorcode.get(failure.errnum, str(failure.errnum))
            del self.pending[cookie]
            self.finish(operation, error)

    def process_events(self, is_readable, is_writable):
        try:
            if is_readable:
                self.handle.aio_notify_read()
            if is_writable and self.handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
                self.handle.aio_notify_write()
        except nbd.Error:
            if self.is_ready():
                raise
        self.collect_replies()
        now = time.monotonic()
        if self.handle.aio_is_dead() or self.handle.aio_is_closed():
            self.close(DISCONNECTED)
        elif self.handle.aio_is_connecting() and now > self.open_time + HANDSHAKE_TIMEOUT_SECONDS:
            self.close()
        elif any(now > operation.start + REQUEST_TIMEOUT_SECONDS for operation, _ in self.pending.values()):
            self.close()

    def close(self, error=ABANDONED):
        self.handle = None
        for operation, _ in self.pending.values():
            self.finish(operation, error)
        self.pending = {}


def poll_connections(connections, timeout_seconds):
    """Waits for socket events for at most `timeout_seconds`, and records the replies that have arrived."""
    descriptors, readers, writers = {}, [], []
    for connection in connections:
        if connection.handle is None:
            continue
        direction = connection.handle.aio_get_direction()
        descriptors[connection] = descriptor = connection.handle.aio_get_fd() if direction else None
        if direction & nbd.AIO_DIRECTION_READ:
            readers.append(descriptor)
        if direction & nbd.AIO_DIRECTION_WRITE:
            writers.append(descriptor)
    readable, writable, _ = select.select(readers, writers, [], timeout_seconds)
    for connection, descriptor in descriptors.items():
        connection.process_events(descriptor in readable, descriptor in writable)


class BlockingClient:
    """Sends one request at a time. After a disconnect it uses the next of `uris`.

    Each method raises TimeoutError once `timeout_seconds` have passed since the client was created.
    """

    def __init__(self, volume, uris, history, timeout_seconds=180):
        self.volume = volume
        self.uris = list(uris)
        self.history = history
        self.deadline = time.monotonic() + timeout_seconds
        self.connection = None
        self.last_error = None

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        if self.connection is not None:
            self.connection.close()

    def get_connection(self):
        while time.monotonic() < self.deadline:
            if self.connection is not None and self.connection.is_ready():
                return self.connection
            if self.connection is None or self.connection.handle is None:
                time.sleep(0 if self.connection is None else RECONNECT_DELAY_SECONDS)
                self.connection = Connection(self.volume, self.uris[0], self.history)
                self.uris.append(self.uris.pop(0))
            poll_connections([self.connection], 0.1)
        raise TimeoutError(f"volume {self.volume} is not served by {self.uris}; last error: {self.last_error}")

    def execute(self, kind, first_sector, sector_count):
        connection = self.get_connection()
        operation = connection.submit(kind, first_sector, sector_count)
        while not operation.end:
            poll_connections([connection], 0.1)
        self.last_error = operation.error
        return operation

    def execute_until_success(self, kind, first_sector, sector_count):
        while (operation := self.execute(kind, first_sector, sector_count)).error:
            time.sleep(RECONNECT_DELAY_SECONDS)
        return operation

    def scan_volume(self, kind="read"):
        """Reads or writes the whole volume in order, and returns the runs of all requests."""
        sector_count = self.get_connection().get_sector_count()
        step = 4 * MIB // SECTOR_SIZE
        return [run for first_sector in range(0, sector_count, step)
                for run in self.execute_until_success(kind, first_sector, min(step, sector_count - first_sector)).runs]
