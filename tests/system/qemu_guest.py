"""Fixtures that boot a Linux guest. QEMU emulates the CPU, so they need no KVM."""

import contextlib
import json
import os
import re
import shutil
import socket
import subprocess
from pathlib import Path
from urllib.parse import parse_qs, unquote, urlsplit

import pytest

from bench.local_cluster import BINARY_DIRECTORY, MIB, REPOSITORY_ROOT, wait_until
from tests.system.support import run_in_background, run_tool

KERNEL_DIRECTORY = BINARY_DIRECTORY.parent / "guest-kernel"
# Zeroing a new page would mark it dirty for a migration, and hide a device that fails to.
KERNEL_ARGUMENTS = "console=ttyS0 loglevel=5 no_timer_check init_on_alloc=0"
# The guest only runs the commands of run_shell.
SHELL_OPTIONS = ("-append", KERNEL_ARGUMENTS + " SHELL_ONLY=1")
# With a multiple of 256 KiB, the emulation of QEMU 7.2 misses pages that the CPU writes during a migration.
MEMORY_SIZE = "262152k"
# With a thread per CPU, QEMU 7.2 can keep a stale translation of code that the kernel patches, and the guest locks up.
ACCELERATOR = "tcg,thread=single"
FAST_MIGRATION = {"max-bandwidth": 1024 * MIB, "downtime-limit": 2000}
RESUME_PROGRAM = REPOSITORY_ROOT / "packaging/resume_guests.py"
MODULES_IN_LOAD_ORDER = ["virtio_ring", "virtio", "virtio_pci_legacy_dev", "virtio_pci_modern_dev", "virtio_pci",
                         "virtio_blk"]


@pytest.fixture
def kernel_path():
    assert KERNEL_DIRECTORY.exists(), f"run scripts/fetch_guest_kernel.sh {KERNEL_DIRECTORY}"
    return next(KERNEL_DIRECTORY.glob("boot/vmlinuz-*"))


def build_initramfs(root, files):
    """Returns an archive of the init script, its tools and `files`, which maps names to paths or to bytes."""
    sources = {"init": Path(__file__).with_name("guest_init.sh"), "bin/busybox": "/bin/busybox",
               "tools/mke2fs": "/sbin/mke2fs", "etc/mke2fs.conf": "/etc/mke2fs.conf"}
    sources |= {library[1:]: library for library in re.findall(r"/\S+", run_tool("ldd", "/sbin/mke2fs"))}
    for name, source in (sources | files).items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        if isinstance(source, bytes):
            (root / name).write_bytes(source)
        else:
            shutil.copy(source, root / name)
    path = root.with_suffix(".cpio")
    names = "\n".join(str(entry.relative_to(root)) for entry in sorted(root.rglob("*")))
    run_tool("cpio", "--create", "--format=newc", "--file", path, input=names, cwd=root)
    return path


@pytest.fixture
def initramfs_path(kernel_path, data_directory):
    return build_initramfs(data_directory / "initramfs",
                           {f"modules/{index}-{module}.ko": next(KERNEL_DIRECTORY.rglob(f"{module}.ko"))
                            for index, module in enumerate(MODULES_IN_LOAD_ORDER)})


class Console:
    def __init__(self, output, commands):
        self._output = output
        self._commands = commands
        self.allows_io_errors = False

    def read_console_until(self, event):
        """Returns the rest of the guest's line for `event`."""
        text = ""
        for line in self._output:
            print(line, end="")
            assert "Kernel panic" not in line and (self.allows_io_errors or "I/O error" not in line)
            # A message of the kernel may interrupt the guest's line, which then continues on the next.
            text += re.sub(r"\[ *\d+\.\d{6}\] .*\n", "", line)
            if text.endswith("\n"):
                if match := re.search(f"GUEST {event}(.*)", text):
                    return match.group(1).strip()
                text = ""
        pytest.fail(f"QEMU exited before the guest reported {event!r}")

    def run_shell(self, command):
        print(command, file=self._commands, flush=True)
        return self.read_console_until("output")


class Guest(Console):
    """The console and the QMP monitor of one QEMU process."""

    def __init__(self, process, monitor):
        super().__init__(process.stdout, process.stdin)
        self.process = process
        self._monitor = monitor
        self._monitor.readline()
        self.run_command("qmp_capabilities")

    def run_command(self, name, arguments=None):
        print(json.dumps({"execute": name, "arguments": arguments or {}}), file=self._monitor, flush=True)
        while "event" in (reply := json.loads(self._monitor.readline())):
            pass
        assert "error" not in reply
        return reply["return"]

    def get_run_state(self):
        return self.run_command("query-status")["status"]

    def wait_until_running(self):
        wait_until(lambda: self.get_run_state() == "running", "the guest runs")

    def wait_for_completed_writes(self, size_bytes=2 * MIB):
        """As wait_for_writes, by the guest's counters. QEMU has none for a vhost-user disk."""
        def get_written_bytes():
            return int(self.run_shell("cat /sys/block/vda/stat").split()[6]) * 512
        target_bytes = get_written_bytes() + size_bytes
        wait_until(lambda: get_written_bytes() >= target_bytes, f"the guest writes {size_bytes} bytes")

    def wait_for_blocked_write(self):
        wait_until(lambda: self.run_shell("cat /sys/block/vda/inflight").split()[1] != "0", "a write is in flight")

    def wait_for_writes(self, size_bytes=4 * MIB):
        def get_written_bytes():
            statistics = self.run_command("query-blockstats")[0]["stats"]
            assert statistics["failed_wr_operations"] == statistics["failed_rd_operations"] == 0
            return statistics["wr_bytes"]
        target_bytes = get_written_bytes() + size_bytes
        wait_until(lambda: get_written_bytes() >= target_bytes, f"the guest writes {size_bytes} bytes", 300)

    def wait_for_migration(self, expected_status):
        wait_until(lambda: self.run_command("query-migrate").get("status") == expected_status,
                   f"the migration is {expected_status}", 300)

    def reboot_and_check_files(self):
        print("stop", file=self.process.stdin, flush=True)
        written_digest = self.read_console_until("wrote")
        assert self.read_console_until("checked") == written_digest
        assert self.process.wait() == 0


def make_exclusive_uri(uri):
    """Returns `uri` with the volume's `guest_export_name`."""
    address = urlsplit(uri)
    return address._replace(path=address.path + "+exclusive").geturl()


def make_disk_options(uri, write_error_policy):
    address = urlsplit(uri)
    if address.scheme == "vhost":
        return ["-smp", 2, "-object", f"memory-backend-memfd,id=memory,size={MEMORY_SIZE},share=on", "-machine",
                "memory-backend=memory", "-chardev", f"socket,id=disk0,path={address.path},reconnect=1",
                "-device", "vhost-user-blk-pci,chardev=disk0"]
    drive = (f"driver=raw,file.driver=nbd,file.server.type=inet,file.server.host={address.hostname},"
             f"file.server.port={address.port},file.export={unquote(address.path[1:])},"
             f"file.reconnect-delay=120,if=virtio,discard=unmap,werror={write_error_policy}")
    if address.scheme != "nbds":
        return ["-drive", drive]
    directory = Path(parse_qs(address.query)["tls-psk-file"][0]).parent
    credentials = f"tls-creds-psk,id=tls0,endpoint=client,dir={directory},username={address.username}"
    return ["-drive", drive + ",file.tls-creds=tls0", "-object", credentials]


@pytest.fixture
def start_guest(kernel_path, initramfs_path, data_directory):
    with contextlib.ExitStack() as stack:
        def start(uri, *options, write_error_policy="report"):
            monitor_socket, qemu_socket = map(stack.enter_context, socket.socketpair())
            process = stack.enter_context(run_in_background(
                "qemu-system-x86_64", "-accel", ACCELERATOR, "-m", MEMORY_SIZE, "-nodefaults", "-display", "none",
                "-serial", "stdio", "-kernel", kernel_path, "-initrd", initramfs_path, "-append", KERNEL_ARGUMENTS,
                *(make_disk_options(uri, write_error_policy) if uri else []),
                "-chardev", f"socket,id=qmp,fd={qemu_socket.fileno()}", "-mon", "qmp,mode=control",
                *options, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, errors="replace",
                pass_fds=[qemu_socket.fileno()]))
            qemu_socket.close()
            return Guest(process, stack.enter_context(monitor_socket.makefile("rw")))

        yield start


@pytest.fixture
def libvirt_uri(data_directory):
    """A private session daemon. Under root it runs as nobody, since it would otherwise manage the whole machine."""
    home = data_directory / "libvirt"
    home.mkdir()
    (home / "qemu.conf").write_text('stdio_handler = "file"\n')
    user = "nobody" if os.geteuid() == 0 else None
    for directory in (data_directory, home) if user else ():
        shutil.chown(directory, user)
    environment = dict.fromkeys(["HOME", "XDG_RUNTIME_DIR", "XDG_CONFIG_HOME"], str(data_directory))
    with run_in_background("/usr/sbin/libvirtd", user=user, cwd=home, env=environment | {"PATH": os.defpath}):
        wait_until((home / "libvirt-sock").exists, "libvirtd listens")
        yield f"qemu+unix:///session?socket={home}/libvirt-sock"
