"""Clients, loads and assertions that several test modules share."""

import contextlib
import errno
import subprocess

import nbd
import pytest

from bench.load_generator import LoadGenerator


def run_tool(*command, **options):
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, **options)
    assert result.returncode == 0, f"{command} failed:\n{result.stdout}{result.stderr}"
    return result.stdout


@contextlib.contextmanager
def run_in_background(*command, **options):
    with subprocess.Popen(list(map(str, command)), **options) as process:
        try:
            yield process
        finally:
            process.kill()


def connect_nbd(uri):
    handle = nbd.NBD()
    handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
    handle.set_uri_allow_local_file(True)
    handle.connect_uri(uri)
    return handle


def wait_for_command(handle, cookie):
    while not handle.aio_command_completed(cookie):
        handle.poll(-1)


def create_filled_load(cluster, volume_count, volume_bytes):
    """Creates volume0, volume1, ... across the gateways, and writes all their blocks."""
    gateways = list(cluster.get_pids("gateway"))
    uris = [cluster.create_volume(f"volume{index}", volume_bytes, gateways[index % len(gateways)])
            for index in range(volume_count)]
    load = LoadGenerator(uris, cluster.directory.parent / "load")
    load.fill_volumes()
    return load


def assert_fully_redundant(cluster):
    """Checks that all processes run, that health returns to `ok` unaided, and that the disks confirm it."""
    processes = cluster.query_list("local", "list", cluster.directory)
    assert [process["name"] for process in processes if not process["pid"]] == []
    cluster.wait_for_health("ok")
    cluster.run_command("verify")


def assert_refused(cluster, expected_text, *arguments):
    result = cluster.try_command(*arguments)
    assert result.returncode == 1 and expected_text in result.stderr, result.stderr


def verify_without_four_machines(cluster, load, kept_machines):
    """Every stripe then needs its fragments on `kept_machines`."""
    cluster.kill_processes([name for name in cluster.get_pids("node") if name not in kept_machines][:4])
    load.verify_volumes()


def write_until_full(uris, data, start_offset=0):
    """Appends `data` to each volume in turn, and returns the size that all have reached."""
    handles = [connect_nbd(uri) for uri in uris]
    with pytest.raises(nbd.Error) as refusal:
        for offset in range(start_offset, handles[0].get_size(), len(data)):
            for handle in handles:
                handle.pwrite(data, offset)
    assert refusal.value.errnum == errno.ENOSPC
    for handle in handles:
        handle.shutdown()
    return offset
