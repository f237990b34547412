"""A new owner that cannot prove a loss again, because disks are silent, does not end its list early."""

import json
import os
import random
import signal
import time

import pytest

from bench.local_cluster import BLOCK_BYTES, MIB, wait_until
from cluster_control import list_losses, list_nodes
from disk_damage import replace_machines
from support import connect_nbd

VOLUME_BYTES = 256 * MIB


@pytest.mark.long
def test_list_is_complete_or_fails(start_cluster):
    cluster = start_cluster(settings=("gateway.read_timeout=2s",))
    handle = connect_nbd(cluster.create_volume("vm1", VOLUME_BYTES))
    for index in random.Random(1).sample(range(0, VOLUME_BYTES // BLOCK_BYTES, 2), 2500):
        handle.pwrite(os.urandom(BLOCK_BYTES), index * BLOCK_BYTES)
    cluster.run_command("snapshot", "create", "vm1", "monday")
    cluster.wait_for_health("ok")
    replace_machines(cluster, list_nodes(5))
    cluster.try_command("verify")
    wait_until(lambda: any(loss["lost_bytes"] > 300 * BLOCK_BYTES for loss in list_losses(cluster)), "a loss is listed")
    time.sleep(5)
    cluster.kill_processes(list_nodes(2))
    time.sleep(3)
    cluster.restart_processes(["gateway0"], signal.SIGTERM)
    time.sleep(10)
    result = cluster.try_command("loss", "list", "--json")
    [loss] = json.loads(result.stdout)
    is_complete = sum(lost["size_bytes"] for lost in loss["ranges"]) >= loss["lost_bytes"]
    assert is_complete or (result.returncode == 1 and "ranges" in loss["truncated_fields"])
