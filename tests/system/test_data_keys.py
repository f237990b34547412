"""The data key survives the released rotation of the cluster key, and the loss of etcd and of the controllers."""

import shutil

import pytest

from bench.local_cluster import MIB, wait_until
from cluster_image import describe_content, read_expected_content, run_restored_image
from inspection import find_log_events, wait_for_problem
from key_steps import get_data_key_ids, list_key_files, overwrite_cluster_key, read_stored_key_ids
from support import assert_fully_redundant, create_filled_load


def remove_key_files(cluster):
    for path in list_key_files(cluster):
        path.unlink()


def start_without_waiting(cluster):
    cluster.start_processes([process["name"] for process in cluster.query_list("local", "list", cluster.directory)])


def fill_and_crash(cluster):
    """Leaves data in chunks and in the journal. Returns the load and the IDs of the data keys."""
    load = create_filled_load(cluster, 1, 16 * MIB)
    with load.start("--rate", 300, "--write-percent", 100) as run:
        run.wait_for_increase("write_count")
        run.stop()
    key_ids = get_data_key_ids(cluster)
    assert len(key_ids) == 1
    wait_until(lambda: [read_stored_key_ids(path) for path in list_key_files(cluster)] == [key_ids] * 16,
               "all processes have a copy")
    cluster.kill_processes(cluster.get_pids())
    return load, key_ids


@pytest.mark.parametrize("kept_role", ["controller", "node"])
def test_overwritten_cluster_key_keeps_the_data_if_one_process_has_its_file(cluster, kept_role):
    kept_name = min(cluster.get_pids(kept_role).keys() - {cluster.get_status()["leader"]})
    load, key_ids = fill_and_crash(cluster)
    for path in list_key_files(cluster):
        if path.parent.name != kept_name:
            path.unlink()
    cluster = overwrite_cluster_key(cluster)
    cluster.start()
    load.verify_volumes()

    # The new cluster key alone now suffices, also for the copy on the disks.
    cluster.stop()
    remove_key_files(cluster)
    for directory in cluster.directory.glob("etcd[0-9]"):
        shutil.rmtree(directory)
    start_without_waiting(cluster)
    cluster.run_command("recover")
    load.verify_volumes()
    assert get_data_key_ids(cluster) == key_ids
    assert_fully_redundant(cluster)


def test_wrong_cluster_key_without_key_files_makes_data_unavailable_until_the_previous_key_returns(start_cluster):
    cluster = start_cluster(nbd_transport="unix")  # Its etcd uses TLS.
    load, key_ids = fill_and_crash(cluster)
    previous_text = (cluster.directory / "cluster.key").read_text()
    remove_key_files(cluster)
    cluster = overwrite_cluster_key(cluster)
    cluster.run_command("etcd-certificate", cluster.directory / "certificates")
    opened_journal_count = len(find_log_events(cluster, "gateway", "journal_opened"))
    start_without_waiting(cluster)
    wait_until(lambda: find_log_events(cluster, "gateway", "data_key_unavailable"), "the gateway logs the cause")
    wait_for_problem(cluster, f"data key {key_ids[0]} is wrapped by cluster key .* add the previous key")
    assert cluster.get_health() == "unavailable"
    assert len(find_log_events(cluster, "gateway", "journal_opened")) == opened_journal_count

    overwrite_cluster_key(cluster, (cluster.directory / "cluster.key").read_text() + previous_text)
    cluster.restart_processes(cluster.get_pids("controller"))
    assert_fully_redundant(cluster)
    load.verify_volumes()
    assert get_data_key_ids(cluster) == key_ids


def test_damaged_key_file_is_named_and_left_unchanged(cluster):
    cluster.kill_processes(["node0"])
    (path,) = list_key_files(cluster, "node0")
    damaged_text = path.read_text().replace("wrapping-key ", "wrapping-key 0")
    path.write_text(damaged_text)
    assert f"{path}: line 2 is damaged" in cluster.try_command("local", "start", cluster.directory, "node0").stderr
    assert path.read_text() == damaged_text


@pytest.mark.parametrize("version", ["0.1.0", "df37df9", "f58c9f2"])
def test_cluster_key_is_overwritten_right_after_an_upgrade(strew_binary, data_directory, version):
    with run_restored_image(version, strew_binary, data_directory / "cluster") as cluster:
        cluster.start()
        key_ids = get_data_key_ids(cluster)
        assert len(key_ids) == 1
        cluster.kill_processes(cluster.get_pids())
        cluster = overwrite_cluster_key(cluster)
        cluster.start()
        assert get_data_key_ids(cluster) == key_ids
        contents = [describe_content(cluster), read_expected_content(cluster)]
        assert contents[0]["clone"].pop("tls_key") != contents[1]["clone"].pop("tls_key")
        assert contents[0] == contents[1]
