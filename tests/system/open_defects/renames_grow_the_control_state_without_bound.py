"""Each rename leaves a key in the control state for ever, and a tenant with a quota of one volume can add any number.

Trigger: a tenant's token renames its only volume 1,000 times, and deletes it permanently. The tenant is then
deleted.

Cause: VolumeCatalog::rename_volume (src/controller/volumes/volume_catalog.cc) calls retire_name for the previous
name, even if no client has ever opened the volume. Nothing erases a retired name, and no quota counts them.

--control does not rename the volume.
"""

import base64
import json
import re
import urllib.request

from cluster_helper import IS_CONTROL, MIB, Cluster, exit_with_verdict
from stress_helper import ApiClient

RENAME_COUNT = 0 if IS_CONTROL else 1000
KEY_PREFIX = b"strew/state/retired-name/"


def count_retired_names(cluster):
    endpoint = re.search(r'etcd_endpoints\s*=\s*\[\s*"([^"]+)"', (cluster.directory / "strew.toml").read_text())[1]
    body = {
        "key": base64.b64encode(KEY_PREFIX).decode(), "range_end": base64.b64encode(KEY_PREFIX + b"\xff").decode(),
        "count_only": True,
    }
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return int(json.load(opener.open(f"{endpoint}/v3/kv/range", json.dumps(body).encode())).get("count", 0))


with Cluster("--nbd-transport", "tcp", gateway_count=1) as cluster:
    operator_api = ApiClient(cluster)
    operator_api.request("POST", "/v1/tenants", {"name": "acme", "volume_limit": 1, "size_limit_bytes": MIB})
    token = operator_api.request("POST", "/v1/tokens", {"name": "portal", "role": "volumes", "tenant": "acme"})["token"]
    tenant_api = ApiClient(cluster, token)
    export_name = tenant_api.request("POST", "/v1/volumes", {"name": "vm", "size_bytes": MIB})["export_name"]
    for index in range(RENAME_COUNT):
        tenant_api.request("POST", f"/v1/volumes/{export_name}/rename", {"name": f"vm-{index:061}"})
    tenant_api.request("DELETE", f"/v1/volumes/{export_name}", {"permanent": True})
    operator_api.request("DELETE", "/v1/tokens/portal")
    operator_api.request("DELETE", "/v1/tenants/acme")
    retired_count = count_retired_names(cluster)

exit_with_verdict(
    retired_count > 100, f"after {RENAME_COUNT} renames, a cluster without volumes stores {retired_count} retired names"
)
