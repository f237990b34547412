"""After 2 of 3 etcd members have lost their data, `recover` is refused, or status names any divergence."""

import base64
import contextlib
import json
import shutil
import time
import urllib.request

from bench.local_cluster import MIB
from cluster_control import ETCD_MEMBERS, call_api, poll_until
from known_defect import assert_promise


def count_volume_keys(endpoint):
    """Returns None if the member does not answer."""
    bounds = {"key": b"strew/state/volume/", "range_end": b"strew/state/volume0"}
    body = {name: base64.b64encode(key).decode() for name, key in bounds.items()} | {"serializable": True}
    with contextlib.suppress(OSError), \
            urllib.request.urlopen(f"{endpoint}/v3/kv/range", json.dumps(body).encode(), timeout=5) as response:
        return int(json.load(response).get("count", 0))


def commit_changes(cluster, change_count):
    for index in range(change_count):
        if call_api(cluster, "PATCH", "/v1/volumes/db", {"iops_limit": 1000 + index})[0] != 200:
            break


def test_diverged_etcd_members_are_refused_or_reported(cluster):
    def is_consistent_or_reported():
        key_counts[:] = map(count_volume_keys, cluster.cluster_settings["etcd_endpoints"])
        problems = cluster.api.get("/v1/status")["problems"]
        return len(set(key_counts)) == 1 or any("etcd" in problem for problem in problems)

    cluster.create_volume("db", 64 * MIB)
    commit_changes(cluster, 150)
    cluster.kill_processes(ETCD_MEMBERS)
    for member in ETCD_MEMBERS[1:]:
        shutil.rmtree(cluster.directory / member)
    cluster.start_processes(ETCD_MEMBERS[1:])
    time.sleep(2)  # The erased members elect a leader.
    cluster.start_processes(ETCD_MEMBERS[:1])

    # etcd0 skips the new raft log up to the length of its own, and so misses the first change.
    if cluster.try_command("recover").returncode == 0:
        cluster.try_command("volume", "create", "new", "--size", 64 * MIB)
        commit_changes(cluster, 300)
    key_counts = []
    assert_promise(poll_until(is_consistent_or_reported, 25, interval_seconds=1),
                   f"the members have {key_counts} volume keys, and status reports nothing")
