"""Reads the CPU time, memory and event counters of a local cluster's processes."""

import contextlib
import os
import re
import signal
import threading
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

from bench.local_cluster import KIB, LocalCluster, open_processes, wait_until


def read_cpu_seconds(stat_path: Path) -> float:
    """Returns user and system time. A process or thread that has exited counts as 0."""
    try:
        fields = stat_path.read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return 0
    return sum(map(int, fields[11:13])) / os.sysconf("SC_CLK_TCK")


def sum_cpu_seconds(pids: Iterable[int]) -> float:
    return sum(read_cpu_seconds(Path(f"/proc/{pid}/stat")) for pid in pids)


def read_thread_cpu_seconds(pid: int) -> dict[int, float]:
    """Returns the CPU time of each thread, by thread ID."""
    return {int(path.parent.name): read_cpu_seconds(path) for path in Path(f"/proc/{pid}/task").glob("*/stat")}


@dataclass(frozen=True)
class ThreadUsage:
    cpu_ns: int
    scheduled_count: int  # Wake-ups and preemptions.


def read_thread_usage(pid: int) -> dict[int, ThreadUsage]:
    """Returns the totals by thread ID. That of the main thread is `pid`."""
    usage = {}
    for directory in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The kernel's io_uring workers exit.
            cpu_ns, _, scheduled_count = map(int, (directory / "schedstat").read_text().split())
            usage[int(directory.name)] = ThreadUsage(cpu_ns, scheduled_count)
    return usage


def read_status_bytes(pid: int, field: str) -> int:
    """Returns a size from /proc/PID/status, such as RssAnon."""
    return int(Path(f"/proc/{pid}/status").read_text().partition(f"{field}:")[2].split()[0]) * KIB


def read_peak_memory_bytes(pid: int) -> int:
    return read_status_bytes(pid, "VmHWM")


def read_event_counts(cluster: LocalCluster, names: Iterable[str]) -> Counter[str]:
    """Makes the named single-threaded processes log their counters, and returns their sums."""
    def read_lines(name: str) -> list[str]:
        return re.findall(r" event_counts(.*)\n", cluster.get_log_path(name).read_text())

    counts: Counter[str] = Counter()
    line_counts = {name: len(read_lines(name)) for name in names}
    with open_processes(line_counts, cluster.get_pids) as processes:
        processes.send_signal(signal.SIGUSR1)
    for name, line_count in line_counts.items():
        wait_until(lambda: len(read_lines(name)) > line_count, f"{name} logs its counters")
        counts.update({event: int(count) for event, count in re.findall(r"(\S+)=(\d+)", read_lines(name)[-1])})
    return counts


def read_host_idle_seconds() -> float:
    """Returns the idle time of all cores together."""
    idle_ticks, io_wait_ticks = map(int, Path("/proc/stat").read_text().split()[4:6])
    return (idle_ticks + io_wait_ticks) / os.sysconf("SC_CLK_TCK")


def read_host_stolen_seconds() -> float:
    """Returns how long all cores together have waited for the hypervisor."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


@contextlib.contextmanager
def sample_stolen_cores() -> Iterator[list[float]]:
    """Yields a list that gets the mean number of stolen cores of each second. The last one may be shorter."""
    samples: list[float] = []
    has_ended = threading.Event()

    def record_samples() -> None:
        is_last = False
        while not is_last:
            start_time, start_stolen_seconds = time.monotonic(), read_host_stolen_seconds()
            is_last = has_ended.wait(1)
            # The counter has a resolution of 10 ms, so the divisor of a very short sample is rounded up.
            samples.append((read_host_stolen_seconds() - start_stolen_seconds) /
                           max(time.monotonic() - start_time, 0.1))

    thread = threading.Thread(target=record_samples)
    thread.start()
    try:
        yield samples
    finally:
        has_ended.set()
        thread.join()


def read_processor_name() -> str:
    return str(re.findall(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())[0])
