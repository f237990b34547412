"""Each block of docs/data-loss.md, run twice after a loss with more ranges than one page holds."""

import json
import os
import time

import pytest

from bench.local_cluster import BLOCK_BYTES, MIB, wait_until
from cluster_control import list_losses, list_nodes
from disk_damage import replace_machines
from manual import read_shell_block, run_shell_block
from support import run_tool
from volume_content import open_volume, read_volume

VOLUME_BYTES = 128 * MIB
RANGES_PER_PAGE = 1024


def write_every_second_block(cluster, handle):
    content = bytearray(os.urandom(VOLUME_BYTES))
    for offset in range(0, VOLUME_BYTES, 4 * MIB):
        handle.pwrite(content[offset:offset + 4 * MIB], offset)
    cluster.run_command("snapshot", "create", "vm1", "full")  # It keeps GC from changing the number of chunks.
    for offset in range(BLOCK_BYTES, VOLUME_BYTES, 2 * BLOCK_BYTES):
        content[offset:offset + BLOCK_BYTES] = bytes(BLOCK_BYTES)
        handle.aio_zero(BLOCK_BYTES, offset)
        while handle.aio_in_flight() > 64:
            handle.poll(-1)
    while handle.aio_in_flight() > 0:
        handle.poll(-1)
    return content


@pytest.mark.long
def test_manual_restores_every_lost_block_and_no_other(start_cluster, data_directory):
    def run_block(heading):
        result = run_shell_block(cluster, read_shell_block("data-loss.md", heading), data_directory)
        assert result.returncode == 0, result.stderr
        return result.stdout

    def is_list_stable():
        previous_losses = list_losses(cluster)
        time.sleep(5)
        return list_losses(cluster) == previous_losses

    cluster = start_cluster(machine_count=12, gateway_count=1, settings=("gateway.read_timeout=2s",))
    cluster.create_volume("vm1", VOLUME_BYTES)
    with open_volume(cluster, "vm1") as handle:
        content = write_every_second_block(cluster, handle)
    (data_directory / "tuesday.raw").write_bytes(content)
    run_tool("qemu-img", "convert", "-f", "raw", "-O", "qcow2", "tuesday.raw", "tuesday.qcow2", cwd=data_directory)
    cluster.wait_for_health("ok")
    chunk_count = VOLUME_BYTES // (4 * MIB)
    replace_machines(cluster, list_nodes(5))
    cluster.try_command("verify")
    wait_until(lambda: any(loss["lost_chunk_count"] >= chunk_count for loss in list_losses(cluster)),
               "as many chunks are listed as hold data")
    wait_until(is_list_stable, "the list no longer changes")

    for _ in range(2):
        [loss] = json.loads(run_block("Data loss"))
        assert len(loss["ranges"]) > RANGES_PER_PAGE and loss["truncated_fields"] == []
        assert sum(lost["size_bytes"] for lost in loss["ranges"]) == loss["lost_bytes"]

    run_block("Restoring the lost blocks")
    rewritten_offset = loss["ranges"][-1]["offset"]
    content[rewritten_offset:rewritten_offset + 5] = b"newer"
    with open_volume(cluster, "vm1") as handle:
        handle.pwrite(b"newer", rewritten_offset)
    run_block("Restoring the lost blocks")
    for _ in range(2):
        run_block("Accepting a loss")
    cluster.wait_for_health("ok")
    assert read_volume(cluster, "vm1") == content
