"""The clients. A generator yields their requests as (command, first unit, unit count)."""

import asyncio
import itertools
import random

from tests.system.acceptance.nbd_client import FLAG_FUA
from tests.system.acceptance.session import History

BLOCKS_PER_MIB = 256


def generate_random_requests(history, command_weights, size_weights):
    """Half of the requests begin in the first eighth of the volume."""
    while True:
        command, = random.choices(list(command_weights), command_weights.values())
        count, = random.choices(list(size_weights), size_weights.values())
        first = int(random.random() ** 3 * (history.unit_count - count + 1))
        yield (command, 0, 0) if command == "flush" else (command, first, count)


def generate_mixed_requests(history):
    return generate_random_requests(history, {"read": 40, "write": 52, "trim": 2, "zero": 2, "flush": 4},
                                    {1: 600, 3: 250, 16: 120, 100: 10, 130: 15, 300: 4, 1100: 1})


def generate_aging_writes(history):
    """Each write replaces 7/8 of the previous one. No chunk dies, so only GC can free the space."""
    for first in itertools.cycle(range(0, history.unit_count - BLOCKS_PER_MIB + 1, BLOCKS_PER_MIB // 8)):
        yield "write", first, BLOCKS_PER_MIB


async def run_client(session, history, gateway, requests, is_stopped, depth=1, interval_seconds=0.01):
    """Keeps up to `depth` requests in progress on one connection, which it replaces every few seconds."""
    async def send_requests(client, deadline):
        while client.connection.is_open and not is_stopped() and session.get_time() < deadline:
            command, first, count = next(requests)
            await client.send_request(command, first, count, random.choice((0, FLAG_FUA)) if command == "write" else 0)
            await asyncio.sleep(random.uniform(0, 2 * interval_seconds))

    while not is_stopped():
        if client := await session.connect_client(history, gateway):
            deadline = session.get_time() + random.uniform(2, 30)
            await asyncio.gather(*(send_requests(client, deadline) for _ in range(depth)))
            client.connection.close()
        else:
            await asyncio.sleep(0.3)


async def fill_history(session, history, gateway):
    step = min(4 * BLOCKS_PER_MIB, history.unit_count)
    client = await session.retry_until_true(lambda: session.connect_client(history, gateway), "connecting")
    for first in range(0, history.unit_count, step):
        await client.send_request("write", first, min(step, history.unit_count - first))
    client.connection.close()


def define_histories(scale_mib):
    return {history.name: history for history in (
        History("contended", "contended", 32),
        History("sectors", "sectors", 64, unit_bytes=512),
        History("mixed", "mixed", scale_mib * BLOCKS_PER_MIB),
        History("aging", "aging", 6 * scale_mib * BLOCKS_PER_MIB),
        History("cold", "cold", 20 * scale_mib * BLOCKS_PER_MIB))}


def create_clients(session, histories, is_stopped):
    """Readers have connections of their own, so that they continue while writes are refused."""
    async def scan_repeatedly(history):
        while not is_stopped():
            await session.scan_history(history, 0.1, is_stopped)

    aging_writes = generate_aging_writes(histories["aging"])
    for gateway in session.gateways:
        for history in (histories["contended"], histories["sectors"]):
            for commands in ({"read": 1}, {"write": 80, "read": 12, "trim": 3, "zero": 3, "flush": 2}):
                requests = generate_random_requests(history, commands, {1: 6, 2: 2, 8: 1, 11: 1})
                yield run_client(session, history, gateway, requests, is_stopped, depth=2)
        mixed = histories["mixed"]
        yield run_client(session, mixed, gateway, generate_mixed_requests(mixed), is_stopped, 4, 0.03)
        for history in (mixed, histories["aging"], histories["cold"]):
            requests = generate_random_requests(history, {"read": 1}, {1: 3, 32: 1})
            yield run_client(session, history, gateway, requests, is_stopped, 1, 0.05)
        yield run_client(session, histories["aging"], gateway, aging_writes, is_stopped, 1, 0.1)
    for name in ("aging", "cold"):
        yield scan_repeatedly(histories[name])
