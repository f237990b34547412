"""A source QEMU that reconnects after its guest has migrated does not repeat a write over an acknowledged one."""

import time

from bench.fault_injection import kill_and_restart
from bench.local_cluster import BLOCK_BYTES, MIB
from guest_steps import boot_guest, migrate_guest, poll_write_status, start_destination, start_write, try_write
from known_defect import assert_promise, mark_known_defect
from volume_io import read_with_retries


@mark_known_defect("the source's stale queue runs in a new session", depends_on_timing=True)
def test_source_of_a_migration_does_not_repeat_its_outstanding_write(start_cluster, start_guest):
    cluster = start_cluster(gateway_count=2)
    uri = cluster.create_volume("vm", 64 * MIB, "gateway1")
    source = boot_guest(start_guest, cluster.get_vhost_uri("vm", "gateway0"))
    assert try_write(source)
    with kill_and_restart(cluster, ["gateway0"]):
        start_write(source)
        source.run_shell("sleep 1")
        destination = start_destination(cluster, start_guest, cluster.get_vhost_uri("vm", "gateway1"))
        migrate_guest(source, destination)
        assert poll_write_status(destination) == "0"
        assert try_write(destination)
        assert (data := read_with_retries(uri, BLOCK_BYTES))
    time.sleep(8)  # The source reconnects.
    assert_promise(read_with_retries(uri, BLOCK_BYTES) == data, "the block no longer has the acknowledged overwrite")
