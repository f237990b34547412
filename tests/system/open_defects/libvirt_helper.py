"""A private libvirt session daemon, and a domain without an operating system."""

import contextlib
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from cluster_helper import wait_until


class LibvirtSession:
    """Under root the daemon runs as nobody, since it would otherwise manage the whole machine."""

    def __enter__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="libvirt-", dir=os.environ.get("DATA_DIRECTORY")))
        home = self.directory / "libvirt"
        home.mkdir()
        (home / "qemu.conf").write_text('stdio_handler = "file"\n')
        user = "nobody" if os.geteuid() == 0 else None
        for directory in (self.directory, home) if user else ():
            shutil.chown(directory, user)
        environment = dict.fromkeys(["HOME", "XDG_RUNTIME_DIR", "XDG_CONFIG_HOME"], str(self.directory))
        self.daemon = subprocess.Popen(
            ["/usr/sbin/libvirtd"], user=user, cwd=home, env=environment | {"PATH": os.defpath},
            stderr=subprocess.DEVNULL,
        )
        assert wait_until((home / "libvirt-sock").exists, 60)
        self.uri = f"qemu+unix:///session?socket={home}/libvirt-sock"
        return self

    def __exit__(self, *exception):
        for name in self.try_virsh("list", "--name").stdout.split():
            self.try_virsh("destroy", name)
        self.daemon.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.daemon.wait(10)
        self.daemon.kill()
        shutil.rmtree(self.directory, ignore_errors=True)

    def try_virsh(self, *arguments):
        return subprocess.run(
            ["virsh", "-c", self.uri, *map(str, arguments)], capture_output=True, text=True, timeout=120
        )

    def run_virsh(self, *arguments):
        result = self.try_virsh(*arguments)
        if result.returncode != 0:
            raise RuntimeError(f"virsh {arguments} exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def start_domain(self, name, disk_xml):
        path = self.directory / f"{name}.xml"
        path.write_text(
            f"<domain type='qemu'><name>{name}</name><memory unit='MiB'>64</memory><os><type>hvm</type></os>"
            f"<devices>{disk_xml}<memballoon model='none'/></devices></domain>"
        )
        self.run_virsh("define", path)
        self.run_virsh("start", name)


def admit_all_users(cluster):
    """The session daemon's user stands for a member of the group strew."""
    for path in cluster.directory.rglob("*.sock"):
        path.chmod(0o777)
        for directory in path.relative_to(cluster.directory).parents:
            (cluster.directory / directory).chmod(0o755)
