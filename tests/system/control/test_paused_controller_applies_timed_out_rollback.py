"""A rollback that timed out at a paused standby controller does not run after its repetition has succeeded."""

import pytest

from bench.fault_injection import pause_processes
from bench.local_cluster import MIB
from cluster_control import CONTROLLERS, call_api, get_volume, poll_until
from volume_io import assert_content, make_data, write_volume

ROLLBACK_PATH = "/v1/snapshots/db/nightly/rollback"


def test_rollback_that_timed_out_at_a_paused_controller_discards_no_later_write(cluster):
    cluster.create_volume("db", 16 * MIB)
    write_volume(cluster, "db", make_data("snapshot"))
    cluster.run_command("snapshot", "create", "db", "nightly")
    write_volume(cluster, "db", make_data("discarded"))
    leader = cluster.get_status()["leader"]
    standby = next(name for name in reversed(CONTROLLERS) if name != leader)
    data = make_data("after the rollback")
    assert call_api(cluster, "GET", "/v1/status", controller=standby)[0] == 200

    with pause_processes(cluster, [standby]):
        with pytest.raises(TimeoutError):
            call_api(cluster, "POST", ROLLBACK_PATH, {"force": True}, standby, timeout_seconds=5)
        status, reply = call_api(cluster, "POST", ROLLBACK_PATH, {"force": True}, leader)
        assert status == 200, reply
        write_volume(cluster, "db", data)
        export_name = get_volume(cluster, "db")["export_name"]
    if poll_until(lambda: get_volume(cluster, "db")["export_name"] != export_name, 8):
        poll_until(lambda: not get_volume(cluster, "db")["gateway"], 8)  # A rollback follows its fence.
    assert_content(cluster.get_uri("db"), [data])
