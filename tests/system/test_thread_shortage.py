"""A process waits while the kernel refuses it a thread."""

import re
import subprocess

from bench.local_cluster import BLOCK_BYTES, MIB, wait_until
from support import connect_nbd

DATA = b"x" * BLOCK_BYTES


def test_no_role_exits_while_it_cannot_start_a_thread(cluster, tmp_path):
    handle = connect_nbd(cluster.create_volume("vm1", MIB))
    handle.pwrite(DATA, 0)
    pids = cluster.get_pids()
    names = ["node0", "gateway0", cluster.get_status()["leader"]]
    # RLIMIT_NPROC does not apply to root.
    tracers = [subprocess.Popen(["strace", "-o", tmp_path / name, "-e", "trace=clone,clone3", "-p", str(pids[name]),
                                 "-e", "inject=clone,clone3:error=EAGAIN"]) for name in names]

    def count_refusals(name):
        return len(re.findall("INJECTED", (tmp_path / name).read_text())) if (tmp_path / name).exists() else 0

    try:
        wait_until(lambda: min(map(count_refusals, names)) >= 3 or cluster.get_pids() != pids, "threads are refused")
        assert cluster.get_pids() == pids
        assert handle.pread(BLOCK_BYTES, 0) == DATA
    finally:
        for tracer in tracers:
            tracer.terminate()
            tracer.wait()
    cluster.wait_for_health("ok")
    cluster.create_volume("vm2", MIB)
    assert cluster.get_pids() == pids
