"""A guest that ENOSPC pauses during a live migration is resumed once writes work again."""

from bench.local_cluster import MIB
from guest_steps import start_destination, start_migration
from known_defect import mark_known_defect
from test_guest_paused_by_enospc_is_never_resumed import (  # noqa: F401
    assert_resumed, boot_watched_guest, cluster, make_options, pause_by_write, remove_write_quorum, run_service)


@mark_known_defect("the service resumes no guest whose migration is active", depends_on_timing=True)
def test_guest_is_resumed_during_its_migration(cluster, start_guest):  # noqa: F811
    with run_service(cluster):
        source = boot_watched_guest(cluster, start_guest, "guest", "gateway0")
        destination = start_destination(cluster, start_guest, None, *make_options(cluster, "guest", "gateway1"))
        start_migration(source, destination, {"max-bandwidth": MIB})
        with remove_write_quorum(cluster, "gateway0"):
            pause_by_write(source)
        assert_resumed(source)
