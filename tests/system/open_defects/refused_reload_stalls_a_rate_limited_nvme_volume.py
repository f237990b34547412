"""A reload lifts the I/O limit of NVMe/TCP hosts, but still charges their requests, so the volume then stalls for
minutes.

Trigger: SIGHUP while one request of any other volume is blocked, here an NBD write on a full cluster. Each of the 5
attempts lasts 0.5 s, in which the host's reads run without limit. The limiter's backlog grows by each of them.

Cause: Gateway::drain_requests in src/gateway/gateway.cc sets the router's stop event, which ends the delay in
RoutedSession::wait_for_admission. NBD and vhost-user start no request meanwhile, but IoQueue::start_command ignores
ReloadPause.

Control: no SIGHUP.
"""

import asyncio
import os
import signal
import time

from async_clients import NbdClient, NvmePath, RequestError
from cluster_helper import IS_CONTROL, MIB, Cluster, exit_with_verdict

IOPS_LIMIT, QUEUE_DEPTH, RELOAD_SECONDS, OBSERVATION_SECONDS = 100, 16, 13, 40


async def fill_cluster(client):
    """Returns a write that waits for space."""
    for offset in range(0, 4096 * MIB, MIB):
        write = client.write(offset, os.urandom(MIB))
        if not (await asyncio.wait([write], timeout=4))[0]:
            return write


async def count_reads(cluster):
    cluster.run_command("volume", "create", "limited", "--size", "16M", "--iops", IOPS_LIMIT)
    cluster.run_command("volume", "create", "filler", "--size", "4G", "--wait-without-limit")
    path = await NvmePath.connect(
        cluster.get_json(
            "volume", "attach", "limited", "--host", "nqn.2027-01.test:host", "--gateway", "gateway0",
            "--unauthenticated-address", "127.0.0.1",
        )
    )
    filler = await NbdClient.connect(cluster.get_uri("filler"))
    assert await fill_cluster(filler)
    completion_times = []

    async def read_blocks():
        while True:
            try:
                await path.read(0, 4096)
                completion_times.append(time.monotonic())
            except RequestError as error:  # Linux repeats a command after a path error.
                assert error.status in (0x300, 0x302)

    readers = [asyncio.ensure_future(read_blocks()) for _ in range(QUEUE_DEPTH)]
    await asyncio.sleep(1)
    start_time = time.monotonic()
    if not IS_CONTROL:
        cluster.send_signal(["gateway0"], signal.SIGHUP)
    await asyncio.sleep(RELOAD_SECONDS + OBSERVATION_SECONDS)
    assert not any(reader.done() for reader in readers)
    assert IS_CONTROL or "gateway_reload_refused" in (cluster.directory / "logs/gateway0.log").read_text()
    return (
        sum(0 <= moment - start_time < RELOAD_SECONDS for moment in completion_times),
        sum(moment - start_time >= RELOAD_SECONDS for moment in completion_times),
    )


with Cluster(disk_size="32M") as local_cluster:
    during_count, after_count = asyncio.run(count_reads(local_cluster))
exit_with_verdict(
    during_count > 1.2 * IOPS_LIMIT * RELOAD_SECONDS or after_count < IOPS_LIMIT * OBSERVATION_SECONDS / 2,
    (
        f"at a limit of {IOPS_LIMIT} IOPS, {during_count} reads completed in the first {RELOAD_SECONDS} s, and "
        f"{after_count} in the next {OBSERVATION_SECONDS} s"
    ),
)
