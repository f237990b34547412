"""`audit list --volume NAME` omits the request that destroyed the volume, if it was `trash purge --all`.

Trigger: one token deletes a volume, and another runs `trash purge --all`. The volume's list ends with the
restorable deletion, and the entry `DELETE /v1/trash` of the full list names no volume.

Cause: `make_audit_entry` (src/controller/http/access_api.cc) takes the names from the path and the body alone.

Control: `trash purge NAME`.
"""

from api_helper import try_command_with_token
from cluster_helper import IS_CONTROL, Cluster, exit_with_verdict

with Cluster(gateway_count=1) as cluster:
    token = cluster.run_command("token", "create", "cleanup", "--role", "volumes")
    cluster.run_command("volume", "create", "db", "--size", "1M")
    cluster.run_command("volume", "delete", "db")
    assert try_command_with_token(cluster, token, "trash", "purge", "db" if IS_CONTROL else "--all").returncode == 0
    assert cluster.get_json("trash", "list") == []
    entries = cluster.get_json("audit", "list", "--volume", "db")
exit_with_verdict(
    all(entry["token"] != "cleanup" for entry in entries),
    f"db is purged, and its audit list has {[entry['method'] + ' ' + entry['path'] for entry in entries]}",
)
