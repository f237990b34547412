"""Brings a cluster to GC's steady state, and counts what its processes write and send."""

import re
import subprocess
from collections import Counter
from collections.abc import Iterable

from bench.load_generator import LoadGenerator
from bench.local_cluster import BLOCK_BYTES, KIB, MIB, JsonObject, LocalCluster
from bench.process_metrics import read_event_counts
from bench.reference_cluster import USABLE_FRACTION

CLOUD_WRITE_BYTES_PER_REQUEST = 0.75 * 32 * KIB


def get_volume_bytes(cluster: LocalCluster, live_percent: float, volume_count: int) -> int:
    """Returns the size at which the volumes together fill live_percent of the usable capacity."""
    raw_bytes = cluster.shape.machine_count * cluster.shape.disks_per_machine * cluster.shape.disk_size_bytes
    return round(raw_bytes * USABLE_FRACTION * live_percent / 100 / volume_count / MIB) * MIB


def run_cloud_load(load: LoadGenerator, rate: int, written_bytes: float, *options: object) -> JsonObject:
    duration_seconds = written_bytes / (rate * CLOUD_WRITE_BYTES_PER_REQUEST)
    return load.run("--preset", "cloud", "--rate", rate, "--duration", duration_seconds, "--timeout", 120, *options)


def read_tcp_bytes(pids: Iterable[int]) -> Counter[str]:
    """Returns the bytes of each open TCP connection of the processes, under `bytes_sent|bytes_received ADDRESSES`,
    and its sent packets under `data_segs_out ADDRESSES`."""
    owners = [f"pid={pid}," for pid in pids]
    counts: Counter[str] = Counter()
    for line in subprocess.run(["ss", "-tinpOH"], check=True, capture_output=True, text=True).stdout.splitlines():
        if any(owner in line for owner in owners):
            counts.update({f"{name} {line.split()[3:5]}": int(count)
                           for name, count in re.findall(r"(bytes_sent|bytes_received|data_segs_out):(\d+)", line)})
    return counts


def read_counters(cluster: LocalCluster) -> Counter[str]:
    """Returns the events of gateways and nodes, and the gateways' TCP bytes, which exclude NBD on unix sockets."""
    gateway_pids = cluster.get_pids("gateway")
    return read_event_counts(cluster, gateway_pids | cluster.get_pids("node")) + read_tcp_bytes(gateway_pids.values())


def read_increase(cluster: LocalCluster, initial_counters: Counter[str]) -> Counter[str]:
    """Returns the increase of read_counters, with the TCP bytes summed over the connections that are still open."""
    increase: Counter[str] = Counter()
    for name, count in (read_counters(cluster) - initial_counters).items():
        increase[name.split()[0]] += count
    return increase


def compute_amplification(counters: Counter[str], client_bytes: int) -> JsonObject:
    """counters holds the result of read_increase while the clients wrote client_bytes."""
    gc_bytes = counters["gc.blocks_written"] * BLOCK_BYTES
    stored_bytes = (counters["flush.blocks_written"] + counters["volume.blocks_written_directly"]) * BLOCK_BYTES
    ratios = {
        "write_amplification": 1 + gc_bytes / client_bytes,
        "written_to_chunks": (stored_bytes + gc_bytes) / client_bytes,
        "per_flushed_byte": 1 + gc_bytes / max(stored_bytes, 1),
        "flushed": stored_bytes / client_bytes,
        "merged": counters["gc.blocks_merged"] * BLOCK_BYTES / client_bytes,
        "index": counters["checkpoint.blocks_written"] * BLOCK_BYTES / client_bytes,
        "sent": counters["bytes_sent"] / client_bytes,
        "received": counters["bytes_received"] / client_bytes,
        "written_to_disks": counters["disk.written_bytes"] / client_bytes}
    return {name: round(ratio, 2) for name, ratio in ratios.items()}
