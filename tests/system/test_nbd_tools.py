"""Unmodified NBD clients work on a volume."""

import filecmp
import json
import random

import pytest

from bench.local_cluster import GIB, MIB
from support import assert_fully_redundant, run_tool

VOLUME_BYTES = 128 * MIB


@pytest.fixture
def sparse_image(data_directory):
    """An image with holes, and with data that starts and ends inside blocks."""
    generator = random.Random(1)
    path = data_directory / "source.raw"
    with path.open("wb") as image:
        image.truncate(VOLUME_BYTES)
        for _ in range(40):
            image.seek(generator.randrange(VOLUME_BYTES - 6 * MIB))
            image.write(generator.randbytes(generator.choice([100, 5000, 70_000, 6 * MIB])))
    return path


def test_nbdinfo_reports_size_and_capabilities(cluster):
    # The content probe needs file(1), and yields invalid JSON without it.
    info = json.loads(run_tool("nbdinfo", "--json", "--no-content", cluster.create_volume("volume", 10 * GIB)))
    assert info["protocol"] == "newstyle-fixed"
    assert info["structured"]
    export = info["exports"][0]
    assert export["export-size"] == 10 * GIB
    assert "base:allocation" in export["contexts"]
    assert not export["is_read_only"]
    assert all(export[f"can_{feature}"] for feature in ("flush", "fua", "trim", "zero", "multi_conn"))
    assert export["block_size_minimum"] <= 512
    assert export["block_size_maximum"] >= 32 * MIB


@pytest.mark.parametrize("workload", [
    "--rw=randwrite --bs=4k --size=64m",
    "--rw=write --bs=1m",
    "--rw=randrw --bsrange=512-256k",
], ids=["random_4k", "sequential_1m", "mixed_unaligned"])
def test_fio_verifies_what_it_wrote(cluster, data_directory, workload):
    uri = cluster.create_volume("volume", VOLUME_BYTES)
    output_path = data_directory / "fio.json"
    run_tool("fio", "--name=job", "--ioengine=nbd", f"--uri={uri}", "--iodepth=32", "--verify=crc32c",
             "--verify_fatal=1", "--output-format=json", f"--output={output_path}", *workload.split(),
             cwd=data_directory)
    job = json.loads(output_path.read_text())["jobs"][0]
    assert job["error"] == 0
    assert job["read"]["io_bytes"] >= job["write"]["io_bytes"] > 0
    assert_fully_redundant(cluster)


def test_nbdcopy_round_trip_replaces_old_contents(cluster, sparse_image, data_directory):
    uri = cluster.create_volume("volume", VOLUME_BYTES)
    run_tool("qemu-io", "--format", "raw", "-c", f"write -P 0xab 0 {VOLUME_BYTES}", uri)
    run_tool("nbdcopy", "--flush", sparse_image, uri)
    run_tool("nbdcopy", uri, data_directory / "copy.raw")
    assert filecmp.cmp(sparse_image, data_directory / "copy.raw", shallow=False)
    assert_fully_redundant(cluster)


def test_qemu_img_converts_and_compares(cluster, sparse_image, data_directory):
    uri = cluster.create_volume("volume", VOLUME_BYTES)
    run_tool("qemu-img", "convert", "-n", "-W", "-f", "raw", "-O", "raw", sparse_image, uri)
    assert "identical" in run_tool("qemu-img", "compare", "-f", "raw", "-F", "raw", sparse_image, uri)
    run_tool("qemu-img", "convert", "-f", "raw", "-O", "qcow2", uri, data_directory / "copy.qcow2")
    assert "identical" in run_tool("qemu-img", "compare", sparse_image, data_directory / "copy.qcow2")
