"""A volume grows while it is in use."""

import os

from bench.fault_injection import pause_processes
from bench.load_generator import MIXED_LOAD
from bench.local_cluster import BLOCK_BYTES, MIB
from support import assert_fully_redundant, connect_nbd, create_filled_load


def test_grown_volume_has_new_size_through_every_gateway_including_a_paused_one(start_cluster):
    cluster = start_cluster(gateway_count=3)
    old_bytes, new_bytes = 8 * MIB, 24 * MIB
    load = create_filled_load(cluster, 1, old_bytes)
    cluster.create_volume("grown", old_bytes)
    uris = [cluster.get_uri("grown", f"gateway{index}") for index in range(3)]
    old_content, last_block = os.urandom(old_bytes), os.urandom(BLOCK_BYTES)
    # These connections make every gateway remember the old size.
    old_handles = [connect_nbd(uri) for uri in uris]
    old_handles[0].pwrite(old_content, 0)
    assert [handle.pread(MIB, 0) == old_content[:MIB] for handle in reversed(old_handles)] == [True] * 3

    with load.start("--rate", 200, *MIXED_LOAD) as run:
        run.wait_for_increase("write_count", 1)
        with pause_processes(cluster, ["gateway2"]):
            cluster.run_command("volume", "resize", "grown", "--size", new_bytes)
            connect_nbd(uris[0]).pwrite(last_block, new_bytes - BLOCK_BYTES)
        expected = old_content + bytes(new_bytes - old_bytes - BLOCK_BYTES) + last_block
        for uri in reversed(uris):
            handle = connect_nbd(uri)
            assert handle.get_size() == new_bytes
            assert handle.pread(new_bytes, 0) == expected
        run.stop()
    assert_fully_redundant(cluster)
    load.verify_volumes()
