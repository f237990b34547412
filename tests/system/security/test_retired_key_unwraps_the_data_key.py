"""After a rotation, the previous cluster key opens no record on a disk."""

import hmac
import re
import subprocess

import pytest

from bench.local_cluster import MIB
from cluster_control import poll_until
from key_steps import overwrite_cluster_key
from known_defect import assert_promise, mark_known_defect

# Fields 3 and 4 of wire.WrappedDataKey: the cluster ID, and 40 bytes of ciphertext.
WRAPPED_KEY_PATTERN = re.compile(rb"\x1a\x10(.{16})\x22\x28(.{40})", re.S)


def unwraps_data_key(cluster, cluster_key):
    wrapping_key = hmac.digest(cluster_key, b"strew wrapping key v1", "sha256")
    records = {record for path in cluster.directory.glob("node*/disk*")
               for record in WRAPPED_KEY_PATTERN.findall(path.read_bytes())}
    for cluster_id, ciphertext in records:
        key = hmac.digest(wrapping_key, b"strew key wrap v1:" + cluster_id, "sha256")
        command = ["openssl", "enc", "-d", "-id-aes256-wrap", "-iv", "A6" * 8, "-K", key.hex()]
        if subprocess.run(command, input=ciphertext, capture_output=True).returncode == 0:
            return True
    return False


@pytest.mark.long
@mark_known_defect("the holders' logs keep the earlier wrappings")
def test_retired_key_unwraps_nothing_on_the_disks(cluster):
    cluster.create_volume("vm", MIB)
    key_path = cluster.directory / "cluster.key"
    retired_key = bytes.fromhex(key_path.read_text())
    cluster.stop()
    cluster = overwrite_cluster_key(cluster)
    cluster.start()
    cluster.wait_for_health("ok")
    assert unwraps_data_key(cluster, bytes.fromhex(key_path.read_text()))
    assert_promise(poll_until(lambda: not unwraps_data_key(cluster, retired_key), 30, 5),
                   "the retired key unwraps the data key from a disk")
