"""A rollback that waits for a takeover stays bound to its volume while another volume takes that name."""

from bench.local_cluster import MIB
from cluster_control import get_volume, poll_until, start_command
from known_defect import assert_promise
from volume_io import assert_content, make_data, write_volume


def test_pending_rollback_does_not_affect_the_volume_that_takes_its_name(start_cluster):
    cluster = start_cluster(gateway_count=2)
    for name, gateway in (("db", "gateway0"), ("standby", "gateway1")):
        cluster.create_volume(name, 16 * MIB)
        write_volume(cluster, name, make_data("snapshot"), gateway=gateway)
        cluster.run_command("snapshot", "create", name, "nightly")
        write_volume(cluster, name, make_data("current"), gateway=gateway)
    export_names = {name: get_volume(cluster, name)["export_name"] for name in ("db", "standby")}

    cluster.kill_processes(["gateway0"])
    with start_command(cluster, "snapshot", "rollback", "db", "nightly", "--force") as rollback:
        assert poll_until(lambda: get_volume(cluster, "db")["export_name"] != export_names["db"], 60, 0.02)
        name = "standby"
        if cluster.try_command("volume", "rename", "db", "db-old").returncode == 0:
            cluster.run_command("volume", "rename", "standby", "db")
            name = "db"
        print(rollback.communicate(timeout=120)[0])
    assert_content(cluster.get_uri(name, "gateway1"), [make_data("current")])
    assert_promise(get_volume(cluster, name)["export_name"] == export_names["standby"], "the other volume was fenced")
