"""Brings a gateway to its limit of open files."""

import contextlib
import signal
import time

from bench.local_cluster import MIB
from raw_nbd import RawNbdClient
from support import connect_nbd, run_tool
from volume_io import EXTENT_BYTES, make_data, wait_for_uri

DESCRIPTOR_LIMIT = 512
RPC_IDLE_SECONDS = 33  # A gateway closes a connection to a node after 30 s without a call.
DATA = make_data("acknowledged", EXTENT_BYTES)


@contextlib.contextmanager
def exhaust_descriptors(cluster):
    """Yields an earlier connection to a volume with DATA, while idle connections to another volume use the rest."""
    cluster.end_processes(["gateway0"], signal.SIGTERM)
    run_tool("prlimit", f"--nofile={DESCRIPTOR_LIMIT}", cluster.binary, "local", "start", cluster.directory, "gateway0")
    for name in ("guest", "other"):
        cluster.run_command("volume", "create", name, "--size", 64 * MIB)
    handle, other_uri = connect_nbd(wait_for_uri(cluster, "guest")), cluster.get_uri("other")
    handle.pwrite(DATA, 0)
    time.sleep(RPC_IDLE_SECONDS)
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(OSError):
            for _ in range(DESCRIPTOR_LIMIT):
                stack.callback(RawNbdClient(other_uri, timeout_seconds=3).close)
        yield handle
