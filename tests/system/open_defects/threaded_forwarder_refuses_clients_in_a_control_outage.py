"""After a reload, a gateway with 2 threads refuses new clients of a volume that it forwards, while no controller
answers.

Trigger: gateway0 forwards open connections to gateway1, and is reloaded. All controllers then stop, and a client
opens another connection on gateway0, as after a closed one.

Cause: GatewayThreads::resume_kept_connections in src/cli/gateway_threads.cc does not restore thread_indexes_, so
choose_thread can pick a thread without the route. GatewayThreads::locate_in_threads asks the others only for the
volumes that they own.

Control: no reload.
"""

import asyncio
import signal

from async_clients import NbdClient
from cluster_helper import CONTROLLERS, IS_CONTROL, Cluster, exit_with_verdict

NAMES = ["vm0", "vm1"]


async def keep_volume_in_use(client):
    while True:
        await client.read(0, 4096)
        await asyncio.sleep(0.05)


async def try_connect(uri):
    try:
        await (await NbdClient.connect(uri)).read(0, 4096)
        return True
    except ConnectionError:
        return False


async def connect_in_outage(cluster):
    readers, uris = [], []
    for name in NAMES:
        cluster.run_command("volume", "create", name, "--size", "16M")
        uris.append(cluster.get_uri(name, "gateway0"))
        for uri in (cluster.get_uri(name, "gateway1"), uris[-1]):
            readers.append(asyncio.ensure_future(keep_volume_in_use(await NbdClient.connect(uri))))
    if not IS_CONTROL:
        cluster.send_signal(["gateway0"], signal.SIGHUP)
    await asyncio.sleep(3)
    await asyncio.to_thread(cluster.kill_processes, CONTROLLERS)
    attempts = []
    for uri in reversed(uris):
        attempts.append(asyncio.ensure_future(try_connect(uri)))
        await asyncio.sleep(0.5)
    results = await asyncio.gather(*attempts)
    assert not any(reader.done() for reader in readers)
    return results


with Cluster("--set", "gateway.threads=2") as local_cluster:
    refusal_count = asyncio.run(connect_in_outage(local_cluster)).count(False)
exit_with_verdict(
    refusal_count > 0,
    (
        f"{refusal_count} of {len(NAMES)} new connections were refused, while the open "
        "connections of the same volumes were served"
    ),
)
