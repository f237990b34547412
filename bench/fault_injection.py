"""Faults of a local cluster that last for the duration of a `with` block."""

import contextlib
import signal
from collections.abc import Iterator, Sequence

from bench.local_cluster import LocalCluster, open_processes


@contextlib.contextmanager
def pause_processes(cluster: LocalCluster, names: Sequence[str]) -> Iterator[None]:
    with open_processes(names, cluster.get_pids) as processes:
        processes.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            processes.send_signal(signal.SIGCONT)


@contextlib.contextmanager
def kill_and_restart(cluster: LocalCluster, names: Sequence[str]) -> Iterator[None]:
    cluster.kill_processes(names)
    yield
    cluster.start_processes(names)


@contextlib.contextmanager
def inject_disk_fault(cluster: LocalCluster, disk_path: str, fault: str, *options: object) -> Iterator[None]:
    cluster.run_command("local", "fault", cluster.directory, disk_path, fault, *options)
    yield
    cluster.inject_fault(disk_path, "resume")


@contextlib.contextmanager
def degrade_node(cluster: LocalCluster, name: str, *options: object) -> Iterator[None]:
    cluster.run_command("local", "degrade", cluster.directory, name, *options)
    yield
    cluster.run_command("local", "degrade", cluster.directory, name)


@contextlib.contextmanager
def partition_network(cluster: LocalCluster, sources: Sequence[str], destinations: Sequence[str],
                      is_one_way: bool = False) -> Iterator[None]:
    cluster.run_command("local", "partition", cluster.directory, "--from", ",".join(sources),
                        "--to", ",".join(destinations), *(["--one-way"] if is_one_way else []))
    yield
    cluster.run_command("local", "heal", cluster.directory)
