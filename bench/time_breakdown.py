"""Shows where the time of a rebuild went, from the samples of every machine. See docs/benchmarks.md."""

import math
import statistics
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from bench.local_cluster import JsonObject

LAST_MACHINE_COUNT = 5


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
        return "reads wait for its own link" if sample["ingress.waiters"] else "reads wait for senders"
    if sample["repair.tasks"]:
        return "lists chunks, decodes or writes"
    if sample["repair.written_bytes"] == machine.activity[-1]["repair.written_bytes"]:
        return "has finished"
    return "waits for a task"


def classify_sender(_: MachineSamples, sample: JsonObject) -> str:
    if sample["egress.waiters"]:
        return "replies wait for its own link"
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

    def get_mean(get_value: Callable[[JsonObject], float]) -> float:
        return statistics.mean(map(get_value, samples)) if samples else 0

    return [
        f"| Receiving side | {format_states(machines, start_time, end_time, classify_receiver)} |",
        f"| Sending side | {format_states(machines, start_time, end_time, classify_sender)} |",
        f"| Computing | {get_mean_rate(processors, 'running_seconds'):.2f} cores per node, and "
        f"{get_mean_rate(processors, 'runnable_seconds'):.2f} threads that wait for a core; the host is "
        f"{get_mean_rate(processors, 'host_busy_seconds'):.0%} busy, and "
        f"{get_mean_rate(processors, 'host_stolen_seconds'):.0%} is stolen |",
        f"| Link, without small requests | in {get_mean_rate(activities, 'ingress.bytes') / 1e6:.1f} MB/s, out "
        f"{get_mean_rate(activities, 'egress.bytes') / 1e6:.1f} MB/s; windows of "
        f"{get_mean(lambda sample: sample['ingress.window']) / 1024:.0f} and "
        f"{get_mean(lambda sample: sample['egress.window']) / 1024:.0f} KiB; paced "
        f"{get_mean(lambda sample: sample['ingress.paced_rate'] > 0):.0%} and "
        f"{get_mean(lambda sample: sample['egress.paced_rate'] > 0):.0%} of the time |",
        f"| Disks | {get_mean_rate(activities, 'disks.bytes') / 1e6:.1f} MB/s per machine; busy "
        f"{get_mean(lambda sample: sample['disks.busy'] / max(1, sample['disks.open'])):.0%} of the time, with "
        f"{get_mean(lambda sample: sample['disks.waiters']):.1f} queued operations per machine |"]


def format_last_machines(machines: list[MachineSamples], counter: str, fault_time: float,
                         end_time: float) -> list[str]:
    def get_relative_bytes(machine: MachineSamples, name: str) -> float:
        return machine.get_increase(name) / statistics.mean(other.get_increase(name) for other in machines)

    lines = []
    for machine in sorted(machines, key=lambda other: other.find_end_time(counter) or 0)[-LAST_MACHINE_COUNT:]:
        last_time = machine.find_end_time(counter) or fault_time
        processor = select_samples(machine.processor, fault_time, last_time)
        lines.append(f"| {machine.name} | {last_time - fault_time:.2f} | "
                     f"{get_relative_bytes(machine, 'repair.read_bytes'):.2f} | "
                     f"{get_relative_bytes(machine, 'repair.served_bytes'):.2f} | "
                     f"{compute_rate(processor, 'runnable_seconds'):.2f} | "
                     f"{format_states([machine], end_time, last_time, classify_receiver)} |")
    return lines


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
    return "\n".join([
        f"{len(machines)} machines rebuilt {written_bytes / 1e6:.0f} MB from {sum(received_bytes) / 1e6:.0f} MB. Health "
        f"was ok {healthy_time - fault_time:.2f} s after the fault. The busiest receiver had "
        f"{max(received_bytes) / statistics.mean(received_bytes):.2f} times the mean, and the busiest sender "
        f"{max(served_bytes) / statistics.mean(served_bytes):.2f}.", "",
        "| Seconds after the fault | First | Half | 90% | Last |", "|---|---|---|---|---|",
        *(f"| {name} | " + " | ".join(f"{get_quantile(phase_times, fraction) - fault_time:.2f}"
                                      for fraction in (0, 0.5, 0.9, 1)) + " |"
          for name, phase_times in zip(phases, times)), "",
        "| From the median first task to the 90% | |", "|---|---|", *format_usage(machines, start_time, end_time), "",
        "| Last machines | Seconds | Received / mean | Sent / mean | Threads that wait for a core | After the 90% |",
        "|---|---|---|---|---|---|", *format_last_machines(machines, "repair.written_bytes", fault_time, end_time)])
