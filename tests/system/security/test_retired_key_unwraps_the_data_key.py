"""After a rotation, the previous cluster key opens no record on a disk."""

import hmac
import re
import shutil
import signal
import subprocess

import pytest

from bench.fault_injection import kill_and_restart
from bench.local_cluster import MIB, wait_until
from cluster_control import CONTROLLERS, ETCD_MEMBERS, list_nodes
from key_steps import overwrite_cluster_key, renew_etcd_certificates, wait_for_keys
from volume_io import assert_content, make_data, write_volume

# Fields 3 and 4 of wire.WrappedDataKey: the cluster ID, and 40 bytes of ciphertext.
WRAPPED_KEY_PATTERN = re.compile(rb"\x1a\x10(.{16})\x22\x28(.{40})", re.S)


def unwraps_data_key(cluster, cluster_key, path_pattern="node*/disk*"):
    wrapping_key = hmac.digest(cluster_key, b"strew wrapping key v1", "sha256")
    records = {record for path in cluster.directory.glob(path_pattern)
               for record in WRAPPED_KEY_PATTERN.findall(path.read_bytes())}
    for cluster_id, ciphertext in records:
        key = hmac.digest(wrapping_key, b"strew key wrap v1:" + cluster_id, "sha256")
        command = ["openssl", "enc", "-d", "-id-aes256-wrap", "-iv", "A6" * 8, "-K", key.hex()]
        if subprocess.run(command, input=ciphertext, capture_output=True).returncode == 0:
            return True
    return False


def count_unerased_disks(cluster):
    return len(cluster.query_object("key", "status")["disks_with_retired_key"])


def test_retired_key_unwraps_nothing_on_the_disks(start_cluster):
    cluster = start_cluster(disk_size_bytes=64 * MIB)
    content = make_data("vm", MIB)
    uri = cluster.create_volume("vm", len(content))
    write_volume(cluster, "vm", content)
    key_path = cluster.directory / "cluster.key"
    retired_key = bytes.fromhex(key_path.read_text())
    cluster.stop()
    assert unwraps_data_key(cluster, retired_key)
    cluster = overwrite_cluster_key(cluster)
    cluster.start()
    log_paths = [cluster.get_log_path(node) for node in list_nodes(12)]
    wait_until(lambda: all("disk_free_of_retired_keys" in path.read_text() for path in log_paths), "the erasures end")
    assert not unwraps_data_key(cluster, retired_key)
    assert unwraps_data_key(cluster, bytes.fromhex(key_path.read_text()))
    wait_until(lambda: count_unerased_disks(cluster) == 0, "all disks have reported their erasure")
    assert_content(uri, [content], timeout_seconds=120)


@pytest.mark.long
def test_returning_disk_and_recovered_etcd_lose_the_retired_wrapping(start_cluster):
    cluster = start_cluster(machine_count=13, disk_size_bytes=64 * MIB)
    cluster.create_volume("vm", MIB)
    retired_key = bytes.fromhex((cluster.directory / "cluster.key").read_text())
    for step in ("add", "activate"):
        wait_for_keys(cluster, cluster.query_object("key", step))
    renew_etcd_certificates(cluster)
    # Only 12 of the 13 machines hold the control state, which contains the wrapping.
    holder = next(node for node in list_nodes(13) if unwraps_data_key(cluster, retired_key, f"{node}/disk*"))
    cluster.end_processes([holder], signal.SIGTERM)
    cluster.run_command("key", "retire", "--force")
    wait_until(lambda: count_unerased_disks(cluster) == 1, "only the stopped node's disk is listed")
    assert "not yet erased the wrapping by a retired key: 1" in cluster.run_command("key", "status")
    assert unwraps_data_key(cluster, retired_key)
    cluster.start()
    wait_until(lambda: count_unerased_disks(cluster) == 0, "all disks have reported their erasure")
    assert not unwraps_data_key(cluster, retired_key)

    with kill_and_restart(cluster, ETCD_MEMBERS + CONTROLLERS):
        for member in ETCD_MEMBERS:
            shutil.rmtree(cluster.directory / member)
    cluster.run_command("recover")
    cluster.stop()
    active_key = bytes.fromhex((cluster.directory / "cluster.key").read_text())
    assert unwraps_data_key(cluster, active_key, "etcd*/member/*/*")
    assert not unwraps_data_key(cluster, retired_key, "etcd*/member/*/*")
