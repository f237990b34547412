"""`volume import` refuses a file whose content it would misread, and `export` works on any file system."""

import gzip
import lzma
import os
import random
import subprocess

import pytest

from bench.fault_injection import pause_processes
from bench.local_cluster import KIB, MIB, wait_until
from support import assert_refused, run_tool
from volume_content import open_volume, read_volume
from volume_io import write_volume

CONTENT = random.Random(1).randbytes(2 * MIB)


def test_truncated_or_compressed_image_is_refused(cluster, tmp_path):
    raw_path, base_path, overlay_path = (tmp_path / name for name in ("disk.raw", "base.qcow2", "overlay.qcow2"))
    raw_path.write_bytes(CONTENT)
    run_tool("qemu-img", "convert", "-f", "raw", "-O", "qcow2", raw_path, base_path)
    run_tool("qemu-img", "create", "-f", "qcow2", "-F", "qcow2", "-b", base_path.name, overlay_path)
    image = base_path.read_bytes()
    # The file ends within the refcount table, before the L1 and L2 tables, within the data, and in the last cluster.
    for size_bytes in (70 * KIB, 160 * KIB, 200 * KIB, MIB, len(image) - 64 * KIB, len(image) - 1):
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


def test_each_qcow2_layout_is_imported_only_when_whole(cluster, tmp_path):
    raw_path, image_path, data_path = (tmp_path / name for name in ("disk.raw", "disk.qcow2", "disk.data"))
    # It compresses, and ends within a cluster.
    content = bytes(byte % 16 for byte in CONTENT[:MIB + 4 * KIB])
    raw_path.write_bytes(content)
    layouts = {"compressed": ["-c"], "version-2": ["-o", "compat=0.10"], "subclusters": ["-o", "extended_l2=on"],
               "small-clusters": ["-o", "cluster_size=512"], "external": ["-o", f"data_file={data_path}"],
               "preallocated": ["-o", "preallocation=metadata"], "unpadded": [], "grown": [],
               "unpadded-zstd": ["-o", "compression_type=zstd"]}
    for name, options in layouts.items():
        run_tool("qemu-img", "convert", "-f", "raw", "-O", "qcow2", *options, raw_path, image_path)
        if name == "grown":  # That moves the L1 table to the end.
            run_tool("qemu-img", "resize", image_path, "+40G")
        if name.startswith("unpadded"):  # Only `qemu-img convert` pads the last compressed cluster to a sector.
            run_tool("qemu-img", "create", "-f", "qcow2", *options, image_path, len(content))
            run_tool("qemu-io", "-c", f"write -c -s {raw_path} 0 {len(content)}", image_path)
            assert image_path.stat().st_size % 512 != 0
        cluster.run_command("volume", "import", name, image_path, "--format", "qcow2")
        with open_volume(cluster, name) as handle:
            assert handle.pread(len(content), 0) == content
        cut_path = data_path if name == "external" else image_path
        os.truncate(cut_path, len(cut_path.read_bytes().rstrip(b"\0")) - 1)
        assert_refused(cluster, f"{cut_path} is truncated", "volume", "import", "cut", image_path, "--format", "qcow2")


def test_format_is_not_guessed_against_the_evidence(cluster, tmp_path):
    (tmp_path / "disk.img").write_bytes(CONTENT)
    run_tool("tar", "--create", "--file", tmp_path / "disk.ova", "--directory", tmp_path, "disk.img")
    run_tool("qemu-img", "convert", "-f", "raw", "-O", "qcow2", tmp_path / "disk.img", tmp_path / "nested.RAW")
    (tmp_path / "damaged.qcow2").write_bytes(bytes(512) + (tmp_path / "nested.RAW").read_bytes()[512:])
    (tmp_path / "cut.img").write_bytes(CONTENT[:1_000_000])
    for name, cause in {"disk.ova": "a tar archive", "nested.RAW": "named as raw", "damaged.qcow2": "named as qcow2",
                        "cut.img": "whole number of sectors"}.items():
        assert_refused(cluster, cause, "volume", "import", "vm1", tmp_path / name)
    run_tool("qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b", "cut.img", tmp_path / "overlay.qcow2", "2M")
    assert_refused(cluster, "cut.img has", "volume", "import", "vm1", tmp_path / "overlay.qcow2", "--format", "qcow2")
    for name in ("nested.RAW", "cut.img"):
        cluster.run_command("volume", "import", name, tmp_path / name, "--format", "raw")
        content = (tmp_path / name).read_bytes()
        assert read_volume(cluster, name) == content + bytes(-len(content) % 512)
    overlay_import = ("volume", "import", "overlay", tmp_path / "overlay.qcow2", "--format", "qcow2")
    assert_refused(cluster, "pad it with `truncate --size %512`", *overlay_import)
    run_tool("truncate", "--size", "%512", tmp_path / "cut.img")
    cluster.run_command(*overlay_import)
    assert read_volume(cluster, "overlay") == CONTENT[:1_000_000].ljust(2 * MIB, b"\0")


def test_raw_file_with_a_writer_is_refused(cluster, tmp_path):
    path = tmp_path / "disk.raw"
    path.write_bytes(CONTENT)
    with subprocess.Popen(["qemu-io", "-f", "raw", path], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
        writer.stdout.read(len("qemu-io>"))
        assert_refused(cluster, "open for writing", "volume", "import", "vm1", path)

    with pause_processes(cluster, ["gateway0"]):
        command = [cluster.binary, "--config", cluster.config_path, "volume", "import", "vm1", path]
        process = subprocess.Popen([*command, "--gateway", "gateway0"], stderr=subprocess.PIPE, text=True)
        wait_until(lambda: cluster.api.get("/v1/volumes"), "the import has started")
        with pytest.raises(subprocess.CalledProcessError):
            subprocess.run(["qemu-io", "-f", "raw", "-c", "write 0 512", path], check=True)
        with path.open("ab") as download:
            download.write(CONTENT)
    assert "has changed during the import" in process.communicate()[1] and process.returncode == 1
    assert cluster.api.get("/v1/volumes") == []


def test_export_works_without_rename_noreplace_as_on_nfs(cluster, tmp_path):
    cluster.create_volume("vm1", len(CONTENT))
    write_volume(cluster, "vm1", CONTENT)
    run_tool("strace", "-o", os.devnull, "-e", "inject=renameat2:error=EINVAL",
             cluster.binary, "--config", cluster.config_path, "volume", "export", "vm1", tmp_path / "vm1.raw")
    assert [path.name for path in tmp_path.iterdir()] == ["vm1.raw"]
    assert (tmp_path / "vm1.raw").read_bytes() == CONTENT
    assert_refused(cluster, "needs a file", "volume", "export", "vm1", "-")
