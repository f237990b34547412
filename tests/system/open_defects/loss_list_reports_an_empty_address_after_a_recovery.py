"""After `strew recover`, `loss list --json` reports a malformed address instead of the gateway that is down.

Promise: an error message names its cause. `snapshot create` says "its gateway has not reported since the recovery".
Trigger: a volume has more than 256 lost ranges, and its gateway is down while etcd is lost and recovered.
Cause: handle_loss_range_query in src/controller/http/loss_api.cc calls the withdrawn, empty address of the journal.
Control: etcd keeps its data, and nothing is recovered.
"""

import os
import random
import shutil
import time

from cluster_helper import IS_CONTROL, MIB, Cluster, exit_with_verdict, list_nodes, wait_until
from loss_helper import replace_machines

BLOCK_BYTES = 4096
VOLUME_BYTES = 256 * MIB
ETCD_MEMBERS = ["etcd0", "etcd1", "etcd2"]
CONTROLLERS = ["controller0", "controller1", "controller2"]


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
    cluster.kill_processes([*ETCD_MEMBERS, *CONTROLLERS, "gateway0"])
    for name in [] if IS_CONTROL else ETCD_MEMBERS:
        shutil.rmtree(cluster.directory / name)
    cluster.run_local("start", *ETCD_MEMBERS, *CONTROLLERS)
    time.sleep(3)
    if not IS_CONTROL:
        cluster.run_command("recover")
    result = cluster.try_command("loss", "list", "--json")
exit_with_verdict("is not HOST:PORT" in result.stderr, f"exit code {result.returncode}; {result.stderr.strip()}")
