"""A cluster that has grown to 32 machines gets machine sets on command, under load, and keeps its data."""

from bench.local_cluster import MIB
from support import assert_fully_redundant, assert_refused, create_filled_load


def test_grown_cluster_gets_machine_sets_on_command(start_cluster):
    cluster = start_cluster(machine_count=31, disk_size_bytes=256 * MIB, settings=("controller.rebalance_delay=1s",))
    load = create_filled_load(cluster, 2, 128 * MIB)
    assert cluster.query_object("placement", "show")["target_machine_set_count"] is None
    assert_refused(cluster, "at least 32 machines", "placement", "rebalance")

    cluster.run_command("local", "add-machine", cluster.directory)
    cluster.run_command("disk", "rebalance", "--wait")
    before = cluster.query_object("placement", "show")
    assert before["machine_count"] == 32
    assert before["machine_set_count"] > 4 * before["target_machine_set_count"]

    with load.start("--rate", 100) as run:
        cluster.run_command("placement", "rebalance", "--wait")
        run.stop()
    after = cluster.query_object("placement", "show")
    assert after["machine_set_count"] < 1.2 * after["target_machine_set_count"]
    assert 0.5 < after["five_machine_loss_probability"] < 0.8 < before["five_machine_loss_probability"]
    assert "%" in cluster.run_command("placement", "show")
    assert_fully_redundant(cluster)
