"""In a control outage, a volume's gateway accepts its credentials under the export name of an earlier fence."""

from bench.local_cluster import MIB
from cluster_control import CONTROLLERS, wait_for_stable_health
from volume_io import assert_content, make_data, write_volume


def test_tls_client_opens_a_fenced_volume_in_a_control_outage(start_cluster):
    cluster = start_cluster(settings=("local.nbd_transport=tls",))
    cluster.create_volume("vm", 16 * MIB)
    write_volume(cluster, "vm", make_data("acknowledged"))
    cluster.run_command("volume", "fence", "vm")
    uri = cluster.get_uri("vm")
    wait_for_stable_health(cluster, 3)

    cluster.kill_processes(CONTROLLERS)
    assert_content(uri, [make_data("acknowledged")], timeout_seconds=10)
