"""Scenarios in which an NVMe/TCP host uses a volume beside its NBD clients. Both are in the same history."""

import concurrent.futures
import contextlib
import random
import threading
import time

from tests.system import raw_nvme
from tests.system.independent.history_file import (
    DISCONNECTED, SECTOR_SIZE, SECTORS_PER_BLOCK, ZERO_ID, HistoryWriter, Operation, decode_payload, encode_payload,
    generate_write_id)
from tests.system.independent.recorder import choose_request
from tests.system.independent.scenarios import interrupt_gateways, interrupt_two_machines

MAX_SECTOR_COUNT = 256
REQUEST_INTERVAL_SECONDS = 0.01
PATH_STATUS_TYPE = 3


def execute_request(path, volume, kind, first_sector, sector_count):
    """A path error counts as DISCONNECTED: after both, a host repeats the request on another path."""
    offset, size_bytes = first_sector * SECTOR_SIZE, sector_count * SECTOR_SIZE
    write_id = generate_write_id() if kind == "write" else ZERO_ID
    operation = Operation(volume, kind, first_sector, [[sector_count, write_id]], time.monotonic(), uri="nvme")
    try:
        if kind == "read":
            operation.runs = decode_payload(path.read(offset, size_bytes), first_sector)
        elif kind == "write":
            path.io.run_command(raw_nvme.make_io_command(raw_nvme.WRITE, offset, size_bytes),
                                encode_payload(write_id, first_sector, sector_count))
        else:
            path.discard((offset, size_bytes))
    except raw_nvme.CommandFailure as failure:
        operation.error = DISCONNECTED if failure.status >> 8 == PATH_STATUS_TYPE else str(failure)
    except ConnectionError:
        operation.error = DISCONNECTED
    operation.end = time.monotonic()
    return operation


def load_path(harness, volume, attachment, portal_index, seed, stop):
    """Returns the number of successful requests."""
    generator, history, success_count = random.Random(seed), HistoryWriter(harness.history_directory), 0
    while not stop.wait(0.2):
        with contextlib.suppress(ConnectionError), raw_nvme.Path(attachment, portal_index) as path:
            volume_sector_count = path.get_size_bytes() // SECTOR_SIZE
            while not stop.wait(REQUEST_INTERVAL_SECONDS):
                kind, first_sector, sector_count = choose_request(generator, volume_sector_count)
                operation = execute_request(path, volume, kind, first_sector, min(sector_count, MAX_SECTOR_COUNT))
                history.append(operation)
                if operation.error:
                    break
                success_count += 1
    return success_count


@contextlib.contextmanager
def attach_host(harness, volume):
    arguments = (volume, "--host", raw_nvme.HOST_NQN)
    yield harness.cluster.query("volume", "attach", *arguments)
    harness.cluster.retry_command("volume", "detach", *arguments)


def interrupt_nvme_paths(harness):
    """Requests on all paths of a host are linearizable with those over NBD, while gateways and machines fail."""
    volume, stop = harness.generator.choice(list(harness.uris)), threading.Event()
    with attach_host(harness, volume) as attachment, concurrent.futures.ThreadPoolExecutor() as executor:
        loads = [executor.submit(load_path, harness, volume, attachment, index, harness.generator.random(), stop)
                 for index in range(len(attachment["portals"]))]
        try:
            interrupt_gateways(harness)
            interrupt_two_machines(harness)
        finally:
            stop.set()
        success_counts = [load.result() for load in loads]
    harness.log(f"successful NVMe requests by path: {success_counts}")
    if len(success_counts) < 2 or not all(success_counts):
        harness.report_violation(f"coverage: the successful NVMe requests by path are {success_counts}")


@contextlib.contextmanager
def delay_write_data(path, first_sector):
    """Starts the write of one block, and sends its data at the exit, as a network that has delayed it would."""
    write_id = generate_write_id()
    payload = encode_payload(write_id, first_sector, SECTORS_PER_BLOCK)
    path.io.send_pdu(raw_nvme.COMMAND,
                     raw_nvme.make_io_command(raw_nvme.WRITE, first_sector * SECTOR_SIZE, len(payload)))
    request = path.io.receive_transfer_request()
    yield
    with contextlib.suppress(ConnectionError, raw_nvme.CommandFailure):
        path.io.socket.sendall(path.io.encode_data(request, payload))
        path.io.finish_command(payload)


def delay_nvme_writes(harness):
    """Data that arrives after the host's next write on another path, or after its detach, has no effect.

    The delayed writes are not recorded, so a read that returns one of them is a violation.
    """
    volume = harness.generator.choice(list(harness.uris))
    with harness.open_client(volume) as client, contextlib.ExitStack() as delayed_writes:
        # The load rarely overwrites the last blocks.
        end_sector = client.get_connection().get_sector_count() // SECTORS_PER_BLOCK * SECTORS_PER_BLOCK
        sectors = iter(range(end_sector - SECTORS_PER_BLOCK, 0, -SECTORS_PER_BLOCK))
        with attach_host(harness, volume) as attachment:
            paths = [delayed_writes.enter_context(raw_nvme.Path(attachment, index))
                     for index in range(len(attachment["portals"]))]
            for delayed_path, next_path in zip(paths, [*paths[1:], paths[0]]):
                with delay_write_data(delayed_path, sector := next(sectors)):
                    harness.history.append(execute_request(next_path, volume, "write", sector, SECTORS_PER_BLOCK))
                client.execute_until_success("read", sector, SECTORS_PER_BLOCK)
            for path in paths:
                delayed_writes.enter_context(delay_write_data(path, sector := next(sectors)))
        delayed_writes.close()
        client.execute_until_success("read", sector, end_sector - sector)
    harness.recover()


NVME_SCENARIOS = [interrupt_nvme_paths, delay_nvme_writes]
