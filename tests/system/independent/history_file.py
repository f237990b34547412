"""The record of a run, and the self-describing sector contents that make it checkable.

A history is a directory of JSON Lines files. All times are CLOCK_MONOTONIC seconds, so all clients of one volume must
run on one machine.
"""

import dataclasses
import json
import os
import time
import uuid
from pathlib import Path

import numpy

SECTOR_SIZE = 512
SECTORS_PER_BLOCK = 8
WORDS_PER_SECTOR = SECTOR_SIZE // 8
MIB = 1 << 20

ZERO_ID = 0
CORRUPT_ID = -1

READ_KINDS = ("read", "snapshot")
DISCONNECTED = "disconnected"  # The server closed the connection before it replied.
ABANDONED = "abandoned"  # The client closed the connection after a timeout.

WORD_MULTIPLIERS = numpy.random.default_rng(0).integers(1 << 62, size=WORDS_PER_SECTOR, dtype=numpy.uint64) * 2 + 1


@dataclasses.dataclass(slots=True)
class Operation:
    """One request and its reply.

    `kind` is read, write, trim, zero, snapshot (a read by a command) or restore (a write by a command).
    `runs` holds [sector_count, write_id] pairs: the content that was sent or returned.
    `error` is None, an errno name, DISCONNECTED or ABANDONED.
    """

    volume: str
    kind: str
    first_sector: int
    runs: list
    start: float
    end: float = 0.0
    error: str | None = None
    uri: str = ""
    unix_time_offset: float = dataclasses.field(default_factory=lambda: time.time() - time.monotonic())


@dataclasses.dataclass(slots=True)
class Window:
    """An interval of a fault. Requests that overlap it may fail with `permitted_errors`.

    If `is_below_write_quorum`, fewer than 10 machines run during the whole interval.
    """

    name: str
    start: float
    end: float
    permitted_errors: list
    is_below_write_quorum: bool = False


class HistoryWriter:
    """Appends records to a new file of a history directory."""

    def __init__(self, directory):
        Path(directory).mkdir(parents=True, exist_ok=True)
        self.file = open(Path(directory) / f"{uuid.uuid4().hex}.jsonl", "x", buffering=1)

    def append(self, record):
        self.file.write(json.dumps({name: getattr(record, name) for name in record.__slots__}) + "\n")


def load_history(directory):
    """Returns the operations and the windows of all files in `directory`."""
    operations, windows = [], []
    for path in sorted(Path(directory).glob("*.jsonl")):
        with path.open() as file:
            for fields in map(json.loads, file):
                if "kind" in fields:
                    operations.append(Operation(**fields))
                else:
                    windows.append(Window(**fields))
    return operations, windows


def generate_write_id():
    return int.from_bytes(os.urandom(7), "little") + 1


def encode_words(write_ids, first_sector):
    """Returns one row per sector: its write ID, then words that depend on the ID and on the sector's address."""
    sectors = numpy.arange(first_sector, first_sector + len(write_ids), dtype=numpy.uint64)
    seeds = (write_ids * WORD_MULTIPLIERS[0] + sectors * WORD_MULTIPLIERS[1]) * (write_ids != ZERO_ID)
    words = numpy.outer(seeds, WORD_MULTIPLIERS)
    words[:, 0] = write_ids
    return words


def encode_payload(write_id, first_sector, sector_count):
    return encode_words(numpy.full(sector_count, write_id, dtype=numpy.uint64), first_sector).tobytes()


def decode_payload(payload, first_sector):
    """Returns the runs of `payload`. A sector with a wrong byte, or from another address, has CORRUPT_ID."""
    words = numpy.frombuffer(payload, dtype=numpy.uint64).reshape(-1, WORDS_PER_SECTOR)
    is_valid = (words == encode_words(words[:, 0], first_sector)).all(axis=1)
    write_ids = numpy.where(is_valid, words[:, 0].astype(numpy.int64), CORRUPT_ID)
    bounds = [0, *(numpy.flatnonzero(write_ids[1:] != write_ids[:-1]) + 1).tolist(), len(write_ids)]
    return [[end - start, int(write_ids[start])] for start, end in zip(bounds, bounds[1:])]


def expand_runs(runs):
    """Returns an array with the write ID of each sector."""
    counts, write_ids = zip(*runs)
    return numpy.repeat(numpy.array(write_ids, dtype=numpy.int64), counts)
