"""A snapshot and a clone that df37df9 stored with undecided blocks have every write from before the snapshot."""

import hashlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from bench.local_cluster import MIB, wait_until
from cluster_control import list_nodes
from cluster_image import UNDECIDED_CLONE, read_expected_content, run_restored_image
from known_defect import assert_promise
from support import assert_fully_redundant
from volume_io import read_with_retries, wait_for_uri


def test_stored_snapshot_and_clone_with_undecided_blocks_return_no_old_data(strew_binary, data_directory):
    with run_restored_image("df37df9", strew_binary, data_directory / "cluster") as cluster:
        expected_digest = read_expected_content(cluster)[UNDECIDED_CLONE]["sha256"]
        cluster.start()
        snapshot_uri = cluster.run_command("snapshot", "uri", "undecided-parent", "first").strip()
        for uri in (wait_for_uri(cluster, UNDECIDED_CLONE), snapshot_uri):
            data = read_with_retries(uri, MIB, timeout_seconds=10)
            assert_promise(data is None or hashlib.sha256(data).hexdigest() == expected_digest, f"{uri} has wrong data")


@pytest.mark.parametrize("late_nodes", [[], list_nodes(3, 6)], ids=["together", "late"])
def test_stored_snapshot_and_clone_with_undecided_blocks_open_whole(strew_binary, data_directory, late_nodes):
    def assert_expected_content(uri, allows_error=False):
        data = read_with_retries(uri, MIB, timeout_seconds=0 if allows_error else 40)
        assert_promise(data is not None or allows_error, f"reads of {uri} keep failing")
        assert_promise(data is None or hashlib.sha256(data).hexdigest() == expected_digest, f"{uri} has wrong data")

    def list_uris():
        return [wait_for_uri(cluster, "undecided-parent"), wait_for_uri(cluster, UNDECIDED_CLONE),
                cluster.run_command("snapshot", "uri", "undecided-parent", "first").strip()]

    with run_restored_image("df37df9", strew_binary, data_directory / "cluster") as cluster:
        expected_digest = read_expected_content(cluster)[UNDECIDED_CLONE]["sha256"]
        if late_nodes:
            names = [process["name"] for process in cluster.query_list("local", "list", cluster.directory)]
            cluster.start_processes(name for name in names if name not in late_nodes)
            with ThreadPoolExecutor() as pool:
                list(pool.map(lambda uri: assert_expected_content(uri, allows_error=True), list_uris()))
        cluster.start()
        for uri in list_uris():
            assert_expected_content(uri)

        assert_fully_redundant(cluster)
        cluster.stop()
        cluster.start()
        cluster.run_command("volume", "clone", "undecided-parent", "first", "new-clone")
        for uri in [*list_uris(), cluster.get_uri("new-clone")]:
            assert_expected_content(uri)


def test_clone_and_rollback_of_a_stored_snapshot_before_the_decision_open_whole(strew_binary, data_directory):
    with run_restored_image("df37df9", strew_binary, data_directory / "cluster") as cluster:
        expected_digest = read_expected_content(cluster)[UNDECIDED_CLONE]["sha256"]
        names = [process["name"] for process in cluster.query_list("local", "list", cluster.directory)]
        cluster.start_processes(name for name in names if not name.startswith("gateway"))
        wait_until(lambda: cluster.try_command("volume", "list").returncode == 0, "a leader serves the catalog")
        cluster.run_command("volume", "clone", "undecided-parent", "first", "new-clone")
        cluster.run_command("snapshot", "rollback", "undecided-parent", "first", "--force")
        cluster.start()
        # No client has opened the new clone, so only its root keeps the journal until a gateway attaches it.
        assert_fully_redundant(cluster)
        for name in ("new-clone", "undecided-parent", UNDECIDED_CLONE):
            data = read_with_retries(cluster.get_uri(name), MIB, timeout_seconds=10)
            assert data is not None and hashlib.sha256(data).hexdigest() == expected_digest, name
