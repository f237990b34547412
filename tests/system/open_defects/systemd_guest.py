"""Boots Debian 12 with systemd in QEMU (software emulation), with the package's files from STREW_SOURCE and the binary
STREW.

DEBIAN_IMAGE_DIRECTORY holds root.img, vmlinuz and initrd.img. If root.img is absent, debootstrap creates the three
files, which needs root and takes about 5 minutes.
"""

import fcntl
import json
import os
import re
import shutil
import socket
import subprocess
import tarfile
import tempfile
from pathlib import Path

from cluster_helper import STREW, wait_until

SOURCE_DIRECTORY = Path(os.environ["STREW_SOURCE"])
IMAGE_DIRECTORY = Path(
    os.environ.get("DEBIAN_IMAGE_DIRECTORY") or Path(os.environ.get("DATA_DIRECTORY", "."), "debian-image")
)
PACKAGES = (
    "linux-image-amd64,dbus,etcd-server,libabsl20220623,libcpp-httplib0.11,libcurl4,libfmt9,libipsec-mb1,libisal2,"
    "libmimalloc2.0,libnbd0,libprometheus-cpp-core1.0,libprotobuf32,libspdlog1.10,libtomlplusplus3,liburing2"
)
CHECK_UNIT = """[Unit]
Wants=network-online.target
After=network-online.target
[Service]
ExecStart=/bin/sh -c '/bin/sh /check.sh >/dev/ttyS1 2>&1; echo check-finished >/dev/ttyS1'
"""


def create_image():
    root = IMAGE_DIRECTORY / "root"
    subprocess.run(["debootstrap", f"--include={PACKAGES}", "bookworm", root], check=True)
    for name in ("vmlinuz", "initrd.img"):
        shutil.copy(next((root / "boot").glob(f"{name}-*")), IMAGE_DIRECTORY / name)
    subprocess.run(["mke2fs", "-q", "-t", "ext4", "-d", root, IMAGE_DIRECTORY / "root.img", "3G"], check=True)
    shutil.rmtree(root)


class SystemdGuest:
    """setup_script runs before systemd starts, and check_script once the network is up. /dev/vdc is an empty disk."""

    def __init__(self, setup_script, check_script, is_link_up=True, extra_files=()):
        self.setup_script, self.check_script, self.is_link_up = setup_script, check_script, is_link_up
        self.extra_files = dict(extra_files)  # Maps a path in the guest to a local path.

    def __enter__(self):
        IMAGE_DIRECTORY.mkdir(parents=True, exist_ok=True)
        with open(IMAGE_DIRECTORY / "lock", "w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)  # Several scripts may need the image at once.
            if not (IMAGE_DIRECTORY / "root.img").exists():
                create_image()
        self.directory = Path(tempfile.mkdtemp(prefix="guest-", dir=os.environ.get("DATA_DIRECTORY")))
        self.write_payload()
        with open(self.directory / "disk", "wb") as disk:
            disk.truncate(256 << 20)
        self.qemu = subprocess.Popen(
            [
                "qemu-system-x86_64", "-accel", "tcg", "-cpu", "max", "-smp", "2", "-m", "1G", "-display", "none",
                "-nodefaults", "-S", "-kernel", IMAGE_DIRECTORY / "vmlinuz", "-initrd", IMAGE_DIRECTORY / "initrd.img",
                "-append",
                (
                    "root=/dev/vda rw quiet console=ttyS0 systemd.show_status=1 net.ifnames=0 mitigations=off"
                    ' apparmor=0 init=/bin/sh -- -c "tar xf /dev/vdb -C / --keep-directory-symlink; . /setup.sh; exec'
                    ' /sbin/init"'
                ),
                "-serial", "file:console", "-serial", "file:output", "-qmp", "unix:qmp,server=on,wait=off", "-drive",
                f"file={IMAGE_DIRECTORY / 'root.img'},format=raw,if=virtio,snapshot=on",
                "-drive", "file=payload.tar,format=raw,if=virtio", "-drive", "file=disk,format=raw,if=virtio",
                "-netdev", "hubport,id=network,hubid=0", "-device", "virtio-net-pci,id=nic,netdev=network", "-device",
                "virtio-rng-pci",
            ],
            cwd=self.directory, stderr=subprocess.DEVNULL,
        )
        try:
            assert wait_until((self.directory / "output").exists, 30) and wait_until(
                (self.directory / "qmp").exists, 30
            )
            self.set_link(self.is_link_up)
            self.run_qmp("cont")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception):
        self.qemu.kill()
        self.qemu.wait()
        shutil.rmtree(self.directory)

    def write_payload(self):
        packaging = SOURCE_DIRECTORY / "packaging"
        files = {
            "check.sh": self.check_script, "etc/systemd/system/check.service": CHECK_UNIT, "etc/network/interfaces": "",
            "etc/systemd/network/10-eth0.network": (
                "[Match]\nName=eth0\n[Network]\nAddress=10.0.0.1/24\nLinkLocalAddressing=no\nIPv6AcceptRA=no\n"
            ),
            "setup.sh": (
                "export PATH=/usr/sbin:/usr/bin\nsh /postinst configure\nsystemctl enable systemd-networkd\n"
                "systemctl add-wants multi-user.target check\n"
                "strew init /etc/strew --controllers 10.0.0.1,10.0.0.2,10.0.0.3\nchown strew /etc/strew/*\n"
                + self.setup_script
            ),
        }
        with tarfile.open(self.directory / "payload.tar", "w", dereference=True) as payload:
            payload.add(STREW, "usr/bin/strew")
            payload.add(packaging / "systemd", "usr/lib/systemd/system")
            payload.add(packaging / "default", "etc/default")
            payload.add(packaging / "debian/postinst", "postinst")
            for name, path in self.extra_files.items():
                payload.add(path, name)
            for name, text in files.items():
                (self.directory / "file").write_text(text)
                payload.add(self.directory / "file", name)

    def run_qmp(self, command, **arguments):
        with socket.socket(socket.AF_UNIX) as connection, connection.makefile("r") as replies:
            connection.connect(str(self.directory / "qmp"))
            for request in ({"execute": "qmp_capabilities"}, {"execute": command, "arguments": arguments}):
                connection.sendall(json.dumps(request).encode())
                reply = next(reply for reply in map(json.loads, replies) if "return" in reply or "error" in reply)
                assert "return" in reply, reply

    def set_link(self, is_up):
        self.run_qmp("set_link", name="nic", up=is_up)

    def wait_for_text(self, file_name, pattern, timeout_seconds=400):
        def read_text():
            return (self.directory / file_name).read_text(errors="replace")

        if not wait_until(lambda: re.search(pattern, read_text()), timeout_seconds):
            console = (self.directory / "console").read_text(errors="replace")
            raise RuntimeError(f"{file_name} has no {pattern!r} after {timeout_seconds} s: {console[-2000:]}")
        return read_text()

    def get_check_output(self):
        return self.wait_for_text("output", "check-finished")
