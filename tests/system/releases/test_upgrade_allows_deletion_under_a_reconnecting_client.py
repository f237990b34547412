"""After the upgrade from 0.1.0, a volume whose client has yet to reconnect is not deleted without `--force`."""

from cluster_control import poll_for_stable_health
from cluster_image import run_restored_image
from known_defect import assert_promise
from support import assert_refused, connect_nbd


def test_volume_that_had_a_client_under_0_1_0_is_not_deleted_without_force(strew_binary, data_directory):
    with run_restored_image("0.1.0", strew_binary, data_directory / "cluster") as cluster:
        cluster.start()
        poll_for_stable_health(cluster, 60, 5)
        assert_promise(cluster.try_command("volume", "delete", "clone").returncode != 0, "the volume was deleted")
        cluster.stop()
        cluster.start()
        assert_refused(cluster, "before the upgrade", "volume", "delete", "clone")
        cluster.run_command("volume", "fence", "clone")
        cluster.stop()
        cluster.start()
        cluster.run_command("volume", "delete", "clone")


def test_connection_of_another_client_keeps_the_volume_protected(strew_binary, data_directory):
    with run_restored_image("0.1.0", strew_binary, data_directory / "cluster") as cluster:
        cluster.start()
        connect_nbd(cluster.get_uri("clone")).shutdown()
        assert_promise(cluster.try_command("volume", "delete", "clone").returncode != 0, "the volume was deleted")
