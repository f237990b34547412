"""A client that closes its connection during a reload stays listed, so deletion and rollback are refused until a
fence.

Trigger: while the successor starts, a vhost-user client closes, or an NBD client on TCP closes with an unread
reply.

Cause: only attach_kept_client (src/gateway/routing/routed_session.cc) takes back what ClientRegistry::save_clients
has counted as interrupted. DeviceConnection::run sees the close before it has a session. After a TCP reset,
identify_peer returns "unknown", so the count of another key changes.

Control: both close 2 s after the reload.
"""

import asyncio
import signal
import time

from async_clients import VhostClient
from cluster_helper import IS_CONTROL, Cluster, exit_with_verdict, wait_until
from raw_nbd_helper import READ, connect_raw, encode_request

NAMES = ["vhost", "tcp"]


async def close_during_reload(cluster):
    vhost_client = VhostClient(cluster.run_command("volume", "socket", "vhost"))
    await vhost_client.write(0, b"w" * 4096)
    with connect_raw(cluster.get_uri("tcp")) as connection:
        connection.sendall(encode_request(READ, 1, 0, 4096))
        await asyncio.sleep(1)
        cluster.send_signal(["gateway0"], signal.SIGHUP)
        log_path = cluster.directory / "logs/gateway0.log"
        assert wait_until(lambda: "gateway_reloading" in log_path.read_text(), 20, 0.001)
        time.sleep(2 if IS_CONTROL else 0)
        vhost_client.connector.cancel()
    await asyncio.sleep(3)


with Cluster("--nbd-transport", "tcp") as cluster:
    for name in NAMES:
        cluster.run_command("volume", "create", name, "--size", "16M")
    asyncio.run(close_during_reload(cluster))
    results = [cluster.try_command("volume", "delete", name) for name in NAMES]
    errors = [result.stderr.strip() for result in results if result.returncode != 0]
    print(*errors, sep="\n")
exit_with_verdict(bool(errors), f"{len(errors)} of {len(NAMES)} deletions were refused after all clients had closed")
