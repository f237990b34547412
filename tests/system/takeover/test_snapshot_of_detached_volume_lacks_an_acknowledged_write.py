"""A snapshot of a detached volume with undecided blocks is refused, or has every acknowledged write."""

import signal

from cluster_control import run_until_success
from takeover_steps import CRASHED_NODES, crash_after_write_with_10_slices, poll_for_takeover
from volume_io import JOURNAL_WRITE_SIZES, assert_content


@JOURNAL_WRITE_SIZES
def test_snapshot_of_a_detached_volume_has_its_undecided_write(start_cluster, write_bytes):
    cluster = start_cluster(machine_count=13, gateway_count=2, settings=("gateway.read_timeout=10s",))
    data = crash_after_write_with_10_slices(cluster, "volume", write_bytes)
    poll_for_takeover(cluster, "volume", "gateway1")
    uri = cluster.get_uri("volume", "gateway1")
    cluster.restart_processes(["gateway1"], signal.SIGTERM)  # This detaches the volume.
    has_snapshot = cluster.try_command("snapshot", "create", "volume", "snapshot").returncode == 0

    cluster.start_processes(CRASHED_NODES)
    assert_content(uri, [data], timeout_seconds=60)
    if not has_snapshot:
        run_until_success(cluster, "snapshot", "create", "volume", "snapshot")
    assert_content(cluster.run_command("snapshot", "uri", "volume", "snapshot", "--gateway", "gateway1").strip(),
                   [data])
    run_until_success(cluster, "volume", "clone", "volume", "snapshot", "clone")
    assert_content(cluster.get_uri("clone", "gateway1"), [data])
    # The client of the killed gateway never closed its connection.
    run_until_success(cluster, "snapshot", "rollback", "volume", "snapshot", "--force")
    assert_content(cluster.get_uri("volume", "gateway1"), [data])
