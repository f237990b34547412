"""`machine drain --wait` does not succeed with a needed disk when the machine is renamed."""

from pathlib import Path

from bench.local_cluster import KIB, MIB, wait_until
from cluster_control import poll_until, start_command
from inspection import find_disk
from known_defect import assert_promise
from volume_io import write_extents


def test_drain_of_a_renamed_machine_waits_for_its_disk(start_cluster):
    cluster = start_cluster(machine_count=13)
    write_extents(cluster.create_volume("vm", 128 * MIB), 32)
    disk_id = find_disk(cluster, "node0")["id"]
    arguments = Path(f"/proc/{cluster.get_pids()['node0']}/cmdline").read_text().split("\0")[1:-1]
    arguments[arguments.index("--name") + 1] = "retired"
    cluster.wait_for_health("ok")
    cluster.set_throttle(512 * KIB, 0)

    with start_command(cluster, "machine", "drain", "node0", "--wait") as drain:
        wait_until(lambda: cluster.get_disks()[disk_id]["is_draining"], "the drain has started")
        cluster.kill_processes(["node0"])
        with start_command(cluster, *arguments, log_name="retired"):
            poll_until(lambda: drain.poll() is not None, 10)
            assert_promise(drain.poll() != 0 or not cluster.get_disks()[disk_id]["is_needed"],
                           "the command succeeded although the disk is needed")
