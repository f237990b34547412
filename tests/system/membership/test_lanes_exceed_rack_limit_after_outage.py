"""At health `ok`, a journal lane that was drawn in a rack outage no longer exceeds the rack limit."""

import collections
import time

from bench.fault_injection import kill_and_restart
from bench.local_cluster import BLOCK_BYTES, MIB
from cluster_control import poll_until, wait_for_stable_health
from volume_io import WITHOUT_LOW_RATE, assert_content, make_data, open_uri, write_volume

MACHINE_COUNT, RACK_COUNT = 30, 6
# Too large for a batch that each slice restores.
WRITE_BYTES, WRITE_COUNT = 16 * BLOCK_BYTES, 100


def list_rack_nodes(*rack_indexes):
    return [f"node{index}" for index in range(MACHINE_COUNT) if index % RACK_COUNT in rack_indexes]


def write_and_count_lane_disks(cluster, uri, data):
    """Returns the number of disks per rack that have received the writes."""
    def get_request_counts():
        return {(disk["id"], disk["rack"]): disk["writes"]["request_count"] for disk in cluster.api.get("/v1/disks")}

    def count_disks():
        return collections.Counter(key[1] for key, count in get_request_counts().items()
                                   if count - previous_counts[key] > WRITE_COUNT // 2)

    previous_counts = get_request_counts()
    with open_uri(uri) as handle:
        for offset in range(0, len(data), WRITE_BYTES):
            handle.pwrite(data[offset:offset + WRITE_BYTES], offset)
    poll_until(lambda: count_disks().total() >= 12, 5)
    return count_disks() or collections.Counter(["rack0"])


def test_loss_of_one_rack_after_a_rack_outage_loses_no_write(start_cluster):
    cluster = start_cluster(machine_count=MACHINE_COUNT, disk_size_bytes=128 * MIB, gateway_count=2,
                            settings=(WITHOUT_LOW_RATE, f"local.racks={RACK_COUNT}", "gateway.read_timeout=15s"))
    uri = cluster.create_volume("db", 16 * MIB, "gateway0")
    other_uri = cluster.get_uri("db", "gateway1")
    write_volume(cluster, "db", make_data("first"), gateway="gateway0")
    # A lane in 3 racks has exactly 4 disks in each in a quarter of the draws, which survives the loss of one.
    for attempt, rack_indexes in enumerate([(0, 1, 2), (3, 4, 5), (0, 1, 2)]):
        with kill_and_restart(cluster, list_rack_nodes(*rack_indexes)):
            time.sleep(15)  # The gateway replaces its lanes.
        wait_for_stable_health(cluster, 3)
        data = make_data(f"attempt{attempt}", WRITE_COUNT * WRITE_BYTES)
        rack, disk_count = write_and_count_lane_disks(cluster, uri, data).most_common(1)[0]
        print(f"{rack} has {disk_count} disks of the lane")
        if disk_count not in (3, 4):
            break

    wait_for_stable_health(cluster)
    cluster.kill_processes(["gateway0", *list_rack_nodes(int(rack.removeprefix("rack")))])
    assert_content(other_uri, [data], timeout_seconds=30)
