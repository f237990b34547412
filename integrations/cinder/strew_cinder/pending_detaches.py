"""The hosts whose terminate_connection was ambiguous, stored in the volume's admin metadata.

The end of a temporary connection and the detach of a refreshed attachment reach terminate_connection as the same call.
Only the detach continues with remove_export, which does not name the host, and which another service may receive.
"""

from cinder import context, db

KEY_PREFIX = "strew_pending_detach_"


def add_host(volume_id: str, host_nqn: str, request_id: str) -> None:
    earlier_request_ids = list_request_ids(volume_id, host_nqn) - {request_id}
    metadata = {KEY_PREFIX + request_id: host_nqn}
    db.volume_admin_metadata_update(context.get_admin_context(), volume_id, metadata, delete=False)
    remove_requests(volume_id, earlier_request_ids)


def remove_host(volume_id: str, host_nqn: str) -> None:
    remove_requests(volume_id, list_request_ids(volume_id, host_nqn))


def remove_requests(volume_id: str, request_ids: set[str]) -> None:
    for request_id in request_ids:
        db.volume_admin_metadata_delete(context.get_admin_context(), volume_id, KEY_PREFIX + request_id)


def list_request_ids(volume_id: str, host_nqn: str) -> set[str]:
    return {request_id for request_id, pending_nqn in fetch_hosts(volume_id).items() if pending_nqn == host_nqn}


def fetch_hosts(volume_id: str) -> dict[str, str]:
    """Returns the NQNs by the ID of the request that has called terminate_connection."""
    metadata = db.volume_admin_metadata_get(context.get_admin_context(), volume_id)
    return {key.removeprefix(KEY_PREFIX): host_nqn for key, host_nqn in metadata.items() if key.startswith(KEY_PREFIX)}
