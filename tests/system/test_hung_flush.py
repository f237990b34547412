"""A block device that hangs in a cache flush keeps neither a crashed node's port nor its other disks."""

import contextlib
import os
import signal
import socket
import struct
import threading
from pathlib import Path
from unittest import mock

import pytest

from bench.local_cluster import MIB, wait_until
from cluster_control import poll_until, send_signal
from support import assert_fully_redundant, connect_nbd, run_in_background, run_tool

READ, WRITE, DISCONNECT, FLUSH = range(4)

pytestmark = pytest.mark.skipif(not all(os.access(path, os.W_OK) for path in ("/dev/loop-control", "/dev/fuse")),
                                reason="it needs loop devices and FUSE")


class ImageServer(threading.Thread):
    """An oldstyle NBD server. In a flush for which `should_hang` is true, it clears `is_working` and waits for it."""

    def __init__(self, image, listener):
        super().__init__(daemon=True)
        self._image, self._listener = image, listener
        self.is_working = threading.Event()
        self.is_working.set()
        self.should_hang = lambda: False
        self.flush_count = 0

    def run(self):
        with self._listener.accept()[0] as connection:
            size_bytes = os.fstat(self._image).st_size
            connection.sendall(struct.pack(">8sQQI124x", b"NBDMAGIC", 0x420281861253, size_bytes, 1 | 4))
            while len(header := connection.recv(28, socket.MSG_WAITALL)) == 28:
                command, cookie, offset, size_bytes = struct.unpack(">6xHQQI", header)
                if command == DISCONNECT:
                    break
                if command == FLUSH:
                    self.flush_count += 1
                    if self.should_hang():
                        self.is_working.clear()
                    self.is_working.wait()
                if command == WRITE:
                    os.pwrite(self._image, connection.recv(size_bytes, socket.MSG_WAITALL), offset)
                data = os.pread(self._image, size_bytes, offset) if command == READ else b""
                connection.sendall(struct.pack(">IIQ", 0x67446698, 0, cookie) + data)


@contextlib.contextmanager
def replace_by_block_device(cluster, path):
    """Yields the server behind a loop device, to which `path` then links."""
    mount_point, socket_path = path.with_name("mount"), path.with_name("socket")
    mount_point.mkdir()
    cluster.stop()
    with contextlib.ExitStack() as stack:
        image = stack.enter_context(path.rename(path.with_name("image")).open("r+b"))
        server = ImageServer(image.fileno(),
                             stack.enter_context(socket.create_server(str(socket_path), family=socket.AF_UNIX)))
        server.start()
        stack.enter_context(run_in_background("nbdfuse", mount_point / "disk", "--unix", socket_path))
        wait_until((mount_point / "disk").exists, "nbdfuse has mounted the image")
        stack.callback(run_tool, "umount", "--lazy", mount_point)
        device = run_tool("/sbin/losetup", "--find", "--show", mount_point / "disk").strip()
        stack.callback(run_tool, "/sbin/losetup", "--detach", device)
        stack.callback(cluster.stop)
        stack.callback(server.is_working.set)
        path.symlink_to(device)
        cluster.start()
        yield server


def list_children(pid):
    return [int(child) for path in Path(f"/proc/{pid}/task").glob("*/children")
            for child in read_task_file(path).split()]


def read_task_file(path):
    """A thread may exit at any time."""
    with contextlib.suppress(OSError):
        return path.read_text()
    return ""


def has_blocked_thread(pids):
    return any(read_task_file(path).rpartition(")")[2].startswith(" D")
               for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/stat"))


def get_disk_states(cluster):
    return {Path(disk["path"]).name: disk["state"] for disk in cluster.get_disks().values()
            if disk["machine"] == "node0"}


@pytest.mark.slow
def test_node_restarts_with_its_other_disk(start_cluster):
    cluster = start_cluster(disks_per_machine=2, disk_size_bytes=96 * MIB)
    with replace_by_block_device(cluster, cluster.directory / "node0/disk0") as server:
        handle = connect_nbd(cluster.create_volume("disk", 8 * MIB))
        pid = cluster.get_pids()["node0"]

        def is_thread_blocked():
            return has_blocked_thread([pid, *list_children(pid)])

        def try_hanging_a_flush():
            handle.pwrite(os.urandom(8 * MIB), 0)
            if poll_until(lambda: not server.is_working.is_set() and is_thread_blocked(), 1):
                return True
            server.is_working.set()
            return False

        # Most flushes belong to synchronous writes, for which the kernel waits without a thread. Those must not hang.
        with mock.patch.object(server, "should_hang", is_thread_blocked):
            wait_until(try_hanging_a_flush, "a thread waits for a flush")
        send_signal(cluster, ["node0"], signal.SIGKILL)
        wait_until(lambda: "node0" not in cluster.get_pids(), "the node has exited", 30)
        cluster.start_processes(["node0"])
        wait_until(lambda: get_disk_states(cluster)["disk0"] != "up" and get_disk_states(cluster)["disk1"] == "up",
                   "the healthy disk is up")
        server.is_working.set()
        cluster.restart_processes(["node0"], signal.SIGTERM)
        assert_fully_redundant(cluster)

        # Without its helper process, the node flushes by itself.
        (helper_pid,) = list_children(cluster.get_pids()["node0"])
        os.kill(helper_pid, signal.SIGKILL)
        flush_count = server.flush_count
        handle.pwrite(os.urandom(8 * MIB), 0)
        wait_until(lambda: server.flush_count > flush_count, "the device is flushed")
        assert_fully_redundant(cluster)
        assert get_disk_states(cluster) == {"disk0": "up", "disk1": "up"}
