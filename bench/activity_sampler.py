"""Samples what nodes are doing: their `activity` and `event_counts` log lines, and the time of their threads."""

import contextlib
import os
import re
import signal
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

from bench.local_cluster import JsonObject

SAMPLE_PATTERN = re.compile(r" event_counts(.*)\n(?:.*\n)*?(\S+) .* activity (.*)\n")
SAMPLED_EVENTS = ("repair.read_bytes", "repair.written_bytes")


@dataclass(frozen=True)
class SampledNode:
    name: str
    pid: int
    log_path: Path


def read_processor_sample(pid: int) -> JsonObject:
    """Returns the time for which the threads have run and have waited for a core, and the host's busy time."""
    running_ns = runnable_ns = 0
    for path in Path(f"/proc/{pid}/task").glob("*/schedstat"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The kernel's io_uring workers exit.
            fields = path.read_text().split()
            running_ns, runnable_ns = running_ns + int(fields[0]), runnable_ns + int(fields[1])
    user, nice, system, _, _, irq, soft_irq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    host_tick_count = os.sysconf("SC_CLK_TCK") * (os.cpu_count() or 1)
    return {"time": time.time(), "running_seconds": running_ns / 1e9, "runnable_seconds": runnable_ns / 1e9,
            "host_busy_seconds": (user + nice + system + irq + soft_irq) / host_tick_count,
            "host_stolen_seconds": steal / host_tick_count}


def parse_fields(text: str) -> dict[str, int]:
    return {name: int(value) for name, value in re.findall(r"(\S+)=(\d+)", text)}


def read_activity_samples(log_path: Path, offset: int) -> list[JsonObject]:
    with log_path.open() as log_file:
        log_file.seek(offset)
        matches = SAMPLE_PATTERN.findall(log_file.read())
    return [{"time": datetime.fromisoformat(timestamp).timestamp(), **parse_fields(activity),
             **{name: parse_fields(counts).get(name, 0) for name in SAMPLED_EVENTS}}
            for counts, timestamp, activity in matches]


@contextlib.contextmanager
def sample_nodes(nodes: list[SampledNode], interval_seconds: float) -> Iterator[dict[str, JsonObject]]:
    """Yields the `activity` and `processor` samples by node name. They are complete when the context ends."""
    samples: dict[str, JsonObject] = {node.name: {"processor": []} for node in nodes}
    log_offsets = {node.name: node.log_path.stat().st_size for node in nodes}
    should_stop = threading.Event()

    def sample_periodically() -> None:
        while not should_stop.wait(interval_seconds):
            for node in nodes:
                os.kill(node.pid, signal.SIGUSR1)
                samples[node.name]["processor"].append(read_processor_sample(node.pid))

    sampler = threading.Thread(target=sample_periodically)
    sampler.start()
    try:
        yield samples
    finally:
        should_stop.set()
        sampler.join()
    for node in nodes:
        samples[node.name]["activity"] = read_activity_samples(node.log_path, log_offsets[node.name])
