"""An acknowledged overwrite of an undecided block survives the next takeover. Only processes crash."""

from bench.local_cluster import KIB, MIB
from cluster_control import poll_until
from takeover_steps import VOLUME_BYTES, poll_for_takeover
from volume_io import JOURNAL_WRITE_SIZES, assert_content, make_data, try_request, write_volume


def choose_lane_nodes(cluster):
    """Writes 8 MiB through the journal, and returns 5 of the 12 nodes that have stored it."""
    def get_written_bytes():
        return {disk["machine"]: disk["writes"]["total_bytes"] for disk in cluster.api.get("/v1/disks")}

    def list_written_nodes():
        return [node for node, total in get_written_bytes().items() if total - previous_bytes[node] >= MIB]

    previous_bytes = get_written_bytes()
    if all(try_request(write_volume, cluster, "other", make_data("filler", 256 * KIB), 4 * MIB) for _ in range(32)):
        poll_until(lambda: len(list_written_nodes()) >= 12, 10)
    return list_written_nodes()[:5]


@JOURNAL_WRITE_SIZES
def test_overwrite_of_an_undecided_block_survives_a_takeover_with_5_nodes_down(start_cluster, write_bytes):
    cluster = start_cluster(machine_count=17, disk_size_bytes=512 * MIB,
                            settings=("gateway.read_timeout=10s", "gateway.write_timeout=10s"))
    old_data, new_data = make_data("old", write_bytes), make_data("overwrite", write_bytes)
    uri = cluster.create_volume("volume", VOLUME_BYTES)
    cluster.create_volume("other", VOLUME_BYTES)
    write_volume(cluster, "volume", old_data)
    write_volume(cluster, "other", make_data("other", 64 * KIB))  # Its undecided blocks keep the first journal.
    first_nodes = choose_lane_nodes(cluster)
    cluster.kill_processes(["gateway0", *first_nodes])
    cluster.start_processes(["gateway0"])
    poll_for_takeover(cluster, "volume", "gateway0")

    is_acknowledged = try_request(write_volume, cluster, "volume", new_data)
    second_nodes = [node for node in choose_lane_nodes(cluster) if node not in first_nodes]
    cluster.try_command("snapshot", "create", "volume", "flush")
    cluster.kill_processes(["gateway0", *second_nodes])
    cluster.start_processes([*first_nodes, "gateway0"])
    poll_for_takeover(cluster, "volume", "gateway0")

    cluster.start_processes(["gateway0", *second_nodes])
    poll_until(lambda: cluster.get_health() == "ok", 30)
    assert_content(uri, [new_data] if is_acknowledged else [new_data, old_data])
