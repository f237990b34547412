"""A fence or a forced rollback by export name succeeds although it changes that name and waits for a takeover."""

import pytest

from bench.local_cluster import MIB
from cluster_control import call_api, get_volume
from known_defect import assert_promise
from support import connect_nbd
from volume_io import assert_content, make_data


@pytest.mark.parametrize("path, body, expected_label", [
    ("/v1/volumes/{}/fence", None, "current"),
    ("/v1/snapshots/{}/saved/rollback", {"force": True}, "snapshot"),
], ids=["fence", "rollback"])
def test_request_by_export_name_succeeds_after_its_gateway_died(start_cluster, path, body, expected_label):
    cluster = start_cluster(gateway_count=2)
    handle = connect_nbd(cluster.create_volume("vm", 16 * MIB, "gateway0"))
    handle.pwrite(make_data("snapshot"), 0)
    cluster.run_command("snapshot", "create", "vm", "saved")
    handle.pwrite(make_data("current"), 0)
    path = path.format(get_volume(cluster, "vm")["export_name"])

    cluster.kill_processes(["gateway0"])
    status, reply = call_api(cluster, "POST", path, body)
    assert_promise(status == 200, f"POST {path} returned {status}: {reply}")
    assert_content(cluster.get_uri("vm", "gateway1"), [make_data(expected_label)])
