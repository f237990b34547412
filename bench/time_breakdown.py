"""Shows where the time of a rebuild went, from the samples of every machine. See docs/benchmarks.md."""

import bisect
import itertools
import math
import statistics
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from bench.local_cluster import JsonObject

LAST_MACHINE_COUNT = 5
QUANTILES = (0, 0.5, 0.9, 1)


@dataclass(frozen=True)
class MachineSamples:
    name: str
    activity: list[JsonObject]
    processor: list[JsonObject]

    def get_increase(self, counter: str) -> int:
        return int(self.activity[-1][counter] - self.activity[0][counter])

    def find_start_time(self) -> float | None:
        return next((sample["time"] for sample in self.activity
                     if sample["repair.tasks"] or sample["repair.read_bytes"] > self.activity[0]["repair.read_bytes"]),
                    None)

    def find_end_time(self, counter: str) -> float | None:
        """Returns the time of the counter's last increase."""
        return next((later["time"] for earlier, later in reversed(list(zip(self.activity, self.activity[1:])))
                     if later[counter] > earlier[counter]), None)


def get_quantile(values: list[float], fraction: float) -> float:
    return sorted(values)[max(0, math.ceil(fraction * len(values)) - 1)]


def select_samples(samples: list[JsonObject], start_time: float, end_time: float) -> list[JsonObject]:
    return [sample for sample in samples if start_time <= sample["time"] <= end_time]


def compute_rate(samples: list[JsonObject], counter: str) -> float:
    if len(samples) < 2:
        return 0
    return float((samples[-1][counter] - samples[0][counter]) / (samples[-1]["time"] - samples[0]["time"]))


def classify_receiver(machine: MachineSamples, sample: JsonObject) -> str:
    if sample["repair.reads"]:
        # A grant that its sender has not served in time leaves the window, and blocks only that sender's reads.
        is_window_full = sample["ingress.waiters"] and 2 * sample["ingress.in_flight"] > sample["ingress.window"]
        return "its link's window is full" if is_window_full else "reads wait for senders"
    if sample["repair.tasks"]:
        return "lists chunks, decodes or writes"
    if sample["repair.written_bytes"] == machine.activity[-1]["repair.written_bytes"]:
        return "has finished"
    return "waits for a task"


def classify_sender(_: MachineSamples, sample: JsonObject) -> str:
    if sample["egress.waiters"]:
        return "its link's window is full"
    if sample["egress.in_flight"]:
        return "sends without a backlog"
    return "only reads or writes disks" if sample["disks.busy"] else "waits for requests or grants"


def format_states(machines: list[MachineSamples], start_time: float, end_time: float,
                  classify: Callable[[MachineSamples, JsonObject], str]) -> str:
    counts = Counter(classify(machine, sample) for machine in machines
                     for sample in select_samples(machine.activity, start_time, end_time))
    return ", ".join(f"{state} {count / counts.total():.0%}" for state, count in counts.most_common())


def format_usage(machines: list[MachineSamples], start_time: float, end_time: float) -> list[str]:
    activities = [select_samples(machine.activity, start_time, end_time) for machine in machines]
    processors = [select_samples(machine.processor, start_time, end_time) for machine in machines]
    samples = [sample for activity in activities for sample in activity]

    def get_mean_rate(series: list[list[JsonObject]], counter: str) -> float:
        return statistics.mean(compute_rate(machine_samples, counter) for machine_samples in series)

    def get_mean(field: str, convert: Callable[[int], float] = float) -> float:
        return statistics.fmean(convert(sample[field]) for sample in samples) if samples else 0

    return [
        f"| Receiving side | {format_states(machines, start_time, end_time, classify_receiver)} |",
        f"| Sending side | {format_states(machines, start_time, end_time, classify_sender)} |",
        f"| Computing | {get_mean_rate(processors, 'running_seconds'):.2f} cores per node, and "
        f"{get_mean_rate(processors, 'runnable_seconds'):.2f} threads that wait for a core; the host is "
        f"{get_mean_rate(processors, 'host_busy_seconds'):.0%} busy, and "
        f"{get_mean_rate(processors, 'host_stolen_seconds'):.0%} is stolen |",
        f"| Link, without small requests | in {get_mean_rate(activities, 'ingress.bytes') / 1e6:.1f} MB/s, out "
        f"{get_mean_rate(activities, 'egress.bytes') / 1e6:.1f} MB/s; windows of "
        f"{get_mean('ingress.window') / 1024:.0f} and "
        f"{get_mean('egress.window') / 1024:.0f} KiB; paced "
        f"{get_mean('ingress.paced_rate', bool):.0%} and "
        f"{get_mean('egress.paced_rate', bool):.0%} of the time |",
        f"| Disks | {get_mean_rate(activities, 'disks.bytes') / 1e6:.1f} MB/s per machine; busy "
        f"{get_mean('disks.busy') / max(1, get_mean('disks.open')):.0%} of the time, with "
        f"{get_mean('disks.waiters'):.1f} queued operations per machine |"]


def format_tail_senders(machines: list[MachineSamples], start_time: float, tail_time: float) -> list[str]:
    """Describes the machines with the longest queue of replies at tail_time, from start_time until then."""
    def count_queued_replies(machine: MachineSamples) -> int:
        return int(min((abs(sample["time"] - tail_time), sample["egress.waiters"]) for sample in machine.activity)[1])

    mean_served_bytes = statistics.mean(machine.get_increase("repair.served_bytes") for machine in machines)
    lines = []
    for machine in sorted(machines, key=count_queued_replies, reverse=True)[:LAST_MACHINE_COUNT]:
        processor = select_samples(machine.processor, start_time, tail_time)
        sent_rate = compute_rate(select_samples(machine.activity, start_time, tail_time), "egress.bytes")
        lines.append(f"| {machine.name} | {count_queued_replies(machine)} | "
                     f"{machine.get_increase('repair.served_bytes') / mean_served_bytes:.2f} | "
                     f"{sent_rate / 1e6:.1f} | {compute_rate(processor, 'runnable_seconds'):.2f} | "
                     f"{compute_rate(processor, 'host_stolen_seconds'):.0%} |")
    return lines


def find_progress_time(machines: list[MachineSamples], fraction: float) -> float:
    """Returns when that fraction of all bytes had been stored."""
    steps = sorted((later["time"], later["repair.written_bytes"] - earlier["repair.written_bytes"])
                   for machine in machines for earlier, later in itertools.pairwise(machine.activity))
    totals = list(itertools.accumulate(size_bytes for _, size_bytes in steps))
    return float(steps[bisect.bisect_left(totals, max(1, fraction * totals[-1]))][0])


def format_breakdown(samples: dict[str, JsonObject], fault_time: float, healthy_time: float) -> str:
    """Returns Markdown tables. The times are Unix times, and the samples must begin before the fault."""
    machines = [MachineSamples(name, series["activity"], series["processor"]) for name, series in samples.items()
                if series["activity"]]
    phases = {
        "Has its first task": [machine.find_start_time() for machine in machines],
        "Has read its last source for others": [machine.find_end_time("repair.served_bytes") for machine in machines],
        "Has stored its last fragment": [machine.find_end_time("repair.written_bytes") for machine in machines]}
    times = [[time for time in phase_times if time is not None] for phase_times in phases.values()]
    written_bytes = sum(machine.get_increase("repair.written_bytes") for machine in machines)
    received_bytes = [machine.get_increase("repair.read_bytes") for machine in machines]
    served_bytes = [machine.get_increase("repair.served_bytes") for machine in machines]
    start_time, end_time = get_quantile(times[0], 0.5), get_quantile(times[-1], 0.9)
    byte_times = [find_progress_time(machines, fraction) for fraction in QUANTILES]
    return "\n".join([
        f"{len(machines)} machines rebuilt {written_bytes / 1e6:.0f} MB from {sum(received_bytes) / 1e6:.0f} MB, by "
        f"{healthy_time - fault_time:.2f} s after the fault. The busiest receiver had "
        f"{max(received_bytes) / statistics.mean(received_bytes):.2f} times the mean, and the busiest sender "
        f"{max(served_bytes) / statistics.mean(served_bytes):.2f}.", "",
        "| Seconds after the fault | First | Half | 90% | Last |", "|---|---|---|---|---|",
        *(f"| {name} | " + " | ".join(f"{get_quantile(phase_times, fraction) - fault_time:.2f}"
                                      for fraction in QUANTILES) + " |"
          for name, phase_times in zip(phases, times)),
        "| Share of the bytes stored | " + " | ".join(f"{time - fault_time:.2f}" for time in byte_times) + " |", "",
        "| From the median first task to 90% of the machines | |", "|---|---|",
        *format_usage(machines, start_time, end_time), "",
        "| From the median first task to 90% of the bytes | |", "|---|---|",
        *format_usage(machines, start_time, byte_times[2]), "",
        "| Longest queues at 90% of the bytes | Replies | Bytes / mean | MB/s sent | Waiting for a core | Stolen |",
        "|---|---|---|---|---|---|", *format_tail_senders(machines, start_time, byte_times[2])])
