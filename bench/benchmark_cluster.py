"""The command-line options that the benchmarks share, and the cluster, volumes and load that those options select."""

import argparse
import contextlib
import json
import mmap
import os
import shutil
import signal
import sys
import tempfile
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.load_generator import LoadGenerator
from bench.local_cluster import BINARY_DIRECTORY, MIB, ClusterShape, CommandError, LocalCluster, run_local_cluster

CLIENT_MACHINE_COUNT = 16
CREATOR_COUNT = 32


def create_parser(description: str | None, has_output: bool = True) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog=f"python3 -m bench.{Path(sys.argv[0]).stem}", description=description,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--strew", type=Path, default=BINARY_DIRECTORY / "strew", help="the binary to measure")
    parser.add_argument("--strew-load", type=Path, default=BINARY_DIRECTORY / "strew_load", help="the load generator")
    parser.add_argument("--data-directory", type=Path, default=Path("/dev/shm"), help="the parent of the cluster")
    parser.add_argument("--keep-data", action="store_true", help="keep the disks and logs")
    parser.add_argument("--set", action="append", default=[], metavar="SECTION.KEY=VALUE", help="a cluster setting")
    if has_output:
        parser.add_argument("--output", type=Path, help="a file for all results as JSON")
    return parser


def save_results(options: argparse.Namespace, results: object) -> None:
    if options.output:
        options.output.write_text(json.dumps(results))


@contextlib.contextmanager
def create_data_directory(options: argparse.Namespace) -> Iterator[Path]:
    """Yields the parent of the cluster's directory. A failed command or a timeout ends the program."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Unwinds the stack, which stops the cluster.
    directory = Path(tempfile.mkdtemp(prefix="strew-bench-", dir=options.data_directory))
    try:
        yield directory
    except (CommandError, TimeoutError) as error:
        sys.exit(f"error: {error}")
    finally:
        if not options.keep_data:
            shutil.rmtree(directory)


@contextlib.contextmanager
def run_cluster(options: argparse.Namespace, shape: ClusterShape) -> Iterator[LocalCluster]:
    with create_data_directory(options) as directory, \
            run_local_cluster(options.strew, directory / "cluster", shape) as cluster:
        yield cluster


def create_exports(cluster: LocalCluster, indexes: range, size_bytes: int) -> list[str]:
    """Returns the export names of new volumes. It uses the API, since a command per volume would cost more."""
    api = cluster.api

    def create_volume(index: int) -> str:
        return str(api.post("/v1/volumes", {"name": f"volume{index}", "size_bytes": size_bytes})["export_name"])

    with ThreadPoolExecutor(CREATOR_COUNT) as pool:
        return list(pool.map(create_volume, indexes))


def create_volumes(cluster: LocalCluster, volume_count: int, size_bytes: int, volume_skew: float = 0,
                   frontend: str = "nbd") -> list[str]:
    """Returns the URIs of volume0, volume1, ... Each is on the least loaded gateway, for that Zipf exponent."""
    loads = [0.0] * cluster.shape.gateway_count
    gateway_indexes = []
    for index in range(volume_count):
        gateway_indexes.append(loads.index(min(loads)))
        loads[gateway_indexes[-1]] += (index + 1) ** -volume_skew
    names = create_exports(cluster, range(volume_count), size_bytes)
    if frontend == "nvme":
        return [cluster.get_nvme_uris(f"volume{index}", [f"gateway{gateway_indexes[index]}"])[0]
                for index in range(volume_count)]
    if frontend == "vhost":
        return [cluster.get_vhost_uri(f"volume{index}", f"gateway{gateway_indexes[index]}")
                for index in range(volume_count)]
    if "local.nbd_transport=tls" in cluster.shape.settings:  # Each volume has its own credentials.
        return [cluster.get_uri(f"volume{index}", f"gateway{gateway_indexes[index]}") for index in range(volume_count)]
    first_uris = {index: cluster.get_uri("volume0", f"gateway{index}") for index in set(gateway_indexes)}
    return [first_uris[index].replace(names[0], name) for index, name in zip(gateway_indexes, names)]


def create_load(cluster: LocalCluster, options: argparse.Namespace, uris: Sequence[str],
                name: str = "load") -> LoadGenerator:
    return LoadGenerator(uris, cluster.directory.parent / name, options.strew_load)


def parse_pinning(text: str) -> tuple[str, range]:
    role, cores = text.split("=")
    first_core, last_core = map(int, cores.split("-"))
    if role not in ("node", "gateway", "client"):
        raise ValueError(role)
    return role, range(first_core, last_core + 1)


def pin_processes(cluster: LocalCluster, role: str, cores: range) -> None:
    if role == "client":
        os.sched_setaffinity(0, cores)
        return
    for index, pid in enumerate(cluster.get_pids(role).values()):
        os.sched_setaffinity(pid, [cores[index % len(cores)]])


def preallocate_file(path: Path, size_bytes: int) -> None:
    with path.open("r+b") as disk_file:
        allocated_bytes = min(size_bytes, path.stat().st_size)
        os.posix_fallocate(disk_file.fileno(), 0, allocated_bytes)
        # The first two accesses to a page of tmpfs move it between the kernel's lists, under one lock.
        with mmap.mmap(disk_file.fileno(), allocated_bytes, mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ):
            pass
        with open(os.devnull, "wb") as sink:
            for _ in range(2):
                os.sendfile(sink.fileno(), disk_file.fileno(), 0, allocated_bytes)


def preallocate_disks(cluster: LocalCluster, size_bytes: int) -> None:
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda path: preallocate_file(path, size_bytes), cluster.directory.glob("node*/disk*")))


def create_client_parser(description: str | None, gateway_count: int,
                         has_output: bool = True) -> argparse.ArgumentParser:
    """Adds the options of run_client_cluster, and the duration of a measurement."""
    parser = create_parser(description, has_output)
    parser.add_argument("--disk-mib", type=int, default=2048, help="the size of each disk")
    parser.add_argument("--gateways", type=int, default=gateway_count, help="gateway processes")
    parser.add_argument("--threads", type=int, default=1, help="of each gateway")
    parser.add_argument("--nbd-transport", choices=("unix", "tcp"), default="unix")
    parser.add_argument("--node-transport", choices=("unix", "tcp"), default="tcp")
    parser.add_argument("--pin", action="append", default=[], type=parse_pinning, metavar="ROLE=FIRST-LAST",
                        help="pins each node or gateway to one of these cores, or the client to all of them")
    parser.add_argument("--seconds", type=float, default=15, help="the duration of each measurement")
    return parser


@contextlib.contextmanager
def run_client_cluster(options: argparse.Namespace, machine_count: int = CLIENT_MACHINE_COUNT,
                       disks_per_machine: int = 1, is_sparse: bool = False) -> Iterator[LocalCluster]:
    """Yields the cluster of the benchmarks that measure the client path."""
    settings = [f"local.nbd_transport={options.nbd_transport}", *options.set]
    if options.node_transport != "tcp":
        settings.append(f"local.node_transport={options.node_transport}")
    if options.threads > 1:
        settings.append(f"gateway.threads={options.threads}")
    shape = ClusterShape(machine_count, disks_per_machine, options.disk_mib * MIB, options.gateways, tuple(settings))
    with run_cluster(options, shape) as cluster:
        if not is_sparse:
            preallocate_disks(cluster, shape.disk_size_bytes)
        for role, cores in options.pin:
            pin_processes(cluster, role, cores)
        yield cluster
