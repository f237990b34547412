"""One volume whose ranges cannot be listed leaves those of all later volumes truncated, and fails their restore.

Promise: docs/data-loss.md. Only a list whose gateway cannot be reached is incomplete, and the restore of a volume "can
be repeated at any time".
Trigger: vm1 and vm2 have more than 256 lost ranges each, and different gateways. Two of the replaced machines are
silent, and only vm1's gateway restarts. vm2's gateway has its whole list.
Cause: complete_ranges in src/cli/loss_commands.cc returns at the first error, and the command takes no volume.
Control: no gateway restarts.
"""

import json
import os
import random
import signal
import time

from cluster_helper import IS_CONTROL, MIB, Cluster, exit_with_verdict, list_nodes, wait_until
from loss_helper import replace_machines

BLOCK_BYTES = 4096
VOLUME_BYTES = 256 * MIB


def have_many_lost_ranges():
    return sum(loss["lost_bytes"] > 300 * BLOCK_BYTES for loss in cluster.get_json("loss", "list")) == 2


with Cluster("--set", "gateway.read_timeout=2s", disk_size="128M", gateway_count=2) as cluster:
    handles = []
    for volume_name, gateway in (("vm1", "gateway0"), ("vm2", "gateway1")):
        handles.append(cluster.create_volume(volume_name, VOLUME_BYTES, gateway))
        for index in random.Random(1).sample(range(0, VOLUME_BYTES // BLOCK_BYTES, 2), 2500):
            handles[-1].pwrite(os.urandom(BLOCK_BYTES), index * BLOCK_BYTES)
        cluster.run_command("snapshot", "create", volume_name, "monday")
    cluster.wait_until_healthy()
    replace_machines(cluster, list_nodes(5))
    cluster.try_command("verify")
    assert wait_until(have_many_lost_ranges, 90, 1)
    time.sleep(5)
    cluster.kill_processes(list_nodes(2))
    time.sleep(3)
    if not IS_CONTROL:
        cluster.kill_processes(["gateway0"], signal.SIGTERM)
        cluster.run_local("start", "gateway0")
    time.sleep(40)
    result = cluster.try_command("loss", "list", "--json")
    losses = {loss["volume"]: loss for loss in json.loads(result.stdout)}
    print({name: (loss["lost_bytes"], loss["unavailable_bytes"]) for name, loss in losses.items()})
exit_with_verdict(bool(losses["vm2"].get("truncated_fields")),
                  f"exit code {result.returncode}; vm2 has {len(losses['vm2']['ranges'])} ranges for "
                  f"{losses['vm2']['lost_bytes']} lost bytes; {result.stderr.strip()}")
