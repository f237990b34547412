"""A running guest's disk keeps working after a gateway restart in its migration."""

import pytest

from bench.fault_injection import kill_and_restart
from bench.local_cluster import BLOCK_BYTES, KIB, MIB
from guest_steps import boot_guest, poll_write_status, start_destination, start_migration, start_write, try_write
from known_defect import assert_promise
from volume_io import read_with_retries


@pytest.mark.parametrize("is_idle, writes_before_restart", [(True, True), (True, False), (False, True)],
                         ids=["idle", "idle_until_restart", "control"])
def test_write_completes_after_a_gateway_restart_in_a_migration(start_cluster, start_guest, is_idle,
                                                                writes_before_restart):
    cluster = start_cluster(gateway_count=2)
    uri = cluster.create_volume("vm", 64 * MIB, "gateway0")
    source = boot_guest(start_guest, cluster.get_vhost_uri("vm", "gateway0"))
    assert try_write(source)
    # The queues start again, as after an earlier migration or gateway restart.
    source.run_command("stop")
    source.run_command("cont")
    if not is_idle:
        assert try_write(source)
    destination = start_destination(cluster, start_guest, cluster.get_vhost_uri("vm", "gateway1"))
    start_migration(source, destination, {"max-bandwidth": 64 * KIB})
    source.wait_for_migration("active")
    if writes_before_restart:
        assert try_write(source)

    with kill_and_restart(cluster, ["gateway0"]):
        start_write(source)
        source.wait_for_blocked_write()
    assert read_with_retries(uri, BLOCK_BYTES)
    assert_promise(poll_write_status(source, 25) == "0", "the write is incomplete 25 s after the gateway serves again")
