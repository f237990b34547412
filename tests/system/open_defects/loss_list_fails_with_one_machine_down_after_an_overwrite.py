"""`loss list --json` fails while one machine is down, although the new owner has proven every lost range.

Promise: docs/data-loss.md. "The ranges are complete", the command fails if the gateway "cannot be reached", and the
restore "can be repeated at any time".
Trigger: a volume has more than 256 lost ranges. One machine that has no part in the loss is down, one lost block is
overwritten, as by an interrupted restore, and the gateway restarts.
Cause: a partial audit never lowers lost_bytes (make_audit_result in src/volume/loss/loss_maintainer.cc), and
list_loss_ranges in src/volume/loss/loss_reports.cc refuses each page while the owner's ranges have fewer bytes.
Control: no lost block is overwritten.
"""

import json
import os
import random
import signal
import time

from cluster_helper import IS_CONTROL, MIB, Cluster, connect_nbd, exit_with_verdict, list_nodes, wait_until
from loss_helper import replace_machines

BLOCK_BYTES = 4096
VOLUME_BYTES = 256 * MIB


def has_many_lost_ranges():
    return any(loss["lost_bytes"] > 300 * BLOCK_BYTES for loss in cluster.get_json("loss", "list"))


with Cluster("--set", "gateway.read_timeout=2s", disk_size="128M", gateway_count=1) as cluster:
    handle = cluster.create_volume("vm1", VOLUME_BYTES)
    for index in random.Random(1).sample(range(0, VOLUME_BYTES // BLOCK_BYTES, 2), 2500):
        handle.pwrite(os.urandom(BLOCK_BYTES), index * BLOCK_BYTES)
    cluster.run_command("snapshot", "create", "vm1", "monday")
    cluster.wait_until_healthy()
    replace_machines(cluster, list_nodes(5))
    cluster.try_command("verify")
    assert wait_until(has_many_lost_ranges, 90, 1)
    time.sleep(5)
    last_range = cluster.get_json("loss", "list")[0]["ranges"][-1]
    cluster.kill_processes(["node7"])
    time.sleep(3)
    if not IS_CONTROL:
        connect_nbd(cluster.get_uri("vm1")).pwrite(os.urandom(BLOCK_BYTES), last_range["offset"])
    cluster.kill_processes(["gateway0"], signal.SIGTERM)
    cluster.run_local("start", "gateway0")
    time.sleep(40)
    [recorded_loss] = json.loads(cluster.try_command("loss", "list", "--json").stdout)
    assert recorded_loss["unavailable_bytes"] > 0, "node7 has no data fragment of a damaged chunk"
    result = cluster.try_command("loss", "list", "--json")
    [loss] = json.loads(result.stdout)
exit_with_verdict(result.returncode != 0,
                  f"exit code {result.returncode}; {len(loss['ranges'])} ranges for {loss['lost_bytes']} lost bytes; "
                  f"{result.stderr.strip()}")
