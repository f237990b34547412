"""`loss revert` drops only the lost writes of a batch, and keeps an acknowledged trim that each slice restores."""

import time

from bench.local_cluster import BLOCK_BYTES, MIB
from cluster_control import (heal_partition, kill_on_exit, list_nodes, poll_until, start_partition,
                             wait_for_stable_health)
from disk_damage import list_machine_disks, remove_disks
from raw_nbd import TRIM, RawNbdClient
from volume_io import JOURNAL_WRITE_SIZES, assert_content, make_data, write_volume


def write_and_trim(client, write_bytes):
    """Changes the first `write_bytes`, and trims the next block in the same batch."""
    with client.cork_socket():
        if write_bytes > BLOCK_BYTES:
            client.send_write(0, make_data("lost", write_bytes - BLOCK_BYTES))
        client.send_request(TRIM, write_bytes - BLOCK_BYTES + 512, 2 * BLOCK_BYTES - 512)  # A partial block is a write.
    for _ in range(1 + (write_bytes > BLOCK_BYTES)):
        assert client.receive_reply()[1] == 0


@JOURNAL_WRITE_SIZES
def test_loss_revert_keeps_an_acknowledged_trim(start_cluster, write_bytes):
    cluster = start_cluster(disk_size_bytes=64 * MIB, gateway_count=2, settings=("gateway.read_timeout=10s",))
    uri = cluster.create_volume("volume", 8 * MIB, "gateway0")
    client = RawNbdClient(uri)
    write_volume(cluster, "volume", make_data("old", write_bytes) + make_data("trimmed"), gateway="gateway0")
    wait_for_stable_health(cluster)
    destroyed_disks = list_machine_disks(cluster, list_nodes(2, 5))

    with kill_on_exit(cluster, ["gateway0", *list_nodes(5)]):
        start_partition(cluster, ["gateway0"], list_nodes(2))
        write_and_trim(client, write_bytes)
    heal_partition(cluster)
    cluster.start_processes(["gateway0", *list_nodes(2)])
    remove_disks(cluster, destroyed_disks)  # No write quorum remains, so no gateway adopts the volume.
    poll_until(lambda: any("may have lost" in problem for problem in cluster.get_status()["problems"]), 10)
    cluster.try_command("loss", "revert")
    poll_until(lambda: not any("may have lost" in problem for problem in cluster.get_status()["problems"]), 10)
    for _ in range(3):  # The recoverer loads the volume again.
        assert_content(uri, [bytes(BLOCK_BYTES)], write_bytes, timeout_seconds=30)
        time.sleep(1)
