"""The hosts whose terminate_connection was ambiguous, stored in the volume's admin metadata.

The end of a temporary connection and the detach of a refreshed attachment reach terminate_connection as the same call.
Only the detach continues with remove_export, which does not name the host, and which another service may receive.
"""

import hashlib

from cinder import context, db

KEY_PREFIX = "strew_pending_detach_"


def make_metadata_key(host_nqn: str) -> str:
    return KEY_PREFIX + hashlib.sha256(host_nqn.encode()).hexdigest()


def add_host(volume_id: str, host_nqn: str) -> None:
    metadata = {make_metadata_key(host_nqn): host_nqn}
    db.volume_admin_metadata_update(context.get_admin_context(), volume_id, metadata, delete=False)


def remove_host(volume_id: str, host_nqn: str) -> None:
    db.volume_admin_metadata_delete(context.get_admin_context(), volume_id, make_metadata_key(host_nqn))


def list_hosts(volume_id: str) -> list[str]:
    metadata = db.volume_admin_metadata_get(context.get_admin_context(), volume_id)
    return [host_nqn for key, host_nqn in metadata.items() if key.startswith(KEY_PREFIX)]
