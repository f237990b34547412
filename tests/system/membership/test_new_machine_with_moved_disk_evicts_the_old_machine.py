"""A new machine that has one of another machine's two disks joins, and does not take that machine's identity."""

import time

from bench.local_cluster import MIB, reserve_ports, wait_until
from cluster_control import poll_until, start_command
from known_defect import assert_promise
from volume_io import assert_extents_readable, write_extents

EXTENT_COUNT = 16


def run_node(cluster, name, address, disk_path):
    """`local start` would replace the missing disk with an empty one."""
    return start_command(cluster, "node", "--name", name, "--listen", address, "--disk", disk_path, log_name=name)


def test_machine_with_a_moved_disk_joins_beside_its_former_machine(start_cluster):
    def assert_both_disks_are_up():
        def list_up_disks():
            return {(disk["machine"], disk["path"]) for disk in cluster.get_disks().values() if disk["state"] == "up"}

        expected_disks = {("node0", str(kept_path)), ("new", str(moved_path))}
        assert_promise(poll_until(lambda: expected_disks <= list_up_disks(), 25),
                       f"{expected_disks - list_up_disks()} are not up: {cluster.get_status()['problems']}")

    cluster = start_cluster(disks_per_machine=2, disk_size_bytes=128 * MIB)
    uri = cluster.create_volume("volume", 64 * MIB)
    write_extents(uri, EXTENT_COUNT)
    cluster.wait_for_health("ok")
    address = cluster.api.get("/v1/machines/node0")["address"]
    kept_path, moved_path = cluster.directory / "node0" / "disk0", cluster.directory / "moved-disk"
    cluster.kill_processes(["node0"])
    (cluster.directory / "node0" / "disk1").rename(moved_path)

    with reserve_ports(1) as port, run_node(cluster, "node0", address, kept_path) as former_node:
        wait_until(lambda: cluster.get_status()["disk_counts"]["failed"] == 1, "the missing disk has failed")
        with run_node(cluster, "new", f"127.0.0.1:{port}", moved_path):
            assert_both_disks_are_up()
            former_node.kill()
            former_node.wait()
            time.sleep(4)  # The controller suspects the machine.
            with run_node(cluster, "node0", address, kept_path):
                assert_both_disks_are_up()
                assert_extents_readable(uri, EXTENT_COUNT)
