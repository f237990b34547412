"""The `recover --force` that the upgrade from 0.1.0 needs after over 256 deletions takes no lost key for a deletion."""

import base64
import json
import struct
import time
import urllib.request

from cluster_control import ETCD_MEMBERS, poll_until
from cluster_image import run_restored_image
from disk_catalog import list_fragments
from known_defect import assert_promise

LOST_VOLUME_ID = 1
# Release 0.1.0 stores the request IDs of its last 256 deletions.
LAST_VOLUME_ID, RECORDED_DELETION_COUNT = 300, 256
# Longer than two sweeps.
OBSERVATION_SECONDS = 25


def call_etcd(cluster, method, **fields):
    body = {name: base64.b64encode(value).decode() for name, value in fields.items()}
    url = f"{cluster.cluster_settings['etcd_endpoints'][0]}/v3/kv/{method}"
    with urllib.request.urlopen(url, json.dumps(body).encode()) as response:
        return json.load(response)


def record_deleted_volumes(cluster):
    """Stores the VolumeCounter that 0.1.0 has after creating and deleting volumes up to LAST_VOLUME_ID."""
    key = b"strew/state/counter/volume"
    format_version = base64.b64decode(call_etcd(cluster, "range", key=key)["kvs"][0]["value"])[:1]
    last_volume = bytes([1 << 3, LAST_VOLUME_ID & 127 | 128, LAST_VOLUME_ID >> 7])
    request_ids = b"".join(struct.pack("<BQ", 2 << 3 | 1, index + 1) for index in range(RECORDED_DELETION_COUNT))
    call_etcd(cluster, "put", key=key, value=format_version + last_volume + request_ids)


def count_fragments(cluster):
    """A failed disk of the image has second copies of some, which are deleted when it returns."""
    return len({(chunk_id, index) for path in cluster.directory.glob("node*/disk*")
                for chunk_id, index in list_fragments(path)
                if int.from_bytes(chunk_id[4:8], "little") == LOST_VOLUME_ID})


def test_forced_upgrade_keeps_the_chunks_of_a_volume_whose_key_is_lost(strew_binary, data_directory):
    with run_restored_image("0.1.0", strew_binary, data_directory / "cluster") as cluster:
        fragment_count = count_fragments(cluster)
        assert fragment_count > 0
        cluster.start_processes(ETCD_MEMBERS)
        record_deleted_volumes(cluster)
        assert call_etcd(cluster, "deleterange", key=b"strew/state/volume/%016x" % LOST_VOLUME_ID)["deleted"] == "1"

        cluster.start_processes([entry["name"] for entry in cluster.query_list("local", "list", cluster.directory)])
        poll_until(lambda: "strew recover" in cluster.try_command("status").stdout, 30)
        cluster.try_command("recover", "--force")
        time.sleep(OBSERVATION_SECONDS)
        assert_promise(count_fragments(cluster) >= fragment_count,
                       f"fragments of volume ID {LOST_VOLUME_ID} were deleted")
