"""QEMU 7.2 stops reconnecting if its socket closes while the device is stopped, so it must not see such a close."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from bench.fault_injection import kill_and_restart, pause_processes
from bench.local_cluster import MIB, wait_until
from cluster_control import list_nodes, poll_until, send_signal
from guest_steps import (boot_guest, get_disk_bytes, get_socket_path, poll_write_status, start_write, try_write,
                         wait_for_owner)
from known_defect import assert_promise, mark_known_defect
from support import run_tool


def boot_writing_guest(cluster, start_guest):
    cluster.create_volume("guest", 64 * MIB)
    guest = boot_guest(start_guest, cluster.get_vhost_uri("guest"))
    assert try_write(guest)
    return guest


@pytest.mark.parametrize("fault", ["restart", "takeover"])
def test_guest_that_was_paused_in_a_fault_sees_a_resize_and_survives_a_restart(start_cluster, start_guest, fault):
    cluster = start_cluster(gateway_count=2)
    guest = boot_writing_guest(cluster, start_guest)
    guest.run_command("stop")
    if fault == "restart":
        cluster.restart_processes(["gateway0"], signal.SIGTERM)
    else:
        with pause_processes(cluster, ["gateway0"]):
            wait_for_owner(cluster, "guest", "gateway1")
    time.sleep(5)
    guest.run_command("cont")
    assert try_write(guest)
    cluster.run_command("volume", "resize", "guest", "--size", 128 * MIB)
    assert_promise(poll_until(lambda: get_disk_bytes(guest) == 128 * MIB, 45), "the guest has the old size")
    cluster.restart_processes(["gateway0"], signal.SIGTERM)
    assert_promise(try_write(guest), "the write after the next restart did not succeed")


def count_pending_connections(socket_path):
    """Returns the length of the accept queue, or None if no process listens on `socket_path`."""
    fields = run_tool("ss", "--unix", "--listening", "--no-header", "src", socket_path).split()
    return int(fields[2]) if fields else None


@mark_known_defect("QEMU 7.2 does not reconnect after a close within its handshake")
def test_disk_works_after_the_gateway_exits_in_a_reconnect_handshake(cluster, start_guest):
    guest = boot_writing_guest(cluster, start_guest)
    socket_path = get_socket_path(cluster, "guest")
    cluster.kill_processes(["gateway0"])
    time.sleep(0.3)
    # QEMU reconnects only once the new gateway is paused.
    guest.process.send_signal(signal.SIGSTOP)
    cluster.start_processes(["gateway0"])
    wait_until(lambda: count_pending_connections(socket_path) == 0, "the new gateway listens")
    send_signal(cluster, ["gateway0"], signal.SIGSTOP)
    guest.process.send_signal(signal.SIGCONT)
    wait_until(lambda: count_pending_connections(socket_path), "QEMU has reconnected")
    time.sleep(2.5)
    cluster.restart_processes(["gateway0"])
    assert_promise(try_write(guest, timeout_seconds=30), "the write after the second restart did not succeed")


def test_disk_survives_a_restart_while_a_pause_waits_for_a_write(cluster, start_guest):
    guest = boot_writing_guest(cluster, start_guest)
    with kill_and_restart(cluster, list_nodes(3)), ThreadPoolExecutor() as executor:
        start_write(guest)
        guest.wait_for_blocked_write()
        pause = executor.submit(guest.run_command, "stop")
        time.sleep(3)
        cluster.restart_processes(["gateway0"], signal.SIGTERM)
        pause.result()
    time.sleep(5)
    guest.run_command("cont")
    assert poll_write_status(guest) == "0"
    cluster.restart_processes(["gateway0"], signal.SIGTERM)
    assert_promise(try_write(guest, timeout_seconds=40), "the write after the next restart did not succeed")


def test_disk_survives_a_pause_under_a_hung_gateway(cluster, start_guest):
    guest = boot_writing_guest(cluster, start_guest)
    time.sleep(2)  # The holder starts once QEMU has been silent for a moment.
    send_signal(cluster, ["gateway0"], signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        for command, change_gateway in (("stop", cluster.kill_processes), ("cont", cluster.start_processes)):
            reply = executor.submit(guest.run_command, command)
            time.sleep(2)
            change_gateway(["gateway0"])
            assert_promise(reply.exception() is None, f"QEMU exited during {command}")
    assert_promise(try_write(guest, timeout_seconds=30), "the write after the restart did not succeed")
