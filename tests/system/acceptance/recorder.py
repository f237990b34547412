"""Loads any Strew cluster that has no volumes yet, and records what its clients and its operator see.

It prints "load_started" once the volumes are filled. After --duration or SIGTERM it waits for health `ok`, writes and
reads every volume, and runs `strew verify`. It injects no fault.
"""

import argparse
import asyncio
import itertools
import math
import signal
from pathlib import Path

from tests.system.acceptance import workload
from tests.system.acceptance.record import read_events
from tests.system.acceptance.session import History, Session
from tests.system.acceptance.snapshot_workload import SnapshotWorkload

DISK_FIELDS = ("id", "machine", "state", "weight", "used_bytes", "repair_read_bytes", "repair_written_bytes")
TIMER_SECONDS = 0.01
MIN_RECORDED_DELAY_SECONDS = 0.1


async def record_sample(session):
    """Returns the health, or None without a controller. Status comes last, so it is no older than the disk states."""
    start, replies = session.get_time(), []
    for arguments in (("disk", "list"), ("repair", "status"), ("volume", "list"), ("status",)):
        replies.append((await session.query_json(*arguments))[0])
        if replies[-1] is None:
            return None
    disks, repair, volumes, status = replies
    if status["disk_counts"]["failed"] > sum(disk["state"] == "failed" for disk in disks):
        # The progress may be from before a failure that status shows.
        repair = (await session.query_json("repair", "status"))[0] or repair
    session.append_event("sample", start=start, end=session.get_time(), health=status["health"],
                         problems=status["problems"], unknown_fields=status["unknown_fields"],
                         leader=status["leader"], term=status["term"],
                         tolerated_failure_count=status["tolerated_failure_count"],
                         progress=repair["progress"], repair_state=repair["state"],
                         rebalance_state=repair["rebalance_state"],
                         disks=[{field: disk[field] for field in DISK_FIELDS} for disk in disks],
                         stored_bytes={volume["name"]: volume["stored_bytes"] for volume in volumes})
    return status["health"]


async def record_samples(session, is_stopped):
    while not is_stopped():
        await record_sample(session)
        await asyncio.sleep(0.5)


async def record_own_delays(session, is_stopped):
    """While the recorder's event loop is late, it receives no reply, so the recorded latencies include that delay."""
    while not is_stopped():
        start = session.get_time() + TIMER_SECONDS
        await asyncio.sleep(TIMER_SECONDS)
        if (end := session.get_time()) - start > MIN_RECORDED_DELAY_SECONDS:
            session.append_event("recorder_delay", start=start, end=end)


async def record_load(session, histories, duration_seconds):
    stop = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)
    for history, gateway in zip(histories.values(), itertools.cycle(session.gateways)):
        if not await session.run_command("volume", "create", history.volume, "--size",
                                         f"{history.unit_count * history.unit_bytes}B"):
            raise RuntimeError(f"cannot create volume {history.volume}; the record has the error")
        await workload.fill_history(session, session.begin_history(history), gateway)
    print("load_started", flush=True)
    asyncio.get_running_loop().call_later(duration_seconds, stop.set)
    await asyncio.gather(record_samples(session, stop.is_set), record_own_delays(session, stop.is_set),
                         *workload.create_clients(session, histories, stop.is_set),
                         SnapshotWorkload(session, histories["mixed"]).run_cycles(stop.is_set),
                         SnapshotWorkload(session, histories["contended"]).run_capture_cycles(stop.is_set))


async def record_final_state(session, histories):
    async def is_healthy():
        return await record_sample(session) == "ok"

    await session.retry_until_true(is_healthy, "the return to health ok")
    session.append_event("final_scan", start=session.get_time())
    for history, gateway in itertools.product(histories.values(), session.gateways):
        if client := await session.connect_client(history, gateway):
            await client.send_request("write", history.unit_count - 1, 1)
            client.connection.close()
    for history in histories.values():
        await session.scan_history(history)
    await session.retry_until_true(is_healthy, "the return to health ok")
    await session.run_command("verify")


async def record_rescan(session, record_path):
    volumes, _ = await session.query_json("volume", "list")
    newest = {fields["volume"]: History(**fields) for _, fields in read_events(record_path, "history")}
    session.append_event("final_scan", start=session.get_time())
    for volume in volumes:
        await session.scan_history(newest[volume["name"]])


async def record_run(session, arguments):
    try:
        if arguments.rescan:
            await record_rescan(session, arguments.record)
        else:
            histories = workload.define_histories(arguments.scale)
            await record_load(session, histories, arguments.duration)
            await record_final_state(session, histories)
    except TimeoutError as error:
        session.append_event("failure", message=str(error))
        raise


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path, help="the output file")
    parser.add_argument("--binary", default="strew")
    parser.add_argument("--config", required=True)
    parser.add_argument("--gateway", action="append", required=True, metavar="NAME=HOST:PORT", help="at least two")
    parser.add_argument("--duration", type=float, default=math.inf, help="seconds of load")
    parser.add_argument("--scale", type=int, default=48, help="MiB; the live data is about 33 times as much")
    parser.add_argument("--rescan", action="store_true", help="only read all volumes again, and extend the record")
    arguments = parser.parse_args()
    gateways = dict(gateway.split("=") for gateway in arguments.gateway)
    with arguments.record.open("a" if arguments.rescan else "w", buffering=1) as record_file:
        session = Session([arguments.binary, "--config", arguments.config], gateways, record_file)
        asyncio.run(record_run(session, arguments))


if __name__ == "__main__":
    main()
