"""A connected client of an attached, working volume gets EIO throughout an outage of the controllers.

Trigger: the volume moves from gateway0 to gateway1, and then all controllers are killed. 1. Within about 1 s of the
move, the connected clients of gateway0 and gateway2 lose the volume. 2. With --reconnect the outage begins 5 s
after the move. gateway2, which has just forwarded the volume for a client that has since disconnected, refuses a
new connection. That does not depend on timing. In the control the outage begins 5 s after the move, and gateway2's
client stays connected.

Cause: only a controller can name a new owner. The former owner answers kNotOwner without the successor's address
(find_owned_volume in forwarding_service.cc), and does not keep it for its own route either.
VolumeRouter::refresh_idle_routes polls the controller once per second, and list_idle_routes skips the routes
without a session.
"""

import concurrent.futures
import sys
import time

import nbd
from cluster_helper import (
    CONTROLLERS, IS_CONTROL, KIB, MIB, Cluster, connect_nbd, exit_with_verdict, try_read, wait_until,
)

RECONNECTS = "--reconnect" in sys.argv
DATA = b"x" * 4 * KIB


def describe_read(handle):
    start_time = time.monotonic()
    result = try_read(handle, len(DATA), 0)
    return "ok" if result == DATA else f"{result} after {time.monotonic() - start_time:.0f} s"


def describe_connect(uri):
    try:
        return describe_read(connect_nbd(uri))
    except nbd.Error:
        return "connection refused"


def main():
    with Cluster(gateway_count=3) as cluster:
        cluster.wait_until_healthy()
        pids = cluster.get_pids()
        handles = {"gateway0": cluster.create_volume("vm", 16 * MIB)}
        uris = {gateway: cluster.get_uri("vm", gateway) for gateway in ("gateway1", "gateway2")}
        handles.update({gateway: connect_nbd(uri) for gateway, uri in uris.items()})
        handles["gateway0"].pwrite(DATA, 0)
        handles["gateway2"].pread(len(DATA), 0)
        if RECONNECTS and not IS_CONTROL:
            handles.pop("gateway2").shutdown()
        time.sleep(1.5)

        def has_volume_moved():
            handles["gateway1"].pread(len(DATA), 0)
            return "volume_attached" in (cluster.directory / "logs/gateway1.log").read_text()

        if not wait_until(has_volume_moved, 10, 0.005):
            raise RuntimeError("the volume did not move to gateway1")
        time.sleep(5 if IS_CONTROL or RECONNECTS else 0)
        cluster.kill_processes(CONTROLLERS, pids=pids)
        time.sleep(6)
        with concurrent.futures.ThreadPoolExecutor() as executor:
            futures = {gateway: executor.submit(describe_read, handle) for gateway, handle in handles.items()}
            futures["a new connection to gateway2"] = executor.submit(describe_connect, uris["gateway2"])
        results = {client: future.result() for client, future in futures.items()}
        if results["gateway1"] != "ok":
            raise RuntimeError(f"the owner does not serve the volume: {results}")
    exit_with_verdict(set(results.values()) != {"ok"}, f"reads in the outage: {results}")


main()
