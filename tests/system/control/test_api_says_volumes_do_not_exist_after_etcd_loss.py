"""Between the loss of etcd and its recovery, the API never says that a volume does not exist."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from bench.fault_injection import kill_and_restart
from bench.local_cluster import MIB, wait_until
from cluster_control import ETCD_MEMBERS, call_api
from known_defect import assert_promise

# The requests span the terms of two leaders, which resign after 10 s.
REQUEST_COUNT, REQUEST_INTERVAL_SECONDS = 12, 2


def test_api_does_not_deny_a_volume_after_the_loss_of_etcd(cluster):
    cluster.create_volume("vm1", 16 * MIB)
    cluster.wait_for_health("ok")
    with kill_and_restart(cluster, ETCD_MEMBERS):
        for member in ETCD_MEMBERS:
            shutil.rmtree(cluster.directory / member)
    wait_until(lambda: "strew recover" in cluster.try_command("status").stdout, "status recommends a recovery")

    requests = []
    with ThreadPoolExecutor(2 * REQUEST_COUNT) as pool:
        for _ in range(REQUEST_COUNT):
            requests += [pool.submit(call_api, cluster, "GET", path) for path in ("/v1/volumes/vm1", "/v1/volumes")]
            time.sleep(REQUEST_INTERVAL_SECONDS)
        cluster.run_command("recover")
    wrong_replies = {(status, text) for status, text in (request.result() for request in requests)
                     if status != 503 and not (status == 200 and "vm1" in text)}
    assert_promise(not wrong_replies, f"the replies for an existing volume were {wrong_replies}")
    assert call_api(cluster, "GET", "/v1/volumes/vm1")[0] == 200
