"""The results of the main job, and their text form."""

import dataclasses
import os
import statistics
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from bench.local_cluster import MIB, JsonObject
from bench.rebuild_measurement import DiskShare, RebuildTimes
from bench.rebuild_profiles import READ_BYTES_PER_LOST_BYTE, Profile

# The load generator's clock starts once it has connected, so it sees the fault up to this much earlier.
MAX_LOAD_START_SECONDS = 0.5


@dataclass(frozen=True)
class Rebuild:
    disk_ids: list[int]
    is_in_journal_lane: bool
    held_bytes: int
    times: RebuildTimes
    shares: list[DiskShare]
    load: JsonObject
    fault_offset_seconds: float  # From the start of the load.
    first_read_seconds: float | None
    node_cpu_seconds: float
    leader_cpu_seconds: float
    leader_peak_memory_bytes: int
    host_idle_seconds: float
    stolen_cores: list[float]  # For each second from the fault.

    @property
    def lost_bytes(self) -> int:
        """Journal space and deleted chunks are not rebuilt, and bytes that were rebuilt twice were lost only once."""
        return max(1, min(self.held_bytes, sum(share.written_bytes for share in self.shares)))

    def compute_machine_ratio(self, get_bytes: Callable[[DiskShare], int]) -> float:
        """Returns the busiest machine's bytes over the mean."""
        machine_bytes: Counter[str] = Counter()
        for share in self.shares:
            machine_bytes[share.machine] += get_bytes(share)
        return max(machine_bytes.values()) * len(machine_bytes) / max(1, machine_bytes.total())

    def compute_worst_second_ms(self, kind: str) -> float:
        """Returns the highest p99 of a 1 s window that overlaps the rebuild."""
        end_seconds = self.fault_offset_seconds + self.times.detection_seconds + self.times.transfer_seconds
        first_index = max(0, int(self.fault_offset_seconds - MAX_LOAD_START_SECONDS))
        windows = self.load["seconds"][first_index:int(end_seconds) + 1]
        return float(max((window[kind]["p99_us"] for window in windows), default=0)) / 1000

    def compute_steady_p99_ms(self, kind: str) -> float:
        """Returns the median p99 of the 1 s windows before the fault."""
        windows = self.load["seconds"][:max(1, int(self.fault_offset_seconds - MAX_LOAD_START_SECONDS))]
        return float(statistics.median(window[kind]["p99_us"] for window in windows)) / 1000


def fit_projected_seconds(rebuilds: list[Rebuild], profile: Profile) -> float | None:
    """Fits a line through the sizes of loss and their transfer times, and scales only its slope."""
    if not profile.small_lost_mib or len(rebuilds) < 2:
        return None
    seconds_per_byte, fixed_seconds = statistics.linear_regression(
        [float(rebuild.lost_bytes) for rebuild in rebuilds], [rebuild.times.transfer_seconds for rebuild in rebuilds])
    detection_seconds = statistics.mean(rebuild.times.detection_seconds for rebuild in rebuilds)
    return detection_seconds + max(fixed_seconds, 0) + profile.project_transfer_seconds(seconds_per_byte, 1)


def summarize_rebuilds(rebuilds: list[Rebuild], profile: Profile) -> JsonObject:
    """Times are means. Ratios and latencies are those of the worst rebuild."""
    detection_seconds = statistics.mean(rebuild.times.detection_seconds for rebuild in rebuilds)
    transfer_seconds = statistics.mean(rebuild.times.transfer_seconds for rebuild in rebuilds)
    lost_bytes = statistics.mean(rebuild.lost_bytes for rebuild in rebuilds)
    read_ratio = statistics.mean(sum(share.read_bytes for share in rebuild.shares) for rebuild in rebuilds) / lost_bytes
    code = min(READ_BYTES_PER_LOST_BYTE, key=lambda name: abs(READ_BYTES_PER_LOST_BYTE[name] - read_ratio))
    return {
        "code": code,
        "detection_seconds": detection_seconds,
        "transfer_seconds": transfer_seconds,
        "total_lost_bytes": sum(rebuild.lost_bytes for rebuild in rebuilds),
        "sample_seconds": (detection_seconds + transfer_seconds) * len(rebuilds),
        "projected_seconds": detection_seconds + profile.project_transfer_seconds(transfer_seconds, lost_bytes),
        "fitted_seconds": fit_projected_seconds(rebuilds, profile),
        "roofline_ratio": transfer_seconds / profile.compute_roofline_seconds(lost_bytes, code),
        "max_share_ratio": max(share.share_ratio for rebuild in rebuilds for share in rebuild.shares),
        "max_sender_ratio": max(rebuild.compute_machine_ratio(lambda share: share.read_bytes) for rebuild in rebuilds),
        "max_receiver_ratio": max(rebuild.compute_machine_ratio(lambda share: share.written_bytes)
                                  for rebuild in rebuilds),
        "p99_ms": {kind: max(rebuild.load["marked"][kind]["p99_us"] for rebuild in rebuilds) / 1000
                   for kind in ("reads", "writes")},
        "worst_second_p99_ms": {kind: max(rebuild.compute_worst_second_ms(kind) for rebuild in rebuilds)
                                for kind in ("reads", "writes")},
    }


def format_summary(summary: JsonObject) -> str:
    p99, worst = summary["p99_ms"], summary["worst_second_p99_ms"]
    return (f"  busiest disk's writes / fair share {summary['max_share_ratio']:.2f}; busiest machine / mean: "
            f"sender {summary['max_sender_ratio']:.2f}, receiver {summary['max_receiver_ratio']:.2f}\n"
            f"  client p99: reads {p99['reads']:.1f} ms, writes {p99['writes']:.1f} ms; "
            f"worst 1 s window: {worst['reads']:.1f} ms, {worst['writes']:.1f} ms\n"
            f"  detection {summary['detection_seconds']:.3f} s, transfer {summary['transfer_seconds']:.3f} s "
            f"({summary['roofline_ratio']:.2f} x the {summary['code']} roofline), "
            f"projected {summary['projected_seconds']:.0f} s"
            + (f", by the fit {summary['fitted_seconds']:.0f} s" if summary["fitted_seconds"] is not None else ""))


def format_rebuild(rebuild: Rebuild, profile: Profile) -> str:
    shares = rebuild.shares
    read_bytes = sum(share.read_bytes for share in shares)
    seconds = rebuild.times.detection_seconds + rebuild.times.transfer_seconds
    reads, writes = rebuild.load["marked"]["reads"], rebuild.load["marked"]["writes"]
    idle_cores = rebuild.host_idle_seconds / seconds
    first_read = "" if rebuild.first_read_seconds is None else f"first read after {rebuild.first_read_seconds:.2f} s; "
    return (f"Disk {','.join(map(str, rebuild.disk_ids))}{' (in a journal lane)' * rebuild.is_in_journal_lane}: "
            f"lost {rebuild.lost_bytes / MIB:.0f} MiB, read {read_bytes / rebuild.lost_bytes:.2f} x that; "
            f"{sum(share.read_bytes + share.written_bytes > 0 for share in shares)} of {len(shares)} disks took part\n"
            f"  {first_read}nodes read {read_bytes / 1e9 / max(rebuild.node_cpu_seconds, 0.01):.2f} GB per CPU second "
            f"on {rebuild.node_cpu_seconds / seconds:.1f} cores; "
            f"leader {rebuild.leader_cpu_seconds / seconds:.2f} cores, "
            f"{rebuild.leader_peak_memory_bytes / MIB:.0f} MiB; {idle_cores:.1f} idle cores"
            f"{' (the processor was the limit)' * (idle_cores < 0.1 * (os.cpu_count() or 1))}; "
            f"{max(rebuild.stolen_cores):.1f} stolen cores in the worst second\n"
            f"  clients {(reads['count'] + writes['count']) / seconds:.0f} IOPS, "
            f"{(reads['bytes'] + writes['bytes']) / seconds / 1e6:.0f} MB/s; "
            f"p50: reads {reads['p50_us'] / 1000:.1f} ms, writes {writes['p50_us'] / 1000:.1f} ms; "
            f"longest {max(reads['max_us'], writes['max_us']) / 1000:.0f} ms; p99 before the fault: "
            f"{rebuild.compute_steady_p99_ms('reads'):.1f} ms, {rebuild.compute_steady_p99_ms('writes'):.1f} ms\n"
            f"{format_summary(summarize_rebuilds([rebuild], profile))}")


def make_results(rebuilds: list[Rebuild], profile: Profile, seed: int) -> JsonObject:
    return {"profile": dataclasses.asdict(profile), "seed": seed, "summary": summarize_rebuilds(rebuilds, profile),
            "rebuilds": [dataclasses.asdict(rebuild) for rebuild in rebuilds]}
