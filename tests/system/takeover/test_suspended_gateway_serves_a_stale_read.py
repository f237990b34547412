"""A gateway that was suspended together with its clock, as in a paused VM, returns no overwritten data."""

import os
import struct
import time
from pathlib import Path

import nbd

from bench.fault_injection import kill_and_restart, pause_processes
from bench.local_cluster import MIB, wait_until
from cluster_control import call_api, start_partition, wait_for_stable_health
from known_defect import assert_promise
from support import connect_nbd, run_tool, wait_for_command
from volume_io import JOURNAL_WRITE_SIZES, describe_data, make_data, try_request, wait_for_uri, write_volume

# Subtracts the nanoseconds in the file OFFSET_PATH from the process's clocks.
CLOCK_SOURCE = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long* offset_ns;
__attribute__((constructor)) static void map_offset(void) {
  offset_ns = mmap(0, 8, PROT_READ, MAP_SHARED, open(OFFSET_PATH, O_RDONLY | O_CLOEXEC), 0);
}
int clock_gettime(clockid_t id, struct timespec* time) {
  int result = syscall(SYS_clock_gettime, id, time);
  if (result == 0 && offset_ns && (id == CLOCK_BOOTTIME || id == CLOCK_MONOTONIC || id == CLOCK_REALTIME)) {
    long ns = time->tv_sec * 1000000000L + time->tv_nsec - *offset_ns;
    *time = (struct timespec){ns / 1000000000L, ns % 1000000000L};
  }
  return result;
}
"""


def restart_with_clock_offset(cluster, monkeypatch, offset_path, library_path):
    offset_path.write_bytes(bytes(8))
    run_tool("cc", "-shared", "-fPIC", f'-DOFFSET_PATH="{offset_path}"', "-xc", "-", "-o", library_path,
             input=CLOCK_SOURCE)
    with monkeypatch.context() as environment, kill_and_restart(cluster, ["gateway0"]):
        environment.setenv("LD_PRELOAD", str(library_path))
    assert str(library_path) in Path(f"/proc/{cluster.get_pids()['gateway0']}/maps").read_text()


@JOURNAL_WRITE_SIZES
def test_gateway_that_was_suspended_with_its_clock_serves_no_stale_read(start_cluster, monkeypatch, tmp_path,
                                                                        write_bytes):
    cluster = start_cluster(gateway_count=2)
    offset_path = tmp_path / "offset"
    restart_with_clock_offset(cluster, monkeypatch, offset_path, tmp_path / "clock.so")
    cluster.create_volume("volume", 8 * MIB)
    handle = connect_nbd(wait_for_uri(cluster, "volume", "gateway0"))
    handle.pwrite(make_data("old", write_bytes), 0)
    wait_for_stable_health(cluster)
    data, buffer = make_data("overwrite", write_bytes), nbd.Buffer(write_bytes)

    with pause_processes(cluster, ["gateway0"]), offset_path.open("r+b") as offset_file:
        time.sleep(0.02)  # The clock must not step back behind a time that the gateway has read.
        pause_time_ns = time.monotonic_ns()
        write_volume(cluster, "volume", data, gateway="gateway1")
        cookie = handle.aio_pread(buffer, 0)
        os.pwrite(offset_file.fileno(), struct.pack("q", time.monotonic_ns() - pause_time_ns), 0)
    if try_request(wait_for_command, handle, cookie):
        result = buffer.to_bytearray()
        assert_promise(result == data, f"a read after the overwrite returned {describe_data(result)}")


def test_suspended_gateway_with_five_removed_disks_serves_no_stale_read(start_cluster, monkeypatch, tmp_path):
    cluster = start_cluster(machine_count=17, gateway_count=2)
    cluster.kill_processes(["gateway1"])
    offset_path = tmp_path / "offset"
    restart_with_clock_offset(cluster, monkeypatch, offset_path, tmp_path / "clock.so")
    cluster.create_volume("volume", 8 * MIB)
    handle = connect_nbd(wait_for_uri(cluster, "volume", "gateway0"))
    handle.pwrite(make_data("old"), 0)
    wait_until(lambda: len(cluster.list_lane_disks()) == 12, "only gateway0 has a journal")
    disks = cluster.list_lane_disks()[:5]
    cluster.start_processes(["gateway1"])
    wait_for_stable_health(cluster)
    minority = ["gateway0", *(disk["machine"] for disk in disks)]
    majority = [name for name in cluster.get_pids() if name not in minority and not name.startswith("etcd")]
    data, buffer = make_data("overwrite"), nbd.Buffer(4096)

    with pause_processes(cluster, ["gateway0"]), offset_path.open("r+b") as offset_file:
        time.sleep(0.02)  # The clock must not step back behind a time that the gateway has read.
        pause_time_ns = time.monotonic_ns()
        start_partition(cluster, minority, majority)
        for disk in disks:
            wait_until(lambda: call_api(cluster, "DELETE", f"/v1/disks/{disk['id']}", {"force": True})[0] == 200,
                       f"disk {disk['id']} is removed")
        wait_until(lambda: try_request(write_volume, cluster, "volume", data, 0, "gateway1"), "gateway1 overwrites")
        cookie = handle.aio_pread(buffer, 0)
        os.pwrite(offset_file.fileno(), struct.pack("q", time.monotonic_ns() - pause_time_ns), 0)
    if try_request(wait_for_command, handle, cookie):
        result = buffer.to_bytearray()
        assert result == data, f"a read after the overwrite returned {describe_data(result)}"
