"""Linux guests, as an NVMe/TCP host or with a virtio disk, built with the product's test helpers.

STREW_SOURCE needs build/guest-kernel and build/nvme-guest, which `make test-long` fetches.
"""

import contextlib
import io
import os
import socket
import subprocess
import sys

sys.path.insert(0, os.environ["STREW_SOURCE"])
from tests.system import nvme_guest, qemu_guest  # noqa: E402
from tests.system.nvme_guest import DEVICE, make_connect_command  # noqa: E402, F401
from tests.system.raw_nvme import HOST_NQN  # noqa: E402, F401

KERNEL_DIRECTORIES = {"6.1": qemu_guest.KERNEL_DIRECTORY, "6.12": nvme_guest.NVME_GUEST_DIRECTORY}


class LinuxHost:
    def __init__(self, directory, kernel_version):
        self.directory, self.kernel_directory = directory, KERNEL_DIRECTORIES[kernel_version]

    def __enter__(self):
        with contextlib.redirect_stdout(io.StringIO()):
            self.guest = nvme_guest.start_nvme_guest(
                self.start_qemu, self.directory, self.kernel_directory, options=("-smp", 2)
            )
        self.guest.allows_io_errors = True
        return self

    def __exit__(self, *exception):
        self.process.kill()
        self.process.wait()

    def start_qemu(self, _uri, *options):
        monitor_socket, qemu_socket = socket.socketpair()
        arguments = [
            "qemu-system-x86_64", "-accel", qemu_guest.ACCELERATOR, "-m", qemu_guest.MEMORY_SIZE, "-nodefaults",
            "-display", "none", "-serial", "stdio", "-chardev", f"socket,id=qmp,fd={qemu_socket.fileno()}", "-mon",
            "qmp,mode=control", *options,
        ]
        self.process = subprocess.Popen(
            map(str, arguments), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, errors="replace",
            pass_fds=[qemu_socket.fileno()],
        )
        qemu_socket.close()
        return qemu_guest.Guest(self.process, monitor_socket.makefile("rw"))

    def run_shell(self, command):
        with contextlib.redirect_stdout(io.StringIO()):
            return self.guest.run_shell(command)

    def connect_paths(self, attachment, options=""):
        with contextlib.redirect_stdout(io.StringIO()):
            for portal in attachment["portals"]:
                nvme_guest.run_checked(self.guest, make_connect_command(attachment, portal, options))
            nvme_guest.wait_for_paths(self.guest, len(attachment["portals"]))

    def read_kernel_log(self, line_count=20):
        return self.run_shell(f"dmesg | tail -n {line_count} | tr '\\n[]' '|()'").replace("|", "\n")


class VirtioGuest(LinuxHost):
    """A guest with a shell and the disk of `options`."""

    def __init__(self, directory, *options):
        self.directory, self.options = directory, options

    def __enter__(self):
        kernel_directory = KERNEL_DIRECTORIES["6.1"]
        modules = {
            f"modules/{index}-{module}.ko": next(kernel_directory.rglob(f"{module}.ko"))
            for index, module in enumerate(qemu_guest.MODULES_IN_LOAD_ORDER)
        }
        initramfs_path = qemu_guest.build_initramfs(self.directory / "initramfs", modules)
        self.guest = self.start_qemu(
            None, *qemu_guest.SHELL_OPTIONS, "-initrd", initramfs_path, "-kernel",
            next(kernel_directory.glob("boot/vmlinuz-*")), *self.options,
        )
        self.guest.allows_io_errors = True
        if "-incoming" not in self.options:
            with contextlib.redirect_stdout(io.StringIO()):
                self.guest.read_console_until("ready")
        return self
