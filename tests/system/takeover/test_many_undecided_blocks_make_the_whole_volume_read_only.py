"""A volume with over 8,192 ranges of undecided blocks takes writes while 10 machines work."""

import json
import time

from bench.local_cluster import BLOCK_BYTES, GIB, MIB
from cluster_control import heal_partition, poll_until, start_partition
from known_defect import assert_promise
from raw_nbd import RawNbdClient
from takeover_steps import CRASHED_NODES, PARTITIONED_NODES
from volume_io import assert_content, make_data, try_request, write_volume

# In a batch of 7 blocks nearly every block spans 2 slices, so more of them are undecided.
BATCH_COUNT, BATCH_BLOCKS = 4000, 7


def has_complete_undecided_ranges(cluster):
    result = cluster.try_command("loss", "list", "--json")
    return result.returncode == 0 and any(
        len(loss["undecided_ranges"]) > 1024 and
        sum(item["size_bytes"] for item in loss["undecided_ranges"]) == loss["undecided_bytes"]
        for loss in json.loads(result.stdout))


def test_volume_with_many_undecided_ranges_takes_writes(start_cluster):
    cluster = start_cluster(machine_count=13, disk_size_bytes=2 * GIB, gateway_count=2,
                            settings=("gateway.write_timeout=10s",))
    client, data = RawNbdClient(cluster.create_volume("volume", GIB, "gateway0")), make_data("acknowledged")
    cluster.wait_for_health("ok")
    start_partition(cluster, ["gateway0"], PARTITIONED_NODES)
    time.sleep(3)  # The gateway moves to a lane with 10 reachable nodes.
    for first_index in range(0, BATCH_COUNT * BATCH_BLOCKS, BATCH_BLOCKS):
        with client.cork_socket():
            for index in range(first_index, first_index + BATCH_BLOCKS):
                client.send_write(2 * index * BLOCK_BYTES, data)
        assert [client.receive_reply()[1] for _ in range(BATCH_BLOCKS)] == [0] * BATCH_BLOCKS
    cluster.kill_processes(["gateway0", *CRASHED_NODES])
    heal_partition(cluster)

    new_data = make_data("overwrite")
    for offset in (0, 900 * MIB):
        is_written = poll_until(lambda: try_request(write_volume, cluster, "volume", new_data, offset, "gateway1"), 40)
        assert_promise(is_written, f"writes at offset {offset} keep failing")
        assert_content(cluster.get_uri("volume", "gateway1"), [new_data], offset)
    assert poll_until(lambda: has_complete_undecided_ranges(cluster), 20)
