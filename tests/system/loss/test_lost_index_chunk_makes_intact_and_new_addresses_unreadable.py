"""The loss of one index chunk affects neither a whole volume nor the addresses that a later resize adds."""

import time

import pytest

from bench.local_cluster import MIB, wait_until
from cluster_control import accept_all_losses, list_losses, list_nodes, poll_until, wait_for_idle_repair
from disk_damage import replace_machines
from known_defect import assert_promise, mark_known_defect
from volume_io import EXTENT_BYTES, assert_content, fragment_index, make_data, open_uri, read_with_retries, write_volume

# The fault hits the index, and not the data, of about 1 in 8 volumes.
VOLUME_NAMES = [f"volume{index}" for index in range(48)]
VOLUME_BYTES = 64 * MIB
DATA = make_data("acknowledged", EXTENT_BYTES)


def start_cluster_with_lost_indexes(start_cluster, has_several_pages=False):
    """Each volume has one data chunk, a merged index, and a snapshot from before the merge."""
    cluster = start_cluster(machine_count=16, settings=("gateway.read_timeout=2s", "gateway.idle_timeout=1s"))
    for name in VOLUME_NAMES:
        uri = cluster.create_volume(name, VOLUME_BYTES)
        write_volume(cluster, name, DATA)
        cluster.run_command("snapshot", "create", name, "snapshot")
        if has_several_pages:
            write_volume(cluster, name, make_data("fragmented", 16 * MIB), 8 * MIB)
        fragment_index(uri, 2048, 6144)
    time.sleep(5)  # The idle volumes merge their indexes.
    cluster.wait_for_health("ok")
    replace_machines(cluster, list_nodes(5))
    poll_until(lambda: list_losses(cluster), 60)
    wait_for_idle_repair(cluster)
    return cluster


def test_volume_is_not_wholly_unreadable_after_the_loss_of_an_index_chunk(start_cluster):
    def is_wholly_unreadable(name):
        """The data is intact, and neither it nor the last address, which was never written, can be read."""
        uri, snapshot_uri = cluster.get_uri(name), cluster.run_command("snapshot", "uri", name, "snapshot").strip()
        return (read_with_retries(snapshot_uri, EXTENT_BYTES, 0, 0) == DATA and
                all(read_with_retries(uri, MIB, offset, 3) is None for offset in (0, VOLUME_BYTES - MIB)))

    cluster = start_cluster_with_lost_indexes(start_cluster)
    name = next(filter(is_wholly_unreadable, VOLUME_NAMES), None)
    assert_promise(name is None, f"{name} is wholly unreadable, although its data chunk is intact")


@pytest.mark.long
@mark_known_defect("an index page is stored once, as a data block is", depends_on_timing=True)
def test_intact_data_is_readable_after_the_loss_of_an_index_page(start_cluster):
    def hides_intact_data(name):
        snapshot_uri = cluster.run_command("snapshot", "uri", name, "snapshot").strip()
        return (read_with_retries(snapshot_uri, EXTENT_BYTES, 0, 0) == DATA and
                read_with_retries(cluster.get_uri(name), EXTENT_BYTES, 0, 3) is None)

    cluster = start_cluster_with_lost_indexes(start_cluster, has_several_pages=True)
    names = list(filter(hides_intact_data, VOLUME_NAMES))
    assert_promise(not names, f"{names} cannot read their intact data chunk")


def test_addresses_that_a_resize_adds_after_an_accepted_index_loss_read_as_zeros(start_cluster):
    def get_size_bytes(uri):
        with open_uri(uri) as handle:
            return handle.get_size()

    cluster = start_cluster_with_lost_indexes(start_cluster)
    accept_all_losses(cluster)
    for name in VOLUME_NAMES:
        cluster.run_command("volume", "resize", name, "--size", 2 * VOLUME_BYTES)
    for uri in map(cluster.get_uri, VOLUME_NAMES):
        wait_until(lambda: get_size_bytes(uri) == 2 * VOLUME_BYTES, f"{uri} has its new size")
        assert_content(uri, [bytes(MIB)], VOLUME_BYTES, timeout_seconds=10)
