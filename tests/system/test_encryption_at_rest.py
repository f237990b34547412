"""No disk file holds client data in plaintext, whichever path has written it."""

import random

from bench.local_cluster import BLOCK_BYTES, KIB, MIB, wait_until
from cluster_control import list_nodes, run_until_success
from disk_damage import get_disk_path
from disk_decryption import read_decrypted_disk
from inspection import find_log_events, get_event_count, get_repair_written_bytes
from support import assert_fully_redundant, connect_nbd
from volume_io import assert_content, wait_for_uri

# Every 32 bytes of a volume have it, so no framing on a disk can split all occurrences.
MARKER = b"client-secret-16"
VOLUME_BYTES = 96 * MIB
# Partial blocks, inline batches, batches that are coded 3+9 and 8+4, and writes that go straight into chunks.
WRITE_SIZES = (512, 4 * KIB, 5 * KIB, 24 * KIB, 128 * KIB, 508 * KIB, 512 * KIB, 3 * MIB, 9 * MIB)


class MarkedVolume:
    def __init__(self, uri):
        self.content = bytearray(VOLUME_BYTES)
        self._handle = connect_nbd(uri)
        self._random = random.Random(1)

    def write(self, offset, size_bytes):
        data = (MARKER + self._random.randbytes(16)) * (size_bytes // 32)
        self._handle.pwrite(data, offset)
        self.content[offset:offset + size_bytes] = data

    def write_each_size(self):
        for size_bytes in WRITE_SIZES:
            self.write(self._random.randrange(0, VOLUME_BYTES - size_bytes, BLOCK_BYTES), size_bytes)


def list_nodes_with_marker(cluster, read_disk=lambda path: path.read_bytes()):
    return [node for node in list_nodes(13) if MARKER in read_disk(get_disk_path(cluster, node))]


def test_no_disk_holds_plaintext_after_writes_flushes_gc_takeover_and_repair(start_cluster):
    cluster = start_cluster(machine_count=13, disk_size_bytes=32 * MIB, gateway_count=2,
                            settings=("cluster.encryption=always",))
    volume = MarkedVolume(cluster.create_volume("volume", VOLUME_BYTES, "gateway0"))
    volume.write_each_size()
    assert list_nodes_with_marker(cluster) == []

    for offset in range(0, VOLUME_BYTES, 4 * MIB):
        volume.write(offset, 4 * MIB)
    generator = random.Random(2)

    def overwrite_until_flush_and_gc():
        for _ in range(64):
            volume.write(generator.randrange(0, VOLUME_BYTES, 256 * KIB), 256 * KIB)
        return all(get_event_count(cluster, "gateway0", f"{event}.blocks_written") for event in ("flush", "gc"))

    wait_until(overwrite_until_flush_and_gc, "the gateway has flushed and collected garbage")
    assert list_nodes_with_marker(cluster) == []

    volume.write_each_size()
    cluster.kill_processes(["gateway0", "node0"])
    run_until_success(cluster, "machine", "fail", "node0")
    uri = wait_for_uri(cluster, "volume", "gateway1")
    for offset in range(0, VOLUME_BYTES, 16 * MIB):
        assert_content(uri, [bytes(volume.content[offset:offset + 16 * MIB])], offset, timeout_seconds=120)
    wait_until(lambda: find_log_events(cluster, "controller", "journal_deleted"), "the takeover has ended")
    wait_until(lambda: get_repair_written_bytes(cluster) > 0, "a fragment is rebuilt")
    cluster.start_processes(["gateway0", "node0"])
    assert_fully_redundant(cluster)
    assert list_nodes_with_marker(cluster) == []
    # The search finds the marker once the documented construction has been undone.
    assert len(list_nodes_with_marker(cluster, read_decrypted_disk)) >= 8
