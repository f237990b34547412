"""Five disks return EIO for a while. When they work again, their data is readable without a restart of their nodes."""

from bench.local_cluster import MIB, wait_until
from inspection import wait_for_disk_state
from support import assert_fully_redundant, connect_nbd

DATA = b"a" * (4 * MIB)


def test_disks_that_work_again_are_used_again(cluster):
    handle = connect_nbd(cluster.create_volume("vm1", 16 * MIB))
    handle.pwrite(DATA, 0)
    assert_fully_redundant(cluster)
    disks = list(cluster.get_disks().values())[:5]
    for disk in disks:
        cluster.inject_fault(disk["path"], "fail")
    for disk in disks:
        wait_for_disk_state(cluster, disk["id"], "failed")

    for disk in disks:
        cluster.inject_fault(disk["path"], "resume")
    wait_until(lambda: all(disk["state"] == "up" for disk in cluster.get_disks().values()), "all disks are up")
    assert handle.pread(len(DATA), 0) == DATA
    assert_fully_redundant(cluster)
