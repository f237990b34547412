"""A gateway's state directory keeps it in the cluster that it has first served."""

from bench.local_cluster import MIB, wait_until
from support import connect_nbd
from volume_content import open_volume

OTHER_CLUSTER_ID = "0123456789abcdef" * 2


def test_gateway_of_another_cluster_is_refused_with_both_ids_until_its_file_is_deleted(start_cluster):
    cluster = start_cluster(gateway_count=2)
    cluster_id = cluster.api.get("/v1/status")["cluster_id"]
    path = cluster.directory / "gateway1" / "cluster-id"
    assert path.read_text() == f"{cluster_id}\n"
    handle = connect_nbd(cluster.create_volume("volume", MIB, "gateway0"))

    def wait_for_log_line(text):
        wait_until(lambda: text in cluster.get_log_path("gateway1").read_text(), f"gateway1 logs {text!r}")

    cluster.kill_processes(["gateway1"])
    path.write_text("damaged\n")
    cluster.try_command("local", "start", cluster.directory, "gateway1")
    wait_for_log_line(f"{path} has no hexadecimal cluster ID")

    path.write_text(f"{OTHER_CLUSTER_ID.upper()}\r\n")
    cluster.start_processes(["gateway1"])
    wait_for_log_line(f"caller belongs to cluster {OTHER_CLUSTER_ID}, but the called process to cluster {cluster_id}")
    handle.pwrite(b"still served", 0)

    cluster.kill_processes(["gateway1"])
    path.unlink()
    cluster.start_processes(["gateway1"])
    wait_until(path.exists, "gateway1 has joined the cluster")
    with open_volume(cluster, "volume", "gateway1") as other_handle:
        assert other_handle.pread(12, 0) == b"still served"
    assert path.read_text() == f"{cluster_id}\n"
