"""The blocks of docs/from-ceph.md, with a file in place of the Ceph image. Each is pasted twice."""

import contextlib
import random

import libvirt
import pytest

from bench.local_cluster import MIB
from manual import read_shell_block, run_shell_block
from volume_content import read_volume

CONTENT = random.Random(1).randbytes(2 * MIB)
HOST_TOOLS = {"hostname": "echo gateway0"}


@pytest.fixture
def image_path(data_directory):
    path = data_directory / "source.raw"
    path.write_bytes(CONTENT)
    path.chmod(0o666)
    return path


@contextlib.contextmanager
def run_domain(libvirt_uri, image_path, policies):
    xml = f"""<domain type='qemu'><name>guest1</name><memory unit='MiB'>64</memory><os><type>hvm</type></os><devices>
        <disk type='file'><driver type='raw' discard='unmap' {policies}/><source file='{image_path}'/>
        <target dev='vda' bus='virtio'/></disk></devices></domain>"""
    with contextlib.closing(libvirt.open(libvirt_uri)) as connection:
        domain = connection.createXML(xml)
        try:
            yield
        finally:
            domain.destroy()


def test_stopped_vm_is_copied_once(cluster, image_path):
    block = read_shell_block("from-ceph.md", "With the VM stopped").replace("rbd:pool/vm1", str(image_path))
    assert run_shell_block(cluster, block, image_path.parent, HOST_TOOLS).returncode == 0
    image_path.write_bytes(CONTENT[::-1])
    assert run_shell_block(cluster, block, image_path.parent, HOST_TOOLS).returncode != 0
    assert read_volume(cluster, "vm1") == CONTENT


def test_running_vm_is_moved_once_and_only_if_it_pauses_on_errors(cluster, image_path, libvirt_uri, monkeypatch):
    def run_script(script):
        return run_shell_block(cluster, script, image_path.parent, HOST_TOOLS)

    monkeypatch.setenv("LIBVIRT_DEFAULT_URI", libvirt_uri)
    block = read_shell_block("from-ceph.md", "While the VM runs")
    for policies in ("", "error_policy='stop' rerror_policy='report'"):
        with run_domain(libvirt_uri, image_path, policies):
            assert "error policy" in run_script(block).stderr
            assert cluster.api.get("/v1/volumes") == []

    with run_domain(libvirt_uri, image_path, "error_policy='stop'"):
        result = run_script(block)
        assert result.returncode == 0, result.stderr
        lines = block.splitlines()
        without_creation = "\n".join(line for line in lines[2:-1] if "volume create" not in line)
        for script in (block, without_creation, next(line for line in lines if "blockcopy" in line)):
            assert run_script(script).returncode != 0
            assert read_volume(cluster, "vm1") == CONTENT
