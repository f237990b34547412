"""With one standby controller silent, a reload stalls every client of the gateway for over 2 s.

Trigger: the first controller of cluster.controller_addresses is paused, as if its machine were off, and another one
leads. Then the gateway gets SIGHUP.

Cause: the successor's ControllerClient (src/protocol/controller_client.h) starts at index 0 and waits for its
timeout of 2 s, while the volumes are released. The reload state has neither the leader's index nor the silent
peers.

Control: no controller is paused.
"""

import asyncio
import signal
import time

from async_clients import NbdClient
from cluster_helper import IS_CONTROL, Cluster, exit_with_verdict


async def measure_max_latency(client, seconds):
    max_latency, end_time = 0, time.monotonic() + seconds
    while (start_time := time.monotonic()) < end_time:
        await client.write(0, bytes(range(256)) * 16)
        max_latency = max(max_latency, time.monotonic() - start_time)
        await asyncio.sleep(0.005)
    return max_latency


async def measure_reload(cluster):
    pids = cluster.get_pids()
    cluster.run_command("volume", "create", "vm", "--size", "16M")
    client = await NbdClient.connect(cluster.get_uri("vm"))
    if not IS_CONTROL:
        cluster.send_signal(["controller0"], signal.SIGSTOP, pids)
    assert await measure_max_latency(client, 10) < 1  # If controller0 was the leader, another one leads by now.
    cluster.send_signal(["gateway0"], signal.SIGHUP, pids)
    max_latency = await measure_max_latency(client, 8)
    assert "gateway_reloading" in (cluster.directory / "logs/gateway0.log").read_text()
    return max_latency


with Cluster() as local_cluster:
    latency = asyncio.run(measure_reload(local_cluster))
exit_with_verdict(latency > 1, f"the slowest write of the reload took {latency:.2f} s")
