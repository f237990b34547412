"""A guest that was paused during a gateway restart, with a write outstanding, can be migrated."""

import pytest

from bench.fault_injection import kill_and_restart
from bench.local_cluster import BLOCK_BYTES, KIB, MIB, wait_until
from cluster_control import poll_until
from guest_steps import boot_guest, poll_write_status, start_destination, start_migration, start_write, try_write
from known_defect import assert_promise
from qemu_guest import FAST_MIGRATION
from volume_io import read_with_retries


def restart_gateway_under_write(cluster, start_guest, state):
    uri = cluster.create_volume("vm", 64 * MIB, "gateway0")
    source = boot_guest(start_guest, cluster.get_vhost_uri("vm", "gateway0"))
    with kill_and_restart(cluster, ["gateway0"]):
        start_write(source)
        source.wait_for_blocked_write()
        source.run_shell("sleep 0.5")  # Linux counts a request before it adds it to the queue.
        if state != "running":
            source.run_command("stop")
    wait_until(lambda: any(read_with_retries(uri, BLOCK_BYTES) or b""), "the source has reconnected and written")
    if state == "paused_again":
        source.run_command("cont")
        assert poll_write_status(source) == "0"
        source.run_command("stop")
    return source


@pytest.mark.parametrize("state", ["paused", "paused_again", "running"])
def test_destination_loads_the_paused_guest(start_cluster, start_guest, state):
    cluster = start_cluster(gateway_count=2)
    source = restart_gateway_under_write(cluster, start_guest, state)
    destination = start_destination(cluster, start_guest, cluster.get_vhost_uri("vm", "gateway1"))
    start_migration(source, destination, FAST_MIGRATION)
    poll_until(lambda: source.run_command("query-migrate")["status"] in ("completed", "failed"), 60)
    assert_promise(not poll_until(lambda: destination.process.poll() is not None, 3),
                   f"the destination has exited, and the migration is {source.run_command('query-migrate')['status']}")
    destination.run_command("cont")
    assert poll_write_status(destination, 15) == "0" and try_write(destination)


@pytest.mark.parametrize("state", ["paused", "running"])
def test_source_keeps_its_disk_after_a_cancelled_migration(start_cluster, start_guest, state):
    cluster = start_cluster(gateway_count=2)
    source = restart_gateway_under_write(cluster, start_guest, state)
    destination = start_destination(cluster, start_guest, cluster.get_vhost_uri("vm", "gateway1"))
    start_migration(source, destination, {"max-bandwidth": 64 * KIB})
    source.wait_for_migration("active")
    source.run_command("migrate_cancel")
    source.wait_for_migration("cancelled")
    source.run_command("cont")
    assert poll_write_status(source) == "0"
    assert_promise(try_write(source), "the write after the cancellation did not succeed")
    cluster.restart_processes(["gateway0"])
    assert_promise(try_write(source), "the write after the next restart did not succeed")
