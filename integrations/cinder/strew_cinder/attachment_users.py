"""Decides which users of the cluster's attachments a connection of Cinder adds and removes.

The cluster detaches a host with its last user, atomically. Cinder's records cannot decide that: it changes them after
the driver's calls, without a lock. It also does not tell the driver which record a call is for. So each connection gets
a random user, which the driver writes to the connector that Cinder then stores in the record.

Invariants:
- A user that a record has referenced once, and that none references now, is stale.
- A user that no record has referenced is that of a temporary connection, of a refresh, or of an unfinished or
  failed call. It ends at the latest with the last record of its host, unless a record without a connector may own it.
"""

import hashlib
import json
import uuid
from typing import NamedTuple

from cinder import context, objects

from strew_cinder.api_client import JsonObject

# The cluster's user for a connection that names none, such as one that version 1.0.0 of the driver has made.
DEFAULT_USER = "default"
USER_PREFIX = "cinder-"
USER_KEY = "strew_user"
# Ends a user that was added for an attached host while no attach was in progress, so that no new record can own it.
REFRESH_SUFFIX = "-refresh"
# The users that the volume's records referenced at the time. An update of a record overwrites one without a detach.
PREDECESSORS_KEY = "strew_predecessors"


class HostUser(NamedTuple):
    host_nqn: str
    user: str


def get_host_user(connector: JsonObject) -> HostUser:
    return HostUser(connector["nqn"].strip(), connector.get(USER_KEY, DEFAULT_USER))


def get_predecessors(connector: JsonObject) -> set[HostUser]:
    return {HostUser(*entry) for entry in connector.get(PREDECESSORS_KEY, [])}


def make_user_prefix(connector: JsonObject) -> str:
    digest = hashlib.sha256(json.dumps(connector, sort_keys=True, default=str).encode())
    return f"{USER_PREFIX}{digest.hexdigest()[:16]}-"


def strip_user_keys(connector: JsonObject) -> JsonObject:
    return {key: value for key, value in connector.items() if key not in (USER_KEY, PREDECESSORS_KEY)}


class AttachmentUsers:
    """The users of one volume in the cluster, and Cinder's records as of a later time."""

    def __init__(self, volume_id: str, attachments: list[JsonObject]) -> None:
        self.cluster_users = {HostUser(attachment["host_nqn"], user)
                              for attachment in attachments for user in attachment.get("users", [DEFAULT_USER])}
        records = objects.VolumeAttachmentList.get_all_by_volume_id(context.get_admin_context(), volume_id)
        self._has_reserved_record = any(record.attach_status == "reserved" for record in records)
        self._connectors = [record.connector for record in records if (record.connector or {}).get("nqn")]
        self._has_record_without_connector = len(records) > len(self._connectors)
        self._referenced_users = set(map(get_host_user, self._connectors))

    def assign_user(self, connector: JsonObject, is_attaching: bool) -> HostUser:
        """Writes the new user to `connector`, and replaces any that a caller has put there."""
        connector.pop(USER_KEY, None)
        connector.pop(PREDECESSORS_KEY, None)
        # Otherwise no record can store it. The callers of os-initialize_connection repeat it, and terminate only once.
        if self._has_reserved_record or self._connectors:
            is_refresh = self._find_host_connectors(connector) and not (is_attaching or self._has_reserved_record)
            suffix = REFRESH_SUFFIX if is_refresh else ""
            connector[USER_KEY] = make_user_prefix(connector) + uuid.uuid4().hex + suffix
            connector[PREDECESSORS_KEY] = sorted(self._referenced_users)
        return get_host_user(connector)

    def find_stale_users(self) -> set[HostUser]:
        """Includes the other users of a host whose last record was overwritten."""
        users = set().union(*map(get_predecessors, self._connectors)) & (self.cluster_users - self._referenced_users)
        return users.union(*(self.find_leftover_users(entry.host_nqn) for entry in users))

    def find_orphaned_users(self) -> set[HostUser]:
        """Only for a volume that is in no connection's use. It spares the hosts that an operator has attached."""
        return {entry for entry in self.cluster_users - self._referenced_users if entry.user.startswith(USER_PREFIX)}

    def find_leftover_users(self, host_nqn: str) -> set[HostUser]:
        """Returns the users of `host_nqn` that remain after the users of all its records have ended."""
        users = self._find_host_users(host_nqn)
        if users & self._referenced_users:
            return set()
        return {entry for entry in users
                if entry.user.endswith(REFRESH_SUFFIX) or not self._has_record_without_connector}

    def has_host_record(self, host_nqn: str) -> bool:
        return any(entry.host_nqn == host_nqn for entry in self._referenced_users)

    def has_other_terminated_record(self, host_nqn: str) -> bool:
        """Whether a record of another host than `host_nqn` has no user in the cluster, and so awaits its removal."""
        return any(entry.host_nqn != host_nqn for entry in self._referenced_users - self.cluster_users)

    def may_end_last_record(self, connector: JsonObject) -> bool:
        """Whether a terminate_connection with `connector` can be the first call of the detach of its host."""
        is_temporary = USER_KEY in connector and get_host_user(connector) not in self._referenced_users
        return not (is_temporary or connector in self._connectors) and len(self._find_host_connectors(connector)) == 1

    def find_terminated_users(self, connector: JsonObject, spares_record: bool) -> set[HostUser]:
        if connector in self._connectors:
            return self._find_record_users(connector)
        unreferenced_users = self._find_host_users(get_host_user(connector).host_nqn) - self._referenced_users
        if self._has_reserved_record:  # Its user may be in the cluster already.
            prefix = make_user_prefix(strip_user_keys(connector))
            unreferenced_users = {entry for entry in unreferenced_users
                                  if entry.user == DEFAULT_USER or entry.user.startswith(prefix)}
        temporary_users = unreferenced_users - self.find_stale_users()
        host_connectors = self._find_host_connectors(connector)
        if temporary_users or spares_record or USER_KEY in connector or len(host_connectors) != 1:
            return unreferenced_users
        # os-force_detach passes the operator's connector instead of the record's, and does not set `force`.
        return self._find_record_users(host_connectors[0])

    def _find_host_connectors(self, connector: JsonObject) -> list[JsonObject]:
        return [stored for stored in self._connectors if stored["nqn"].strip() == connector["nqn"].strip()]

    def _find_host_users(self, host_nqn: str) -> set[HostUser]:
        return {entry for entry in self.cluster_users if entry.host_nqn == host_nqn}

    def _find_record_users(self, connector: JsonObject) -> set[HostUser]:
        other_connectors = list(self._connectors)
        other_connectors.remove(connector)
        return {get_host_user(connector)} - set(map(get_host_user, other_connectors))
