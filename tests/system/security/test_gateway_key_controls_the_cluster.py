"""The files that a gateway needs do not let its hypervisor delete the volume of another."""

import hashlib
import hmac

from bench.local_cluster import MIB
from cluster_control import call_api
from key_steps import make_hypervisor
from known_defect import assert_promise


def test_key_file_of_a_gateway_does_not_delete_a_volume(cluster):
    cluster.create_volume("other", MIB)
    key = bytes.fromhex((make_hypervisor(cluster, "gateway0").directory / "cluster.key").read_text().split()[-1])
    token = hmac.new(key, b"strew http api token v1", hashlib.sha256).hexdigest()
    status, _ = call_api(cluster, "DELETE", "/v1/volumes/other", headers={"Authorization": f"Bearer {token}"})
    assert_promise(status in (401, 403), f"the deletion returned {status}")
