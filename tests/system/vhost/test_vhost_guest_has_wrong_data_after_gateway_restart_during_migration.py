"""A vhost-user guest keeps the data that it read during a live migration, whatever happens to the gateways.

Only the device writes the guest's page cache and its O_DIRECT buffer, so only the dirty log gets them transferred.
"""

import contextlib
import hashlib
import itertools
import signal
import time
from pathlib import Path

import pytest

from bench.fault_injection import partition_network
from bench.local_cluster import KIB, MIB, open_processes, wait_until
from cluster_control import CONTROLLERS, get_volume, list_nodes, poll_until
from guest_steps import (boot_guest, finish_migration, get_disk_bytes, migrate_guest, start_destination,
                         start_migration, try_write, wait_for_owner)
from known_defect import assert_promise, mark_known_defect
from volume_io import make_data, write_volume

DATA = make_data("guest", 16 * MIB)
READ_COMMAND = "dd if=/dev/vda bs=1M count=16 2>/dev/null | md5sum"
DIRECT_BUFFER_BYTES = 4 * MIB
FAULTS = ["restart", "kill", "takeover", "resize"]
# A fault at `completion` lasts until the guest runs on the destination. `waiting` and `after` hit gateway1.
STAGES = ["before", "waiting", "copy", "completion", "after"]
CI_CASES = [("restart", "copy"), ("restart", "waiting"), ("kill", "copy"), ("kill", "completion"), ("takeover", "copy"),
            ("takeover", "completion"), ("resize", "copy")]


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(gateway_count=2)
    cluster.create_volume("guest", 64 * MIB)
    write_volume(cluster, "guest", DATA, gateway="gateway0")
    return cluster


@pytest.fixture
def source(cluster, start_guest):
    guest = boot_guest(start_guest, cluster.get_vhost_uri("guest", "gateway0"))
    guest.run_shell("exec 3</dev/vda")  # Keeps the page cache, as a mounted file system does.
    return guest


@pytest.fixture
def destination(cluster, start_guest, source):
    return start_destination(cluster, start_guest, cluster.get_vhost_uri("guest", "gateway1"))


@contextlib.contextmanager
def inject_fault(cluster, fault, gateway):
    other_gateway = "gateway1" if gateway == "gateway0" else "gateway0"
    if fault == "resize":
        cluster.run_command("volume", "resize", "guest", "--size", 128 * MIB)
        yield
    elif fault == "takeover":
        is_owner = get_volume(cluster, "guest")["gateway"] == gateway
        with partition_network(cluster, [gateway], [other_gateway, *list_nodes(12), *CONTROLLERS]):
            wait_for_owner(cluster, "guest", other_gateway)
            yield
        wait_until(lambda: not is_owner or "journal_fenced" in cluster.get_log_path(gateway).read_text(),
                   f"{gateway} ends its sessions")
    else:
        cluster.end_processes([gateway], signal.SIGTERM if fault == "restart" else signal.SIGKILL)
        yield
        cluster.start_processes([gateway])
    time.sleep(3)  # QEMU would reconnect meanwhile.


def has_cached_data(guest):
    return guest.run_shell(READ_COMMAND).split()[0] == hashlib.md5(DATA).hexdigest()


def read_late_in_migration(source, destination):
    def count_sent_bytes():
        counters = source.run_command("query-migrate").get("ram", {})
        return (counters.get("normal", 0) + counters.get("duplicate", 0)) * 4 * KIB

    # dd reads its second block into the same buffer once the first has left the pipe.
    source.run_shell(f"mkfifo /tmp/pipe; dd if=/dev/vda of=/tmp/pipe bs={DIRECT_BUFFER_BYTES} count=2 iflag=direct "
                     "2>/dev/null & exec 4</tmp/pipe; dd of=/dev/null bs=4k count=1 <&4 2>/dev/null")
    start_migration(source, destination, {"max-bandwidth": 12 * MIB, "downtime-limit": 0})
    assert poll_until(lambda: count_sent_bytes() >= 224 * MIB, 120, interval_seconds=0.01)
    source.run_command("migrate-set-parameters", {"max-bandwidth": 64 * KIB})
    assert has_cached_data(source)
    source.run_shell(f"dd of=/dev/null bs=4k count={DIRECT_BUFFER_BYTES // (4 * KIB)} <&4 2>/dev/null")


def assert_memory_is_intact(guest):
    assert_promise(has_cached_data(guest), "the page cache has wrong data after the migration")
    expected_digest = hashlib.md5(DATA[DIRECT_BUFFER_BYTES + 4 * KIB:2 * DIRECT_BUFFER_BYTES]).hexdigest()
    assert_promise(guest.run_shell("md5sum <&4").split()[0] == expected_digest,
                   "the O_DIRECT buffer has wrong data after the migration")


def kill_gateway_and_holder(cluster):
    def get_pids():
        pid = cluster.get_pids()["gateway0"]
        children = " ".join(path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/children")).split()
        return {child: int(child) for child in children} | {"gateway0": pid}

    with open_processes(get_pids(), get_pids) as processes:
        processes.send_signal(signal.SIGKILL)
        processes.wait_for_exit()


@pytest.mark.parametrize("fault, stage", [
    pytest.param(fault, stage, marks=[] if (fault, stage) in CI_CASES else [pytest.mark.long])
    for fault in FAULTS for stage in STAGES])
def test_guest_keeps_its_data_through_a_fault(cluster, source, destination, fault, stage):
    def run_fault_at(current_stage, gateway):
        if stage == current_stage:
            with inject_fault(cluster, fault, gateway):
                pass

    run_fault_at("before", "gateway0")
    run_fault_at("waiting", "gateway1")
    read_late_in_migration(source, destination)
    run_fault_at("copy", "gateway0")
    assert try_write(source, 32 * MIB)
    assert source.run_command("query-migrate")["status"] == "active"
    with inject_fault(cluster, fault, "gateway0") if stage == "completion" else contextlib.nullcontext():
        finish_migration(source, destination)
    assert_promise(try_write(destination, 32 * MIB), "a write on the destination did not succeed")
    run_fault_at("after", "gateway1")
    assert_memory_is_intact(destination)
    assert_promise(try_write(destination, 32 * MIB), "the last write did not succeed")
    expected_bytes = (128 if fault == "resize" else 64) * MIB
    assert_promise(poll_until(lambda: get_disk_bytes(destination) == expected_bytes, 60), "the guest has the old size")


def test_guest_keeps_its_data_when_the_gateway_is_killed_while_qemu_waits_for_reads(cluster, source, destination):
    cluster.run_command("volume", "limit", "guest", "--bandwidth", "1M")
    time.sleep(2)
    source.run_shell("cd /sys/block/vda/queue; echo 16384 >read_ahead_kb; echo 128 >max_sectors_kb")
    source.run_shell("dd if=/dev/vda of=/dev/null bs=16M count=1 2>/dev/null & sleep 1")
    # With a short downtime, nearly all pages are sent before QEMU stops the device.
    start_migration(source, destination, {"max-bandwidth": 1024 * MIB, "downtime-limit": 30})
    time.sleep(6)
    assert destination.get_run_state() == "inmigrate"
    cluster.kill_processes(["gateway0"])
    cluster.run_command("volume", "limit", "guest", "--bandwidth", "0")
    finish_migration(source, destination)
    assert_promise(has_cached_data(destination), "the page cache has wrong data after the migration")
    assert_promise(try_write(destination, 32 * MIB), "a write on the destination did not succeed")


def test_guest_continues_when_its_migration_is_cancelled_without_a_gateway(cluster, source, destination):
    start_migration(source, destination, {"max-bandwidth": 64 * KIB})
    source.wait_for_migration("active")
    with inject_fault(cluster, "kill", "gateway0"):
        source.run_command("migrate_cancel")
        time.sleep(2)
    source.wait_for_migration("cancelled")
    assert_promise(try_write(source), "a write on the source did not succeed")


def test_guest_keeps_its_data_when_it_reconnects_during_the_migration(cluster, source, destination):
    offsets = itertools.count(0, 64 * KIB)
    read_late_in_migration(source, destination)
    kill_gateway_and_holder(cluster)
    cluster.start_processes(["gateway0"])
    # A write from before the reconnect waits until the next one shows that the guest still runs on the source.
    wait_until(lambda: try_write(source, 32 * MIB + next(offsets), timeout_seconds=2), "QEMU has reconnected")
    finish_migration(source, destination)
    assert_memory_is_intact(destination)
    assert_promise(try_write(destination, 32 * MIB), "a write on the destination did not succeed")


@pytest.mark.long
@mark_known_defect("QEMU 7.2 discards its dirty log when the socket closes")
def test_guest_keeps_its_data_when_it_migrates_while_disconnected(cluster, source, destination):
    read_late_in_migration(source, destination)
    kill_gateway_and_holder(cluster)
    finish_migration(source, destination)
    assert_memory_is_intact(destination)


def test_guest_that_migrated_while_disconnected_cannot_write(cluster, source, destination):
    read_late_in_migration(source, destination)
    kill_gateway_and_holder(cluster)
    finish_migration(source, destination)
    assert_promise(not try_write(destination, 32 * MIB, timeout_seconds=12), "a guest with wrong pages has written")
    assert "the guest's memory may be corrupt" in cluster.get_log_path("gateway1").read_text()
    destination.process.kill()
    cluster.start_processes(["gateway0"])
    time.sleep(3)
    source.run_command("cont")
    assert try_write(source, 32 * MIB)
    assert_memory_is_intact(source)


def test_guest_that_was_paused_without_a_gateway_keeps_its_disk_after_a_migration(cluster, source, destination):
    with inject_fault(cluster, "restart", "gateway0"):
        source.run_command("stop")
    migrate_guest(source, destination)
    destination.run_command("cont")
    assert_promise(try_write(destination, timeout_seconds=30), "a write on the destination did not succeed")


def test_guest_keeps_its_disk_after_a_second_migration_without_a_gateway(cluster, start_guest, source, destination):
    start_migration(source, destination, {"max-bandwidth": 64 * KIB})
    source.wait_for_migration("active")
    assert try_write(source)
    cluster.kill_processes(["gateway0"])
    source.run_command("migrate_cancel")
    source.wait_for_migration("cancelled")
    destination = start_destination(cluster, start_guest, cluster.get_vhost_uri("guest", "gateway1"))
    migrate_guest(source, destination)
    assert_promise(try_write(destination, timeout_seconds=30), "a write on the destination did not succeed")
