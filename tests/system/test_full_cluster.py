"""A full cluster can be emptied, and sweep frees what crashes leave."""

import os
from concurrent.futures import ThreadPoolExecutor

from bench.fault_injection import kill_and_restart
from bench.load_generator import MIXED_LOAD
from bench.local_cluster import MIB, wait_until
from inspection import wait_for_free_disks
from support import assert_fully_redundant, connect_nbd, create_filled_load, write_until_full


def fill_cluster(cluster, uris, data):
    """Writes until ENOSPC, requires that status reports it, and returns the size that all volumes have reached."""
    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_until_full, uris, data)
        wait_until(lambda: cluster.get_status()["is_full"], "status reports a full cluster", 300)
    return writer.result()


def test_full_cluster_restarts_and_resumes_writes_after_trim_and_delete(start_cluster):
    cluster = start_cluster(disk_size_bytes=64 * MIB)
    load = create_filled_load(cluster, 1, 32 * MIB)
    uris = [cluster.create_volume(name, 512 * MIB) for name in ("trimmed", "deleted")]
    data = os.urandom(MIB)
    with load.start("--depth", 2, *MIXED_LOAD, allow_errors=True) as run:
        written_bytes = fill_cluster(cluster, uris, data)
        assert set(run.stop()["total"]["errors"]) <= {"write ENOSPC"}
    assert written_bytes > 128 * MIB

    cluster.kill_processes(list(cluster.get_pids()))
    cluster.start()
    load.verify_volumes()
    for handle in map(connect_nbd, uris):
        assert all(handle.pread(MIB, offset) == data for offset in range(0, written_bytes, MIB))
    # The restart may free some space, and the trim and the delete must start on a full cluster.
    fill_cluster(cluster, uris, data)

    handle = connect_nbd(uris[0])
    with load.start("--depth", 2, *MIXED_LOAD, allow_errors=True) as run:
        handle.trim(512 * MIB, 0)
        cluster.run_command("volume", "delete", "deleted")
        assert handle.pread(MIB, 0) == bytes(MIB)
        # This needs the space of both volumes.
        for offset in range(0, written_bytes * 3 // 2, MIB):
            handle.pwrite(data, offset)
        run.wait_for_increase("write_count")
        assert set(run.stop()["total"]["errors"]) <= {"write ENOSPC"}
    assert_fully_redundant(cluster)
    load.verify_volumes()


def test_sweep_frees_chunks_whose_writes_and_deletes_a_crash_interrupted(cluster):
    load = create_filled_load(cluster, 2, 64 * MIB)
    absent_machines = ["node3", "node7"]
    with kill_and_restart(cluster, absent_machines):
        # The absent machines miss the deletes of the overwritten chunks, and the crash loses the queue of those.
        with load.start("--preset", "fill", "--passes", 0, "--depth", 32, allow_errors=True) as run:
            run.wait_for_increase("write_count", 256)
            cluster.kill_processes(["gateway0"])
            run.wait()
    cluster.start_processes(["gateway0"])
    load.verify_volumes()
    assert_fully_redundant(cluster)

    for handle in map(connect_nbd, load.uris):
        handle.trim(64 * MIB, 0)
    wait_for_free_disks(cluster)
    assert_fully_redundant(cluster)
