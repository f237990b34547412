"""Guests that libvirt runs, with the disk elements of `strew volume xml`."""

import contextlib
import os
import re
import shutil
import socket
from pathlib import Path
from xml.etree import ElementTree

import libvirt
import pytest

from bench.fault_injection import kill_and_restart
from bench.local_cluster import BLOCK_BYTES, MIB, REPOSITORY_ROOT, wait_until
from qemu_guest import KERNEL_ARGUMENTS, RESUME_PROGRAM, Console
from reload_steps import reload_gateway
from support import assert_refused, run_in_background, run_tool
from volume_io import read_with_retries

SHARED_MEMORY = re.search("<memoryBacking>.*", (REPOSITORY_ROOT / "docs/vhost.md").read_text())[0]


def make_domain_xml(disks, boot_elements="", serial="<serial type='null'/>"):
    return f"""<domain type='qemu'><name>guest</name><memory unit='MiB'>256</memory>{SHARED_MEMORY}
        <features><acpi/></features><os><type>hvm</type>{boot_elements}</os>
        <devices>{"".join(disks)}{serial}<memballoon model='none'/></devices></domain>"""


@pytest.mark.parametrize("transport", ["unix", "tcp", "tls"])
def test_disk_elements_are_valid(start_cluster, data_directory, transport):
    (data_directory / "a'&<b").mkdir()
    cluster = start_cluster(data_directory / "a'&<b", nbd_transport=transport)
    cluster.run_command("volume", "create", "disk", "--size", MIB)
    disks = [cluster.run_command("volume", "xml", "disk"),
             cluster.query_object("volume", "xml", "disk", "--vhost", "--target", "vdb")["xml"]]
    sources = [ElementTree.fromstring(disk).find("source") for disk in disks]
    assert sources[0].get("name") == cluster.query_object("volume", "show", "disk")["export_name"] + "+exclusive"
    assert sources[0].get("tls") == ("yes" if transport == "tls" else None)
    assert Path(sources[1].get("path")).is_socket()
    (data_directory / "domain.xml").write_text(make_domain_xml(disks))
    run_tool("xmllint", "--noout", "--relaxng", "/usr/share/libvirt/schemas/domain.rng", data_directory / "domain.xml")
    assert_refused(cluster, "--target", "volume", "xml", "disk", "--target", "sda'")
    assert_refused(cluster, "absent", "volume", "xml", "absent")


def reboot_hypervisor(cluster, vhost_directory):
    with kill_and_restart(cluster, ["gateway0"]):
        shutil.rmtree(vhost_directory)


def test_sockets_return_after_a_reboot_with_their_users(cluster):
    paths = {}
    for name in ("kept", "restricted", "removed"):
        cluster.create_volume(name, MIB)
        options = ["--user", 12345] if name == "restricted" else []
        paths[name] = Path(cluster.run_command("volume", "socket", name, *options).strip())
    directory = paths["kept"].parent
    cluster.run_command("volume", "socket", "removed", "--remove")
    wait_until(lambda: not paths["removed"].exists(), "the socket is removed")
    reboot_hypervisor(cluster, directory)
    assert set(directory.glob("*.sock")) == {paths["kept"], paths["restricted"]}
    assert sorted(path.read_text().strip() for path in directory.glob("*.export")) == ["", "12345"]

    with kill_and_restart(cluster, ["gateway0"]):
        for name in ("kept", "restricted"):
            cluster.run_command("volume", "socket", name, "--remove")
    assert not list(directory.glob("*.export"))


@contextlib.contextmanager
def boot_domain(domain, console_path):
    domain.createWithFlags(libvirt.VIR_DOMAIN_START_PAUSED)
    try:
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(str(console_path))
            with connection.makefile("r", errors="replace") as output, connection.makefile("w") as commands:
                domain.resume()
                console = Console(output, commands)
                console.read_console_until("ready")
                yield console
    finally:
        domain.destroy()


def admit_all_users(cluster):
    """The session daemon's user stands for a member of the group strew."""
    for path in cluster.directory.rglob("*.sock"):
        path.chmod(0o777)
        for directory in path.relative_to(cluster.directory.parent).parents:
            (cluster.directory.parent / directory).chmod(0o755)


@pytest.mark.slow
def test_guest_keeps_both_disks_through_a_reload_a_crash_and_a_reboot(start_cluster, libvirt_uri, kernel_path,
                                                                      initramfs_path, data_directory):
    cluster = start_cluster(nbd_transport="unix")
    uris = [cluster.create_volume(name, MIB) for name in ("nbd", "vhost")]
    disks = [cluster.run_command("volume", "xml", "nbd"),
             cluster.run_command("volume", "xml", "vhost", "--vhost", "--target", "vdb", "--user",
                                 "nobody" if os.geteuid() == 0 else os.geteuid())]
    vhost_directory = Path(ElementTree.fromstring(disks[1]).find("source").get("path")).parent
    console_path = data_directory / "libvirt/console"
    domain = libvirt.open(libvirt_uri).defineXMLFlags(make_domain_xml(
        disks, f"<kernel>{shutil.copy(kernel_path, data_directory)}</kernel><initrd>{initramfs_path}</initrd>"
        f"<cmdline>{KERNEL_ARGUMENTS} SHELL_ONLY=1</cmdline>",
        f"<serial type='unix'><source mode='bind' path='{console_path}'/></serial>"),
        libvirt.VIR_DOMAIN_DEFINE_VALIDATE)

    def write_both_disks(console, label):
        assert console.run_shell(f"for disk in vda vdb; do echo {label} | dd of=/dev/$disk bs=4k conv=sync "
                                 "oflag=direct 2>/dev/null; echo $?; done") == "0 0"
        assert [read_with_retries(uri, BLOCK_BYTES).rstrip(b"\0") for uri in uris] == [f"{label}\n".encode()] * 2

    admit_all_users(cluster)
    with boot_domain(domain, console_path) as console:
        write_both_disks(console, "first")
        reload_gateway(cluster)
        write_both_disks(console, "reloaded")  # Nothing would resume a paused guest yet.
        with run_in_background(RESUME_PROGRAM, "--qmp-directory", data_directory / "qmp", "--libvirt-uri", libvirt_uri):
            with kill_and_restart(cluster, ["gateway0"]):
                console.run_shell("(sleep 1; dd if=/dev/vda count=1 iflag=direct; echo $? >/tmp/status) "
                                  ">/dev/null 2>&1 &")
                wait_until(lambda: domain.state() == [libvirt.VIR_DOMAIN_PAUSED, libvirt.VIR_DOMAIN_PAUSED_IOERROR],
                           "EIO pauses the guest")
            admit_all_users(cluster)
            write_both_disks(console, "resumed")
            assert console.run_shell("wait; cat /tmp/status") == "0"

    reboot_hypervisor(cluster, vhost_directory)
    admit_all_users(cluster)
    with boot_domain(domain, console_path) as console:
        assert console.run_shell("head -qn1 /dev/vda /dev/vdb") == "resumed resumed"
