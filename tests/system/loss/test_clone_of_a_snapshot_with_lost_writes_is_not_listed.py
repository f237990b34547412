"""`loss list` names a clone whose snapshot has blocks that were lost in a journal."""

from bench.local_cluster import KIB, MIB, wait_until
from cluster_control import list_losses, list_nodes, poll_until, run_until_success
from disk_damage import replace_machines
from known_defect import assert_promise
from support import connect_nbd
from volume_io import WITHOUT_LOW_RATE, make_data, open_uri, try_read


def test_clone_is_listed_with_the_lost_journal_writes_of_its_snapshot(start_cluster):
    def get_lost_bytes(name):
        return sum(loss["lost_bytes"] for loss in list_losses(cluster) if loss["volume"] == name)

    cluster = start_cluster(settings=(WITHOUT_LOW_RATE, "gateway.read_timeout=2s"))
    data = make_data("lost", 64 * KIB)
    handle = connect_nbd(cluster.create_volume("image", 16 * MIB))
    handle.pwrite(data, 0)
    handle.pwrite(make_data("commit watermark"), MIB)
    cluster.wait_for_health("ok")
    cluster.kill_processes(["gateway0"])
    replace_machines(cluster, list_nodes(5))
    cluster.try_command("local", "start", cluster.directory, "gateway0")
    wait_until(lambda: get_lost_bytes("image"), "the image is listed", 40)
    run_until_success(cluster, "snapshot", "create", "image", "golden")
    cluster.run_command("volume", "clone", "image", "golden", "vm")

    with open_uri(cluster.get_uri("vm")) as clone:
        assert try_read(clone, len(data)) is None
        is_listed = poll_until(lambda: get_lost_bytes("vm") == len(data), 35)
    assert_promise(is_listed, f"vm returns EIO, but is not listed:\n{cluster.run_command('loss', 'list')}")
