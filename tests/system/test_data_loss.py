"""Five of twelve machines are destroyed, which is one more than a stripe survives."""

import errno
import shutil

import nbd

from bench.local_cluster import KIB, MIB, wait_until
from inspection import wait_for_disk_state, wait_for_problem
from support import assert_fully_redundant, assert_refused, connect_nbd

FRAGMENT_BYTES = 512 * KIB
CHUNK_BYTES = 4 * MIB


def list_unreadable_offsets(handle):
    offsets = []
    for offset in range(0, CHUNK_BYTES, FRAGMENT_BYTES):
        try:
            assert handle.pread(FRAGMENT_BYTES, offset) == b"a" * FRAGMENT_BYTES
        except nbd.Error as error:
            assert error.errnum == errno.EIO
            offsets.append(offset)
    return offsets


def test_loss_of_five_machines_is_listed_and_accepted(cluster):
    handle = connect_nbd(cluster.create_volume("vm1", 16 * MIB))
    handle.pwrite(b"a" * CHUNK_BYTES, 0)
    assert_fully_redundant(cluster)
    disks = list(cluster.get_disks().values())[:5]
    machines = [disk["machine"] for disk in disks]
    cluster.kill_processes(machines)
    for machine in machines:
        shutil.rmtree(cluster.directory / machine)
    cluster.start_processes(machines)
    for disk in disks:
        wait_for_disk_state(cluster, disk["id"], "failed")
        cluster.run_command("disk", "remove", disk["id"], "--force")

    wait_for_problem(cluster, "strew loss accept vm1")
    [loss] = cluster.query_list("loss", "list")
    lost_offsets = [offset for entry in loss["ranges"]
                    for offset in range(entry["offset"], entry["offset"] + entry["size_bytes"], FRAGMENT_BYTES)]
    assert 1 <= len(lost_offsets) <= 5
    assert list_unreadable_offsets(handle) == lost_offsets

    assert_refused(cluster, "either VOLUME or --all", "loss", "accept")
    cluster.run_command("loss", "accept", "vm1")
    wait_until(lambda: cluster.try_command("verify").returncode == 0, "the rewrite of the damaged chunk")
    assert_fully_redundant(cluster)
    assert list_unreadable_offsets(handle) == lost_offsets
    handle.pwrite(b"a" * CHUNK_BYTES, 0)
    assert list_unreadable_offsets(handle) == []
