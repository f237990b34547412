"""Another user of the machine cannot change the control state of a `strew local` cluster."""

import base64
import json
import urllib.request

from known_defect import assert_promise, mark_known_defect


@mark_known_defect("`strew local` starts etcd on loopback without authentication")
def test_etcd_of_a_local_cluster_refuses_a_write_without_credentials(cluster):
    def try_put(endpoint):
        try:
            urllib.request.urlopen(f"{endpoint}/v3/kv/put", body, timeout=60).close()
        except OSError:
            return False
        return True

    body = json.dumps({"key": base64.b64encode(b"probe").decode()}).encode()
    assert_promise(not any(map(try_put, cluster.cluster_settings["etcd_endpoints"])), "etcd accepted the write")
