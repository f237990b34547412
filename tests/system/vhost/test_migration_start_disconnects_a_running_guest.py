"""The migration of a guest whose last write was outstanding in a gateway restart has no side effect."""

import pytest

from bench.local_cluster import KIB
from cluster_control import get_volume, poll_until
from guest_steps import poll_write_status, start_destination, start_migration, try_write
from known_defect import assert_promise, mark_known_defect
from qemu_guest import FAST_MIGRATION
from test_paused_guest_fails_to_migrate_after_a_gateway_restart import restart_gateway_under_write

KNOWN_DEFECT = mark_known_defect("the close at the start of a paused guest's migration counts as an interruption",
                                 depends_on_timing=True)


def prepare_migration(cluster, start_guest, state):
    source = restart_gateway_under_write(cluster, start_guest, state)
    if state == "running":
        assert poll_write_status(source) == "0"
    return source, start_destination(cluster, start_guest, cluster.get_vhost_uri("vm", "gateway1"))


def test_write_completes_during_the_migration(start_cluster, start_guest):
    source, destination = prepare_migration(start_cluster(gateway_count=2), start_guest, "running")
    start_migration(source, destination, {"max-bandwidth": 64 * KIB})
    source.wait_for_migration("active")
    assert_promise(try_write(source, timeout_seconds=40), "the running guest's write has not completed")


@pytest.mark.parametrize("state", ["running", pytest.param("paused", marks=KNOWN_DEFECT)])
def test_volume_can_be_deleted_after_both_processes_exit(start_cluster, start_guest, state):
    cluster = start_cluster(gateway_count=2)
    source, destination = prepare_migration(cluster, start_guest, state)
    start_migration(source, destination, FAST_MIGRATION)
    source.wait_for_migration("completed")
    source.process.terminate()
    source.process.wait()
    destination.wait_for_migration("completed")
    destination.run_command("cont")
    assert poll_write_status(destination) == "0" and try_write(destination)
    destination.process.terminate()
    destination.process.wait()
    poll_until(lambda: not get_volume(cluster, "vm")["clients"], 12)
    result = cluster.try_command("volume", "delete", "vm")
    assert_promise(result.returncode == 0, f"volume delete failed: {result.stderr}")
