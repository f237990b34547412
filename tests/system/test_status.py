"""Status and the metrics agree with what clients experience, on real processes."""

import resource
import signal
import socket

from bench.local_cluster import KIB, MIB, wait_until
from inspection import fetch_metrics, wait_for_disk_state, wait_for_problem
from support import assert_refused, connect_nbd, create_filled_load


def test_stopped_gateway_is_a_problem_until_it_is_removed(start_cluster):
    cluster = start_cluster(gateway_count=2)
    handle = connect_nbd(cluster.create_volume("volume", MIB, "gateway0"))
    handle.pwrite(b"a" * 4 * KIB, 0)
    assert_refused(cluster, "stop it first", "gateway", "remove", "gateway0")
    cluster.end_processes(["gateway0"], signal.SIGTERM)
    wait_for_problem(cluster, "gateway gateway0 is silent, and its clients of 1 volumes have not reconnected")
    assert cluster.get_health() == "degraded"
    assert fetch_metrics(cluster)['strew_gateway_up{gateway="gateway0"}'] == 0
    cluster.run_command("gateway", "remove", "gateway0")
    assert [gateway["name"] for gateway in cluster.query_list("gateway", "list")] == ["gateway1"]
    wait_until(lambda: cluster.get_status()["problems"] == [], "no problem remains")
    cluster.end_processes(["gateway1"], signal.SIGTERM)
    cluster.wait_for_health("unavailable")


def test_dead_controllers_and_etcd_member_are_problems(cluster):
    names = [*(cluster.get_pids("controller").keys() - {cluster.get_status()["leader"]}), "etcd2"]
    cluster.kill_processes(names)
    cluster.wait_for_health("degraded")
    wait_for_problem(cluster, "the etcd member at .* 2 of 3 are up")
    wait_for_problem(cluster, "the controller at .* 1 of 3 are up")
    cluster.start_processes(names)
    wait_until(lambda: cluster.get_status()["problems"] == [], "no problem remains")


def test_gateway_without_descriptors_is_a_problem(cluster):
    pid = cluster.get_pids()["gateway0"]
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    host, port = cluster.api.get("/v1/gateways")[0]["nbd_address"].split(":")
    with socket.create_connection((host, int(port))):
        wait_for_problem(cluster, "gateway0 refuses new connections: .*Too many open files")
        expected = {'strew_gateway_refusing_connections{gateway="gateway0"}': 1, 'strew_health{health="degraded"}': 1}
        assert expected.items() <= fetch_metrics(cluster).items()
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    cluster.wait_for_health("ok")


def test_progress_of_a_rebuild_survives_a_leader_change_and_a_stopped_node(start_cluster):
    cluster = start_cluster(machine_count=14)
    create_filled_load(cluster, 1, 256 * MIB)
    cluster.set_throttle(2 * MIB, 0)
    disks = cluster.get_disks()
    cluster.inject_fault(1, "fail")
    wait_for_disk_state(cluster, 1, "failed")
    history = []

    def wait_for_progress(min_progress):
        def is_reached():
            repair = cluster.api.get("/v1/repair")
            assert repair["progress"] < 1 or repair["degraded_ranges"] == 0
            history.append(repair["progress"])
            return repair["progress"] >= min_progress

        wait_until(is_reached, f"progress is {min_progress}")

    wait_for_progress(0.25)
    cluster.restart_processes([cluster.get_status()["leader"]])
    wait_for_progress(0.5)
    cluster.kill_processes([disks[2]["machine"]])
    wait_for_disk_state(cluster, 2, "suspect")
    wait_for_progress(0)
    cluster.start_processes([disks[2]["machine"]])
    wait_for_progress(1)
    assert history == sorted(history)
