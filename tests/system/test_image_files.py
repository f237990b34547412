"""`volume import` refuses a file whose content it would misread, and `export` works on any file system."""

import gzip
import lzma
import os
import random

from bench.local_cluster import KIB, MIB
from support import assert_refused, run_tool
from volume_content import read_volume
from volume_io import write_volume

CONTENT = random.Random(1).randbytes(2 * MIB)


def test_truncated_or_compressed_image_is_refused(cluster, tmp_path):
    raw_path, base_path, overlay_path = (tmp_path / name for name in ("disk.raw", "base.qcow2", "overlay.qcow2"))
    raw_path.write_bytes(CONTENT)
    run_tool("qemu-img", "convert", "-f", "raw", "-O", "qcow2", raw_path, base_path)
    run_tool("qemu-img", "create", "-f", "qcow2", "-F", "qcow2", "-b", base_path.name, overlay_path)
    image = base_path.read_bytes()
    # The file ends within the refcount table, before the L2 table, within the data, and one cluster early.
    for size_bytes in (70 * KIB, 200 * KIB, MIB, len(image) - 64 * KIB):
        base_path.write_bytes(image[:size_bytes])
        assert_refused(cluster, "base.qcow2 is truncated", "volume", "import", "vm1", base_path)
    assert_refused(cluster, "base.qcow2 is truncated", "volume", "import", "vm1", overlay_path, "--format", "qcow2")

    for name, module in {"gzip": gzip, "xz": lzma}.items():
        raw_path.write_bytes(module.compress(image))
        assert_refused(cluster, f"compressed with {name}", "volume", "import", "vm1", raw_path)
    assert cluster.api.get("/v1/volumes") == []
    cluster.run_command("volume", "import", "archive", raw_path, "--format", "raw")

    # An unused cluster with a reference count, as a crash of QEMU leaves it, affects no content.
    leaked_image = bytearray(image + bytes(64 * KIB))
    leaked_image[128 * KIB + 2 * (len(image) // (64 * KIB)) + 1] = 1
    base_path.write_bytes(leaked_image)
    assert "Leaked cluster" in cluster.try_command("volume", "import", "vm1", overlay_path, "--format", "qcow2").stderr
    assert read_volume(cluster, "vm1") == CONTENT


def test_export_works_without_rename_noreplace_as_on_nfs(cluster, tmp_path):
    cluster.create_volume("vm1", len(CONTENT))
    write_volume(cluster, "vm1", CONTENT)
    run_tool("strace", "-o", os.devnull, "-e", "inject=renameat2:error=EINVAL",
             cluster.binary, "--config", cluster.config_path, "volume", "export", "vm1", tmp_path / "vm1.raw")
    assert [path.name for path in tmp_path.iterdir()] == ["vm1.raw"]
    assert (tmp_path / "vm1.raw").read_bytes() == CONTENT
    assert_refused(cluster, "needs a file", "volume", "export", "vm1", "-")
