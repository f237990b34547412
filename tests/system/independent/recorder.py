"""Sends concurrent, overlapping requests to one volume through all given URIs, and records them.

The volume must be new, or have been written only by recorders with the same history directory on this machine.
SIGTERM or SIGINT ends the load early.
"""

import argparse
import random
import signal
import time

from tests.system.independent.client import RECONNECT_DELAY_SECONDS, BlockingClient, Connection, poll_connections
from tests.system.independent.history_file import MIB, SECTOR_SIZE, SECTORS_PER_BLOCK, HistoryWriter

CONNECTIONS_PER_URI = 2
QUEUE_DEPTH = 4
BURST_SIZE = 16
STALL_SECONDS = 0.5
CONTENDED_SECTOR_COUNT = 12 * SECTORS_PER_BLOCK
SECTORS_PER_MIB = MIB // SECTOR_SIZE


def choose_request(generator, volume_sector_count):
    """Returns (kind, first_sector, sector_count).

    Half of the requests go to 12 contended blocks. The last third of the volume is rarely overwritten, so that old data
    has to survive GC and repair.
    """
    kind = generator.choices(("read", "write", "trim", "zero"), (40, 54, 3, 3))[0]
    if generator.random() < 0.5:
        return kind, generator.randrange(CONTENDED_SECTOR_COUNT), generator.choice((1, 1, 2, 3, 8, 8, 13))
    max_sector_count = generator.choices((16, 128, SECTORS_PER_MIB, 6 * SECTORS_PER_MIB), (55, 35, 7, 3))[0]
    region_sector_count = generator.choices(
        (volume_sector_count // 8, volume_sector_count * 2 // 3, volume_sector_count),
        (1, 1, 2 if kind == "read" else 0.05))[0]
    first_sector = generator.randrange(region_sector_count)
    sector_count = generator.randint(1, max_sector_count)
    if generator.random() < 0.05:
        first_sector = 0
    if generator.random() < 0.6:
        first_sector -= first_sector % SECTORS_PER_BLOCK
        sector_count += -sector_count % SECTORS_PER_BLOCK
    return kind, first_sector, min(sector_count, volume_sector_count - first_sector)


class Load:
    """The load of one volume. It alternates between all gateways and a single one, so that ownership moves."""

    def __init__(self, volume, uris, history, seed, requests_per_second):
        self.volume = volume
        self.uris = uris
        self.history = history
        self.generator = random.Random(seed)
        self.burst_interval_seconds = BURST_SIZE / requests_per_second
        # The first connection to each URI is reserved for probe_stalled_gateways.
        self.connections = [Connection(volume, uri, history) for uri in uris * (1 + CONNECTIONS_PER_URI)]
        self.active_uris = uris
        self.phase_end_time = 0.0

    def start_phase(self):
        self.phase_end_time = time.monotonic() + self.generator.uniform(2, 7)
        self.active_uris = self.uris if self.generator.random() < 0.6 else [self.generator.choice(self.uris)]
        for connection in self.connections:
            if not connection.pending and self.generator.random() < 0.1:
                connection.close()

    def reopen_connections(self):
        for index, connection in enumerate(self.connections):
            if connection.handle is None and time.monotonic() > connection.open_time + RECONNECT_DELAY_SECONDS:
                self.connections[index] = Connection(self.volume, connection.uri, self.history)

    def submit_burst(self):
        for _ in range(BURST_SIZE):
            usable = [connection for connection in self.connections[len(self.uris):]
                      if connection.is_ready() and len(connection.pending) < QUEUE_DEPTH]
            # If the active gateway is stalled or down, the other gateways continue to change the data.
            candidates = [connection for connection in usable if connection.uri in self.active_uris]
            if not candidates and self.generator.random() < 0.2:
                candidates = usable
            if candidates:
                connection = self.generator.choice(candidates)
                connection.submit(*choose_request(self.generator, connection.get_sector_count()))
            poll_connections(self.connections, 0)

    def probe_stalled_gateways(self):
        """Keeps reading from gateways whose queues are full of stalled writes, since they may hold stale data."""
        stalled_uris = {operation.uri for connection in self.connections for operation, _ in connection.pending.values()
                        if operation.kind != "read" and operation.start < time.monotonic() - STALL_SECONDS}
        for connection in self.connections[:len(self.uris)]:
            if connection.uri in stalled_uris and connection.is_ready() and self.generator.random() < 0.2:
                connection.submit("read", self.generator.randrange(CONTENDED_SECTOR_COUNT), 1)

    def run_until(self, should_stop):
        while not should_stop():
            next_burst_time = time.monotonic() + self.burst_interval_seconds
            if time.monotonic() > self.phase_end_time:
                self.start_phase()
            self.reopen_connections()
            self.submit_burst()
            self.probe_stalled_gateways()
            while (remaining_seconds := next_burst_time - time.monotonic()) > 0:
                poll_connections(self.connections, remaining_seconds)
        while any(connection.pending for connection in self.connections):
            poll_connections(self.connections, 0.1)
        for connection in self.connections:
            connection.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history_directory")
    parser.add_argument("volume", help="the volume's name in the history")
    parser.add_argument("uris", nargs="+", help="one NBD URI of the volume per gateway")
    parser.add_argument("--duration", type=float, default=60, help="seconds of load")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rate", type=float, default=400, help="requests per second")
    parser.add_argument("--prefill", action="store_true", help="write the whole volume first")
    parser.add_argument("--final-read-timeout", type=float, default=600,
                        help="seconds for reading the whole volume after the load; 0 skips the read")
    arguments = parser.parse_args()

    received_signals = []
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(signal_number, lambda number, frame: received_signals.append(number))
    history = HistoryWriter(arguments.history_directory)
    print("started", flush=True)
    if arguments.prefill:
        with BlockingClient(arguments.volume, arguments.uris, history, 600) as client:
            client.scan_volume("write")
    end_time = time.monotonic() + arguments.duration
    load = Load(arguments.volume, arguments.uris, history, arguments.seed, arguments.rate)
    load.run_until(lambda: received_signals or time.monotonic() > end_time)
    if arguments.final_read_timeout:
        with BlockingClient(arguments.volume, arguments.uris, history, arguments.final_read_timeout) as client:
            client.scan_volume()


if __name__ == "__main__":
    main()
