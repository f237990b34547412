"""An attached volume stops being served if the controllers fail during its handoff.

Trigger: a read through a second gateway starts a handoff, and all controllers are killed while the owner flushes
the memtable. Slow disks make that flush take about a second. With --control no read is sent through the second
gateway.

Cause: check_controller (src/gateway/routing/forwarding_service.cc) asks a controller only before the handoff
starts. release_volume (src/gateway/ownership/volume_moves.cc) then flushes, and enters kReleasing without asking
again, so the vulnerable period is the whole flush and not one request. In kReleasing it serves nothing until a
leader answers.
"""

import time

from cluster_helper import CONTROLLERS, IS_CONTROL, KIB, Cluster, exit_with_verdict, list_nodes
from unix_nbd import NbdClient

DATA = b"acknowledged".ljust(4 * KIB, b".")

with Cluster("--set", "gateway.read_timeout=8s") as cluster:
    cluster.run_command("volume", "create", "vm", "--size", "16M")
    source = NbdClient(cluster.get_uri("vm", "gateway0"))
    assert source.write_data(0, DATA) == 0
    destination = NbdClient(cluster.get_uri("vm", "gateway1"))
    for node in list_nodes(12):
        cluster.run_local("fault", cluster.directory / node / "disk0", "slow", "--delay", "200ms")
    pids = cluster.get_pids()
    time.sleep(1.5)  # The owner hands a volume off after 1 s without a local request.
    assert IS_CONTROL or destination.read_data(0, len(DATA)) == DATA
    cluster.kill_processes(CONTROLLERS, pids=pids)
    time.sleep(5)
    result = source.read_data(0, len(DATA))
exit_with_verdict(
    result != DATA,
    "a read at the owner " + ("returned the data" if result == DATA else f"failed with errno {result!r:.20}"),
)
