"""`volume flatten` changes a volume and leaves no entry in the audit list.

Trigger: a tenant's token flattens its clone of an operator's image. That copies the whole image, removes the
clone's parent, and erases the parent if it was purged.

Cause: `handle_flatten_request` (src/controller/http/volume_api.cc) calls `VolumeCatalog::remove_parent` through
`flatten_volume` without `Command::apply`, which is the only writer of audit entries.

Control: the token renames the clone instead.
"""

from api_helper import create_tenant, try_command_with_token
from cluster_helper import IS_CONTROL, MIB, Cluster, exit_with_verdict

with Cluster(gateway_count=1) as cluster:
    token = create_tenant(cluster, "acme")
    handle = cluster.create_volume("image", 8 * MIB)
    handle.pwrite(b"i" * 8 * MIB, 0)
    handle.shutdown()
    cluster.run_command("snapshot", "create", "image", "release")
    cluster.run_command("volume", "clone", "image", "release", "acme-vm", "--tenant", "acme")
    previous_count = len(cluster.get_json("audit", "list"))
    arguments = ["rename", "acme-vm", "acme-db"] if IS_CONTROL else ["flatten", "acme-vm"]
    result = try_command_with_token(cluster, token, "volume", *arguments)
    assert result.returncode == 0, result.stderr
    assert IS_CONTROL or cluster.get_json("volume", "show", "acme-vm")["parent_volume"] == ""
    new_entries = cluster.get_json("audit", "list")[previous_count:]
exit_with_verdict(not new_entries, f"`volume {arguments[0]}` succeeded and added {len(new_entries)} audit entries")
