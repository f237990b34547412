"""A leader that lacks 8 holders of the control state lists no volume that etcd does not have."""

import json
import time

from bench.local_cluster import MIB, wait_until
from cluster_control import call_api, list_holder_machines, run_until_success
from known_defect import assert_promise


def test_unverified_leader_lists_no_uncommitted_volume(start_cluster):
    cluster = start_cluster(machine_count=24, disk_size_bytes=128 * MIB)
    cluster.create_volume("old", 16 * MIB)
    cluster.wait_for_health("ok")
    holders, leader = list_holder_machines(cluster), cluster.get_status()["leader"]
    controller = "controller1" if leader == "controller0" else "controller0"
    cluster.kill_processes([leader, *holders[7:]])
    wait_until(lambda: cluster.api.get("/v1/status")["leader"] != leader, "another controller is the leader")
    time.sleep(25)  # Each of the 2 other controllers resigns once after 10 s, which discards its changes.

    call_api(cluster, "POST", "/v1/volumes", {"name": "new", "size_bytes": 16 * MIB}, controller)
    status, reply = call_api(cluster, "GET", "/v1/volumes", controller=controller)
    assert status in (200, 503), reply
    shown_names = {volume["export_name"] for volume in json.loads(reply)} if status == 200 else set()
    run_until_success(cluster, "recover", "--force")
    stored_names = {volume["export_name"] for volume in cluster.api.get("/v1/volumes")}
    assert_promise(shown_names <= stored_names, f"the API listed {shown_names}, and {stored_names} after the recovery")
