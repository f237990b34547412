"""The history check and the load generator over NVMe/TCP, through a cycle of random faults."""

import errno
import random

import nbd
import pytest

from bench.load_generator import MIXED_LOAD, LoadGenerator
from bench.local_cluster import MIB
from history import BLOCK_BYTES, HistoryRecorder, find_violations
from random_faults import inject_fault_cycle
from support import assert_fully_redundant
from tests.system.raw_nvme import WRITE, CommandFailure, Path, attach_host, make_io_command

CONTENDED_BLOCK_COUNT = 256
SEED = 4


class PathHandle:
    """Gives a path the methods and errors that HistoryRecorder expects of libnbd. A path error is EAGAIN."""

    def __init__(self, attachment, portal_index):
        self._is_connected = True
        self._path = self._call(Path, attachment, portal_index)

    def aio_is_ready(self):
        return self._is_connected

    def pread(self, size_bytes, offset):
        return self._call(self._path.read, offset, size_bytes)

    def pwrite(self, data, offset):
        self._call(self._path.io.run_command, make_io_command(WRITE, offset, len(data)), data)

    def _call(self, function, *arguments):
        try:
            return function(*arguments)
        except CommandFailure as failure:
            raise nbd.Error(str(failure), errno.EAGAIN if failure.status >> 8 == 3 else errno.EIO) from None
        except OSError as error:
            self._is_connected = False
            raise nbd.Error(str(error), errno.ENOTCONN) from None


class NvmeHistoryRecorder(HistoryRecorder):
    def connect_client(self, uri):
        """`uri` is an attachment and the index of a portal."""
        return PathHandle(*uri)


@pytest.mark.slow
def test_random_faults_lose_nothing_and_return_nothing_stale(start_cluster):
    cluster = start_cluster(machine_count=14, disks_per_machine=2, disk_size_bytes=96 * MIB, gateway_count=2,
                            settings=("controller.disk_grace_period=5s", "controller.machine_grace_period=8s"))
    cluster.create_volume("loaded", 32 * MIB)
    load = LoadGenerator([",".join(cluster.get_nvme_uris("loaded", ["gateway0", "gateway1"]))],
                         cluster.directory.parent / "load")
    load.fill_volumes()
    uri = cluster.create_volume("contended", CONTENDED_BLOCK_COUNT * BLOCK_BYTES)
    attachment = attach_host(cluster, "contended")
    recorder = NvmeHistoryRecorder([(attachment, index % 2) for index in range(4)], CONTENDED_BLOCK_COUNT, SEED)
    with load.start("--reconnect", "--seed", SEED, "--rate", 300, *MIXED_LOAD, allow_errors=True) as run, recorder:
        inject_fault_cycle(cluster, run, random.Random(SEED))
        run.wait_for_increase("write_count")
        report = run.stop()
    final_reader = HistoryRecorder([], CONTENDED_BLOCK_COUNT, SEED)
    final_reader.read_all_blocks(uri)

    assert find_violations(recorder.operations + final_reader.operations) == []
    assert sum(not operation.error for operation in recorder.operations) > 100
    assert {operation.error for operation in recorder.operations} <= {"", "EAGAIN", "disconnected"}
    assert not [error for error in report["total"]["errors"] if "status" in error]
    assert_fully_redundant(cluster)
    load.verify_volumes()
