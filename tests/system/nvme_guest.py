"""A Linux guest as an NVMe/TCP host. Its network reaches only this machine's loopback addresses."""

import contextlib
import lzma
import os
import re
import socket
import threading

from bench.local_cluster import BINARY_DIRECTORY, wait_until
from tests.system import raw_nvme
from tests.system.qemu_guest import SHELL_OPTIONS, build_initramfs
from tests.system.support import run_tool

# It has nvme-cli, and a kernel with DH-HMAC-CHAP.
NVME_GUEST_DIRECTORY = BINARY_DIRECTORY.parent / "nvme-guest"
LOOPBACK_ADDRESS = "10.0.2.2"  # In QEMU's user network. The guest has no route to any other.
DEVICE = "/dev/nvme0n1"


def read_modules(kernel_directory, names):
    """Returns the modules and their dependencies in load order. Built-in ones are left out."""
    paths = {path.name.split(".")[0].replace("_", "-"): path for path in kernel_directory.rglob("*.ko*")}
    modules = {}

    def add_module(name):
        if name in paths and name not in modules:
            content = paths[name].read_bytes()
            content = lzma.decompress(content) if paths[name].suffix == ".xz" else content
            for dependency in re.search(rb"\0depends=([^\0]*)", content).group(1).decode().split(","):
                add_module(dependency.replace("_", "-"))
            modules[name] = content

    for name in names:
        add_module(name)
    return modules


def start_nvme_guest(start_guest, output_directory, kernel_directory=NVME_GUEST_DIRECTORY, options=(), modules=(),
                     files=()):
    assert NVME_GUEST_DIRECTORY.exists(), "run `make test-cluster`, which fetches the guest's packages"
    program = NVME_GUEST_DIRECTORY / "usr/sbin/nvme"
    library_directories = ":".join(str(path.parent) for path in NVME_GUEST_DIRECTORY.rglob("lib*.so.?"))
    libraries = re.findall(r"/\S+", run_tool("ldd", program, env=os.environ | {"LD_LIBRARY_PATH": library_directories}))
    files = dict(files) | {library.removeprefix(str(NVME_GUEST_DIRECTORY))[1:]: library for library in libraries}
    files |= {"bin/nvme": program, "etc/nvme/hostnqn": f"{raw_nvme.HOST_NQN}\n".encode(),
              "etc/nvme/hostid": f"{raw_nvme.HOST_NQN[-36:]}\n".encode()}
    contents = read_modules(kernel_directory, ["virtio-pci", "virtio-net", "nvme-tcp", *modules])
    files |= {f"modules/{index:02}-{name}.ko": content for index, (name, content) in enumerate(contents.items())}
    guest = start_guest(None, *SHELL_OPTIONS, "-kernel", next(kernel_directory.glob("boot/vmlinuz-*")),
                        "-initrd", build_initramfs(output_directory / "nvme-initramfs", files),
                        "-netdev", "user,id=net0,ipv6=off", "-device", "virtio-net-pci,netdev=net0,romfile=", *options)
    guest.read_console_until("ready")
    run_checked(guest, "ip link set eth0 up && ip address add 10.0.2.15/24 dev eth0")
    return guest


def run_checked(guest, command):
    *words, status = guest.run_shell(f"if {command}; then echo 0; else echo 1; fi").split()
    assert status == "0", f"{command} failed: {words}"
    return " ".join(words)


def make_connect_command(attachment, portal, options=""):
    secret_option = f"-S {attachment['dhchap_secret']}" if attachment["dhchap_secret"] else ""
    return (f"nvme connect -t tcp -a {LOOPBACK_ADDRESS} -s {portal.split(':')[1]} -l -1 -c 1 "
            f"-n {attachment['subsystem_nqn']} {secret_option} {options}")


def wait_for_paths(guest, path_count):
    wait_until(lambda: guest.run_shell("cat /sys/class/nvme/*/state").split() == ["live"] * path_count
               and len(guest.run_shell(f"ls {DEVICE} /sys/block/nvme0c*n1/size").split()) == 1 + path_count,
               f"the guest has {path_count} paths")


class HoldingProxy:
    """Keeps the first PDU of a write, and all that follows on its connection, as a stalled link does."""

    def __init__(self, portal):
        host, port = portal.split(":")
        self._target = (host, int(port))
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.portal = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self._host_sockets, self._target_sockets = [], []
        self.held_pdu_type = None
        self.is_holding, self.is_released, self.has_target_answered = (threading.Event() for _ in range(3))
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def reset_host_connections(self):
        """The target does not notice it, and the host cannot reconnect."""
        for connection in [self._listener, *self._host_sockets]:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def close(self):
        self.is_released.set()
        for connection in [self._listener, *self._host_sockets, *self._target_sockets]:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
            connection.close()

    def _accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                self._host_sockets.append(host := self._listener.accept()[0])
                self._target_sockets.append(target := socket.create_connection(self._target))
                for arguments in ((host, target, True), (target, host, False)):
                    arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self._copy_pdus, args=arguments, daemon=True).start()

    def _copy_pdus(self, source, destination, is_from_host):
        with contextlib.suppress(OSError):
            while True:
                pdu = raw_nvme.receive_raw_pdu(source)
                is_write = pdu[0] == raw_nvme.HOST_DATA or pdu[8] == raw_nvme.WRITE
                if is_from_host and pdu[0] == self.held_pdu_type and is_write:
                    self.is_holding.set()
                    self.is_released.wait()
                if not is_from_host and self.is_released.is_set():
                    self.has_target_answered.set()
                destination.sendall(pdu)
