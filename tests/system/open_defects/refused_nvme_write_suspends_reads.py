"""With 9 of 12 machines, a refused NVMe write makes its path refuse reads too.

Trigger: 3 nodes are killed, and a host with two portals writes. The write times out after 20 s.

Cause: IoQueue::report_failure in src/gateway/nvme/io_queue.cc calls suspend_path for every error but kNoSpace.

Control: the host only reads.
"""

import asyncio
import time

from async_clients import NvmePath, RequestError
from cluster_helper import IS_CONTROL, Cluster, exit_with_verdict, list_nodes

READ_INTERVAL_SECONDS, OBSERVATION_SECONDS = 0.1, 26


async def count_refused_reads(cluster):
    cluster.run_command("volume", "create", "vm", "--size", "16M")
    path = await NvmePath.connect(
        cluster.get_json(
            "volume", "attach", "vm", "--host", "nqn.2027-01.test:host", "--unauthenticated-address", "127.0.0.1"
        )
    )
    await path.write(0, b"w" * (1 << 20))
    cluster.kill_processes(list_nodes(3))
    await asyncio.sleep(3)
    if not IS_CONTROL:
        path.write(8 << 20, b"w" * 4096).add_done_callback(lambda write: print("write:", write.exception()))
    refused_count, end_time = 0, time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < end_time:
        try:
            await path.read(0, 4096)
        except RequestError:
            refused_count += 1
        await asyncio.sleep(READ_INTERVAL_SECONDS)
    return refused_count


with Cluster() as local_cluster:
    count = asyncio.run(count_refused_reads(local_cluster))
exit_with_verdict(count > 0, f"the path refused {count} reads, which were {READ_INTERVAL_SECONDS} s apart")
