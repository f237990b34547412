"""A tenant's `From` header and snapshot origin send terminal control sequences to the operator's `strew audit list`.

Trigger: a request has U+009B, the one-character form of `ESC [`, in its `From` header and its body. Terminals that
accept C1 controls in UTF-8 execute it, for example to erase the lines of earlier entries.

Cause: `format_value` (src/cli/output.cc) replaces only ASCII controls, byte by byte.

Control: the request has `ESC [` instead.
"""

import json
import unicodedata

from api_helper import ApiClient, create_tenant
from cluster_helper import IS_CONTROL, Cluster, exit_with_verdict

SEQUENCE = ("\x1b[" if IS_CONTROL else "\x9b") + "2J"

with Cluster(gateway_count=1) as cluster:
    client = ApiClient(cluster, create_tenant(cluster, "acme"))
    client.run_request("POST", "/v1/volumes", {"name": "acme-vm", "size_bytes": 4096})
    client.connection.request(
        "POST", "/v1/snapshots/acme-vm", json.dumps({"name": "first", "origin": SEQUENCE}),
        {"Authorization": f"Bearer {client.token}", "From": SEQUENCE.encode()},
    )
    assert client.connection.getresponse().status == 200
    output = cluster.run_command("audit", "list")
controls = [character for character in output if unicodedata.category(character) == "Cc" and character != "\n"]
exit_with_verdict(bool(controls), f"the table has the control characters {controls!a}")
