"""A guest that ENOSPC pauses during a live migration is resumed once writes work again."""

import pytest

from bench.local_cluster import MIB
from cluster_control import poll_until
from guest_steps import finish_migration, start_destination, start_migration
from known_defect import assert_promise, mark_known_defect
from test_guest_paused_by_enospc_is_never_resumed import (  # noqa: F401
    assert_resumed, boot_watched_guest, cluster, make_options, pause_by_write, remove_write_quorum, run_service)


def test_guest_is_resumed_during_its_migration(cluster, start_guest):  # noqa: F811
    with run_service(cluster):
        source = boot_watched_guest(cluster, start_guest, "guest", "gateway0")
        destination = start_destination(cluster, start_guest, None, *make_options(cluster, "guest", "gateway1"))
        start_migration(source, destination, {"max-bandwidth": MIB})
        with remove_write_quorum(cluster, "gateway0"):
            pause_by_write(source)
        assert_resumed(source)


def test_guest_stays_paused_while_its_migration_can_end_at_any_moment(cluster, start_guest):  # noqa: F811
    with run_service(cluster):
        source = boot_watched_guest(cluster, start_guest, "guest", "gateway0")
        destination = start_destination(cluster, start_guest, None, *make_options(cluster, "guest", "gateway1"))
        with remove_write_quorum(cluster, "gateway0"):
            pause_by_write(source)
            start_migration(source, destination, {"max-bandwidth": 8 * MIB})
        assert_promise(not poll_until(lambda: source.get_run_state() == "running", 8), "the source was resumed")
        finish_migration(source, destination)
        assert_resumed(destination)


@pytest.mark.long
@mark_known_defect("QMP has no `cont` that is refused after the end of a migration")
def test_guest_is_resumed_before_the_end_of_a_fast_migration(cluster, start_guest):  # noqa: F811
    with run_service(cluster):
        source = boot_watched_guest(cluster, start_guest, "guest", "gateway0")
        destination = start_destination(cluster, start_guest, None, *make_options(cluster, "guest", "gateway1"))
        with remove_write_quorum(cluster, "gateway0"):
            pause_by_write(source)
            start_migration(source, destination, {"max-bandwidth": 8 * MIB})
        assert_promise(poll_until(lambda: source.get_run_state() == "running", 8), "the source stays paused")
