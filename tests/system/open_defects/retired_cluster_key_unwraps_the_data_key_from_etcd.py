"""After `key retire`, the retired cluster key still unwraps the data key from etcd's files.

Trigger: the manual's rotation. The script then reads the files of the cluster's own etcd, and applies the unwrapping of
docs/formats/keys.md with the retired key. The control applies it with a key that the cluster never had.

Cause: DataKeyTable::store_keys (src/controller/keys/data_key_table.cc) only stages a new value of `data-keys`. The
earlier records stay in etcd's history and write-ahead log, and etcd has no request that erases the latter.
"""

import hmac
import re

import os
import subprocess
import time

from operator_helper import Cluster, ETCD_MEMBERS, IS_CONTROL, MIB, exit_with_verdict, write_content

# Fields 3 and 4 of wire.WrappedDataKey: the cluster ID, and 40 bytes of ciphertext.
WRAPPED_KEY_PATTERN = re.compile(rb"\x1a\x10(.{16})\x22\x28(.{40})", re.S)


def derive_secret(key, context):
    return hmac.digest(key, context, "sha256")


def find_data_key_ids(path, cluster_key):
    key_ids = set()
    for cluster_id, ciphertext in set(WRAPPED_KEY_PATTERN.findall(path.read_bytes())):
        key = derive_secret(derive_secret(cluster_key, b"strew wrapping key v1"), b"strew key wrap v1:" + cluster_id)
        result = subprocess.run(
            ["openssl", "enc", "-d", "-id-aes256-wrap", "-iv", "A6" * 8, "-K", key.hex()],
            input=ciphertext, capture_output=True,
        )
        if result.returncode == 0:
            key_ids.add(derive_secret(result.stdout, b"strew data key id v1")[:4][::-1].hex())
    return key_ids


with Cluster(gateway_count=1) as cluster:
    write_content(cluster.create_volume("vm1", 4 * MIB), os.urandom(4 * MIB))
    key_path = cluster.directory / "cluster.key"
    retired_key = os.urandom(32) if IS_CONTROL else bytes.fromhex(key_path.read_text())
    for step in ("add", "activate", "retire"):
        cluster.run_command("key", step)
        time.sleep(2.5)
        cluster.run_command("etcd-certificate", cluster.directory / "certificates")
        for member in ETCD_MEMBERS:
            cluster.restart_processes([member])
        cluster.wait_until_healthy()
    time.sleep(30)
    data_key_id = cluster.get_status()["data_key_ids"][0]
    cluster.kill_processes(list(cluster.get_pids()))
    paths = [path for path in cluster.directory.glob("etcd*/member/*/*") if path.is_file()]
    if not any(data_key_id in find_data_key_ids(path, bytes.fromhex(key_path.read_text())) for path in paths):
        raise RuntimeError("the active key unwraps no record, so the stored format has changed")
    file_count = sum(data_key_id in find_data_key_ids(path, retired_key) for path in paths)
exit_with_verdict(file_count > 0, f"the retired key unwraps data key {data_key_id} from {file_count} files of etcd")
