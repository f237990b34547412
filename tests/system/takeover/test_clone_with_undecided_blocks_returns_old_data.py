"""A clone that is attached while its parent's blocks are undecided has every write from before the snapshot."""

import signal

from bench.local_cluster import BLOCK_BYTES, MIB
from cluster_control import run_until_success
from takeover_steps import CRASHED_NODES, crash_after_write_with_10_slices, poll_for_takeover
from volume_io import JOURNAL_WRITE_SIZES, assert_content, read_with_retries, wait_for_uri

CLONE_COMMANDS = [("snapshot", "create", "volume", "snapshot"), ("volume", "clone", "volume", "snapshot", "clone")]


@JOURNAL_WRITE_SIZES
def test_clone_of_a_volume_with_undecided_blocks_has_the_acknowledged_write(start_cluster, write_bytes):
    cluster = start_cluster(machine_count=13, settings=("gateway.read_timeout=10s",))
    data = crash_after_write_with_10_slices(cluster, "volume", write_bytes)
    cluster.start_processes(["gateway0"])
    poll_for_takeover(cluster, "volume", "gateway0")
    cluster.end_processes(["gateway0"], signal.SIGTERM)  # This detaches the volume.
    refused_commands = [command for command in CLONE_COMMANDS if cluster.try_command(*command).returncode != 0]
    cluster.start_processes(["gateway0"])
    if not refused_commands:
        read_with_retries(wait_for_uri(cluster, "clone"), BLOCK_BYTES, MIB)

    cluster.start_processes(CRASHED_NODES)
    assert_content(wait_for_uri(cluster, "volume"), [data], timeout_seconds=60)
    for command in refused_commands:
        run_until_success(cluster, *command)
    assert_content(cluster.get_uri("clone"), [data])
