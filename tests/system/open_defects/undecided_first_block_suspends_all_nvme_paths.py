"""While block 0 of a volume is undecided, its NVMe/TCP paths stay inaccessible, so the host can use no block at all.

Trigger: 13 machines. The owner and 3 nodes die after a write to block 0, which holds ext4's superblock and the
partition table. One command that times out on a path, here a read of that block, suspends the path. Linux then
repeats the command on the next path. NBD reads and writes all other blocks meanwhile.

Cause: HostController::probe_path in src/gateway/nvme/host_controller.cc ends a suspension only after an allocation
query of sector 0, and get_volume_allocation waits until that block is readable.

Control: the undecided block is at 1 MiB.
"""

import asyncio
import time

from async_clients import NbdClient, NvmePath, RequestError
from cluster_helper import IS_CONTROL, MIB, Cluster, exit_with_verdict, list_nodes

UNDECIDED_OFFSET = MIB if IS_CONTROL else 0
OTHER_OFFSET, OBSERVATION_SECONDS = 8 * MIB, 40


async def try_request(request):
    try:
        await request
        return "ok"
    except RequestError as error:
        return str(error)


async def measure_outage(cluster):
    cluster.run_command("volume", "create", "vm", "--size", "16M")
    writer = await NbdClient.connect(cluster.get_uri("vm"))
    attachment = cluster.get_json(
        "volume", "attach", "vm", "--host", "nqn.2027-01.test:host", "--gateway", "gateway1,gateway2",
        "--unauthenticated-address", "127.0.0.1",
    )
    paths = [await NvmePath.connect(attachment, index) for index in range(2)]
    await writer.write(UNDECIDED_OFFSET, b"o" * 4096)
    cluster.wait_until_healthy()
    # The write has 10 slices, of which 7 remain.
    cluster.run_local("partition", "--from", "gateway0", "--to", ",".join(list_nodes(3)))
    await writer.write(2 * MIB, b"l" * 4096)
    await writer.write(UNDECIDED_OFFSET, b"n" * (128 << 10))
    cluster.kill_processes(["gateway0", *list_nodes(3, 6)])
    cluster.run_local("heal")
    await paths[0].read(OTHER_OFFSET, 4096)
    results = await asyncio.gather(*(try_request(path.read(UNDECIDED_OFFSET, 4096)) for path in paths))
    print("reads of the undecided block:", results, "status:", cluster.get_status()["problems"][0])
    assert "ok" not in results, "the takeover has decided the batch"
    nbd_client = await NbdClient.connect(cluster.get_uri("vm", "gateway1"))
    await nbd_client.write(OTHER_OFFSET, b"w" * 4096)
    await nbd_client.read(OTHER_OFFSET, 4096)
    start_time = time.monotonic()
    while time.monotonic() - start_time < OBSERVATION_SECONDS:
        results = [await try_request(path.read(OTHER_OFFSET, 4096)) for path in paths]
        if "ok" in results:
            break
        await asyncio.sleep(0.5)
    return time.monotonic() - start_time, results


with Cluster(machine_count=13, gateway_count=3) as local_cluster:
    seconds, last_results = asyncio.run(measure_outage(local_cluster))
exit_with_verdict(
    "ok" not in last_results,
    f"NBD reads another block, and after {seconds:.0f} s the NVMe paths answer a read of it with {last_results}",
)
