"""With gateway.threads above 1, a reload resets a vhost-user connection that it has just accepted.

Trigger: a volume's first connection since the gateway's start or last reload arrives just before the listeners
pause.

Cause: GatewayThreads::assign_vhost_connection in src/cli/gateway_threads.cc holds the socket while choose_thread
asks the controller, and then posts it to a thread. No ReloadPause knows it meanwhile, so it is neither awaited nor
saved.

Control: gateway.threads is 1.
"""

import asyncio
import os
import signal
import struct
from concurrent.futures import ThreadPoolExecutor

from cluster_helper import IS_CONTROL, Cluster, exit_with_verdict

VOLUME_COUNT, RELOAD_COUNT, CONNECT_PERIOD_SECONDS = 96, 20, 0.2
GET_FEATURES = struct.pack("<III", 1, 1, 0)


async def try_handshake(socket_path, delay_seconds):
    await asyncio.sleep(delay_seconds)
    reader, writer = await asyncio.open_unix_connection(socket_path)
    try:
        writer.write(GET_FEATURES)
        await reader.readexactly(20)
        return True
    except (ConnectionError, asyncio.IncompleteReadError):
        return False
    finally:
        writer.close()


async def count_resets(cluster, socket_paths):
    pid, counts = cluster.get_pids()["gateway0"], []
    for _ in range(RELOAD_COUNT):
        os.kill(pid, signal.SIGHUP)
        results = await asyncio.gather(
            *(
                try_handshake(path, CONNECT_PERIOD_SECONDS * index / VOLUME_COUNT)
                for index, path in enumerate(socket_paths)
            )
        )
        counts.append(results.count(False))
        await asyncio.sleep(0.3)
        os.kill(pid, signal.SIGHUP)  # It clears the table of threads, which the later connections have filled.
        await asyncio.sleep(0.5)
    return counts


def create_socket(name):
    local_cluster.run_command("volume", "create", name, "--size", "16M")
    return local_cluster.run_command("volume", "socket", name)


with Cluster("--set", f"gateway.threads={1 if IS_CONTROL else 2}") as local_cluster:
    with ThreadPoolExecutor(8) as executor:
        paths = list(executor.map(create_socket, [f"vm{index}" for index in range(VOLUME_COUNT)]))
    reset_counts = asyncio.run(count_resets(local_cluster, paths))
exit_with_verdict(
    any(reset_counts),
    f"{sum(map(bool, reset_counts))} of {RELOAD_COUNT} reloads reset {sum(reset_counts)} new connections",
)
