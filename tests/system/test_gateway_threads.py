"""A gateway with several threads serves all of its volumes at one NBD address."""

import nbd
import pytest

from bench.load_generator import MIXED_LOAD
from bench.local_cluster import KIB, MIB, wait_until
from support import assert_fully_redundant, connect_nbd, create_filled_load

BLOCK = b"b" * 4 * KIB


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(settings=("gateway.threads=3",))


def get_owners(cluster):
    return sorted(volume["gateway"] or "" for volume in cluster.query_list("volume", "list"))


def test_volumes_are_assigned_to_threads_round_robin(cluster):
    load = create_filled_load(cluster, 6, 8 * MIB)
    load.uris = [f"{uri},{uri}" for uri in load.uris]
    load.run("--passes", 2, *MIXED_LOAD)
    assert get_owners(cluster) == 2 * ["gateway0"] + 2 * ["gateway0/1"] + 2 * ["gateway0/2"]
    assert_fully_redundant(cluster)


def test_a_moved_connection_keeps_what_it_has_negotiated(cluster):
    uris = [cluster.create_volume(f"volume{index}", MIB) for index in range(3)]
    for uri in uris:
        handle = connect_nbd(uri)
        assert handle.get_structured_replies_negotiated() and handle.can_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
        handle.pwrite(BLOCK, 0)
        extents = []
        handle.block_status(MIB, 0, lambda context, offset, entries, error: extents.extend(entries))
        assert extents[:2] == [len(BLOCK), 0]
    for uri in uris:
        handle = nbd.NBD()
        handle.set_handshake_flags(0)  # The client then uses NBD_OPT_EXPORT_NAME.
        handle.connect_uri(uri)
        assert handle.pread(len(BLOCK), 0) == BLOCK


def test_a_connection_moves_again_for_each_export_that_it_names(cluster):
    uris = [cluster.create_volume(f"volume{index}", (index + 1) * MIB) for index in range(3)]
    handle = nbd.NBD()
    handle.set_opt_mode(True)
    handle.connect_uri(uris[0])
    handle.set_export_name("absent")
    with pytest.raises(nbd.Error):
        handle.opt_info()
    for volume in cluster.query_list("volume", "list"):
        handle.set_export_name(volume["export_name"])
        handle.opt_info()
        assert handle.get_size() == volume["size_bytes"]
    handle.opt_go()
    handle.pwrite(BLOCK, 0)
    assert handle.pread(len(BLOCK), 0) == BLOCK


def test_a_restart_with_fewer_threads_recovers_every_journal(cluster):
    load = create_filled_load(cluster, 6, 8 * MIB)
    load.run("--passes", 1, *MIXED_LOAD)
    cluster.kill_processes(["gateway0"])
    cluster.config_path.write_text(cluster.config_path.read_text().replace("threads = 3", "threads = 2"))
    cluster.start_processes(["gateway0"])
    load.verify_volumes()
    wait_until(lambda: "gateway0/2" not in get_owners(cluster), "the third journal is taken over")
    load.run("--passes", 1, "--reconnect", *MIXED_LOAD)
    assert_fully_redundant(cluster)
