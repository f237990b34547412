"""Measures what volumes cost when there are very many: creating and listing them, serving them all at once, and the
memory and traffic of idle ones."""

import argparse
import contextlib
import time
from collections import Counter
from collections.abc import Iterator

from bench.benchmark_cluster import create_client_parser, create_exports, create_load, run_client_cluster
from bench.client_measurement import read_cpu_seconds
from bench.load_generator import LoadGenerator, LoadRun
from bench.local_cluster import BLOCK_BYTES, GIB, KIB, MIB, JsonObject, LocalCluster
from bench.process_metrics import read_event_counts, read_status_bytes
from bench.steady_state import read_counters, read_increase

BUSY_VOLUME_BYTES = 128 * MIB
IDLE_TIMEOUT_SECONDS = 40
SPAN_BYTES = 128 * KIB
OVERLOAD_EVENTS = ("gateway.pause_detected", "journal.lease_awaited", "rpc.server_busy")


def parse_options() -> argparse.Namespace:
    parser = create_client_parser(__doc__, gateway_count=4, has_output=False)
    parser.add_argument("--volumes", type=int, default=40_000, help="that are connected and have data")
    parser.add_argument("--catalog-volumes", type=int, default=200_000, help="that exist at the end")
    parser.add_argument("--iops", type=int, default=3000, help="over all connected volumes")
    parser.add_argument("--bursts", action="store_true", help="measure only simultaneous requests to all volumes")
    return parser.parse_args()


def time_volume_creation(cluster: LocalCluster, indexes: range) -> list[str]:
    """Returns the export names of the new volumes."""
    start_time = time.monotonic()
    names = create_exports(cluster, indexes, GIB)
    print(f"Created {len(indexes)} volumes at {len(indexes) / (time.monotonic() - start_time):.0f} per second",
          flush=True)
    return names


def time_commands(cluster: LocalCluster, volume_count: int) -> None:
    for command in (f"volume create extra{volume_count} --size 1G", "volume show volume0", "volume list", "status"):
        start_time = time.monotonic()
        cluster.run_command(*command.split())
        print(f"With {volume_count} volumes, `{command}` takes {time.monotonic() - start_time:.2f} s", flush=True)


def read_memory_bytes(cluster: LocalCluster, role: str) -> int:
    return sum(read_status_bytes(pid, "RssAnon") for pid in cluster.get_pids(role).values())


@contextlib.contextmanager
def start_loads(loads: list[LoadGenerator], *options: object) -> Iterator[list[LoadRun]]:
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(load.start("--span", SPAN_BYTES, *options)) for load in loads]


def run_loads(name: str, loads: list[LoadGenerator], *options: object) -> None:
    start_time = time.monotonic()
    with start_loads(loads, *options) as runs:
        reports = [run.wait() for run in runs]
    kinds: list[JsonObject] = [report["total"][kind] for report in reports for kind in ("reads", "writes")]
    print(f"{name}: {sum(kind['count'] for kind in kinds)} requests in {time.monotonic() - start_time:.1f} s with the "
          f"connections, p99 {max(kind['p99_us'] for kind in kinds) / 1e3} ms", flush=True)


def measure_interval(cluster: LocalCluster, seconds: float) -> tuple[Counter[str], dict[str, float]]:
    """Returns the increase of the counters, and the cores that each role used."""
    pids = cluster.get_pids()
    counters, cpu_seconds = read_counters(cluster), read_cpu_seconds(pids)
    time.sleep(seconds)
    cores = {role: round((total - cpu_seconds[role]) / seconds, 2) for role, total in read_cpu_seconds(pids).items()}
    return read_increase(cluster, counters), cores


def measure_idle_cost(cluster: LocalCluster, name: str, seconds: float) -> tuple[int, int]:
    """Returns the gateways' allocated and resident bytes. A gateway keeps freed memory resident for reuse."""
    counters, cores = measure_interval(cluster, seconds)
    memory_bytes = read_memory_bytes(cluster, "gateway")
    print(f"{name}: the gateways send {counters['bytes_sent'] / seconds:.0f} bytes per second, and use "
          f"{cores['gateway']} cores and {memory_bytes >> 20} MiB; events: {sorted(counters)}", flush=True)
    return read_event_counts(cluster, cluster.get_pids("gateway"))["heap.allocated_bytes"], memory_bytes


def measure_carry_forward(cluster: LocalCluster, busy_load: LoadGenerator, kind: str) -> None:
    """One volume of each gateway turns the journal over, and the others are idle."""
    busy_load.fill_volumes("--sizes", "32K", "--passes", 2)
    counters = read_counters(cluster)
    written_bytes = busy_load.fill_volumes("--sizes", "32K", "--passes", 2)["total"]["writes"]["bytes"]
    counters = read_increase(cluster, counters)
    carried_bytes = counters["flush.blocks_carried"] * BLOCK_BYTES + counters["checkpoint.bytes_carried"]
    print(f"Carry-forward: {carried_bytes / counters['checkpoint.carried']:.0f} bytes per {kind} volume and length "
          f"of the journal, or {carried_bytes / written_bytes:.3f} bytes per byte that the clients write", flush=True)


def wait_for_idle_flushes(cluster: LocalCluster) -> None:
    time.sleep(IDLE_TIMEOUT_SECONDS)
    while {"flush.blocks_written", "gc.blocks_written"} & measure_interval(cluster, 10)[0].keys():
        pass


def create_loads(cluster: LocalCluster, options: argparse.Namespace) -> list[LoadGenerator]:
    """Creates the volumes, and returns one load generator for each gateway."""
    names = time_volume_creation(cluster, range(options.volumes))
    uris = [cluster.get_uri("volume0", f"gateway{index}") for index in range(options.gateways)]
    return [create_load(cluster, options, [uri.replace(names[0], name) for name in names[index::options.gateways]],
                        f"load{index}")
            for index, uri in enumerate(uris)]


def measure_bursts(cluster: LocalCluster, options: argparse.Namespace) -> None:
    """All volumes send requests at the same moment. Any error or lost connection ends the benchmark."""
    loads = create_loads(cluster, options)
    run_loads("Attach", loads, "--preset", "fill", "--sizes", "4K", "--passes", 1 / 32, "--depth", 1)
    for preset, size, depth in ("fill", "32K", 4), ("verify", "128K", 1), ("verify", "4K", 32):
        counters = read_counters(cluster)
        run_loads(f"{preset} with {size} at depth {depth}", loads, "--preset", preset, "--sizes", size,
                  "--depth", depth)
        increase = read_increase(cluster, counters)
        print(f"The gateways use {read_memory_bytes(cluster, 'gateway') >> 20} MiB;",
              ", ".join(f"{name} {increase[name]}" for name in OVERLOAD_EVENTS), flush=True)


def measure_attached_volumes(cluster: LocalCluster, options: argparse.Namespace) -> None:
    loads = create_loads(cluster, options)
    # A gateway keeps the heap that its journal and its flushes have used, however few volumes it has.
    busy_uris = [cluster.create_volume(f"busy{index}", BUSY_VOLUME_BYTES, f"gateway{index}")
                 for index in range(options.gateways)]
    busy_load = create_load(cluster, options, busy_uris, "busy")
    busy_load.fill_volumes("--sizes", "32K", "--passes", 2)
    wait_for_idle_flushes(cluster)
    base_memory_bytes = measure_idle_cost(cluster, "One volume per gateway", options.seconds)
    run_loads("Attach and fill", loads, "--preset", "fill", "--sizes", "16K", "--passes", 0.125, "--depth", 1)
    run_loads("Cloud load", loads, "--preset", "cloud", "--duration", options.seconds,
              "--rate", options.iops / options.gateways)
    measure_carry_forward(cluster, busy_load, "recently written")
    wait_for_idle_flushes(cluster)
    measure_carry_forward(cluster, busy_load, "idle")
    with start_loads(loads, "--preset", "verify", "--sizes", "4K", "--passes", 0, "--rate", 0.01) as runs:
        for run in runs:
            run.wait_for_increase("read_count", 0)
        memory_bytes = measure_idle_cost(cluster, "All connected and idle", options.seconds)
        allocated_kib, resident_kib = ((total - base) / options.volumes / KIB
                                       for total, base in zip(memory_bytes, base_memory_bytes))
        print(f"An idle volume adds {allocated_kib:.1f} KiB allocated and {resident_kib:.1f} KiB resident")
        time_commands(cluster, options.volumes)
    run_loads("Verify", loads, "--preset", "verify", "--depth", 1)


def main() -> None:
    options = parse_options()
    if options.bursts:
        with run_client_cluster(options, is_sparse=True) as cluster:
            return measure_bursts(cluster, options)
    options.set += [f"gateway.idle_timeout={IDLE_TIMEOUT_SECONDS}s", "gateway.merge_age=5s"]
    with run_client_cluster(options, is_sparse=True) as cluster:
        if options.volumes > 0:
            measure_attached_volumes(cluster, options)
        time_volume_creation(cluster, range(options.volumes, options.catalog_volumes))
        time_commands(cluster, options.catalog_volumes)
        print(f"The controllers use {read_memory_bytes(cluster, 'controller') >> 20} MiB")


if __name__ == "__main__":
    main()
