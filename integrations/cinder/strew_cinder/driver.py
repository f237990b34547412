"""Maps Cinder's calls to Strew's HTTP API. Volumes and snapshots have Cinder's names, which contain their UUIDs.

Each call can be repeated: an object that already has the name is that of an earlier attempt.
"""

import contextlib
import math
import socket
import threading
from collections.abc import Iterator
from http import HTTPStatus
from pathlib import Path
from typing import Any
from urllib.parse import quote

from cinder import exception, interface, objects
from cinder.common import constants
from cinder.context import RequestContext, get_admin_context
from cinder.objects import Snapshot, Volume, VolumeType
from cinder.volume import configuration, driver, volume_types, volume_utils
from oslo_config import cfg
from oslo_context.context import get_current
from oslo_log import log

from strew_cinder import pending_detaches
from strew_cinder.api_client import ApiClient, ApiError, JsonObject
from strew_cinder.attachment_users import DEFAULT_USER, AttachmentUsers, HostUser, get_host_user

LOG = log.getLogger(__name__)

GIB = 1 << 30
DATA_SHARE = 8 / 12  # Of the raw space.
# Strew's limits, by the QoS keys that Cinder's front end has for the same purpose.
LIMIT_FIELDS = {"total_iops_sec": "iops_limit", "total_bytes_sec": "bandwidth_limit_bytes"}
# The lowest and the highest value that the API accepts.
LIMIT_RANGES = {"iops_limit": (10, 10_000_000), "bandwidth_limit_bytes": (1 << 20, 1 << 40)}
# The provider_location of a record whose manage has not succeeded, followed by the name of its source.
MANAGE_SOURCE_PREFIX = "manage-source:"

OPTIONS = [
    cfg.ListOpt("strew_api_urls", default=[], help="The URLs of all controllers, such as https://10.0.0.1:7701."),
    cfg.StrOpt("strew_token_file", default="/etc/cinder/strew-token", help="A file with the API token."),
    cfg.StrOpt("strew_ca_file", help="The output of `strew ca-certificate`. The default is the system's authorities."),
    cfg.IntOpt("strew_api_timeout", default=50, min=1, help="For how many seconds a request is repeated."),
    cfg.BoolOpt("strew_authenticate_hosts", default=True,
                help="If false, a host is admitted by its IP address instead of DH-HMAC-CHAP."),
]
cfg.CONF.register_opts(OPTIONS, group=configuration.SHARED_CONF_GROUP)


class RequestError(exception.VolumeBackendAPIException):
    status = 0


@contextlib.contextmanager
def ignore_status(status: HTTPStatus) -> Iterator[None]:
    try:
        yield
    except RequestError as error:
        if error.status != status:
            raise


def make_path(collection: str, *names: str) -> str:
    return "/".join(["/v1", collection, *(quote(name, safe="") for name in names)])


def compute_limits(volume_type_id: str | None, size_gib: int) -> JsonObject:
    """Returns the fields of a volume for the back-end QoS of its type. None is unlimited."""
    qos = volume_types.get_volume_type_qos_specs(volume_type_id)["qos_specs"] if volume_type_id else None
    specs = qos["specs"] if qos and qos["consumer"] in ("back-end", "both") else {}

    def parse_spec(key: str) -> int:
        text = str(specs.get(key, 0)).strip()
        if not text.isdecimal():
            raise exception.InvalidQoSSpecs(reason=f"{key} is {text!r}, which is not a non-negative integer")
        return int(text)

    limits = {}
    for key, field in LIMIT_FIELDS.items():
        scaled_limit = max(parse_spec(f"{key}_per_gb") * size_gib, parse_spec(f"{key}_per_gb_min"))
        candidates = (parse_spec(key), parse_spec(f"{key}_max") if scaled_limit else 0, scaled_limit)
        limit = min(filter(None, candidates), default=None)
        minimum, maximum = LIMIT_RANGES[field]
        limits[field] = limit and min(max(limit, minimum), maximum)
    return limits


def compute_size_gib(description: JsonObject) -> int:
    return math.ceil(int(description["size_bytes"]) / GIB)


def make_portal(address: str) -> list[str]:
    """Resolves a host name, because os-brick finds a path by the numeric address in sysfs."""
    host, _, port = address.rpartition(":")
    return [str(socket.getaddrinfo(host.strip("[]"), port)[0][4][0]), port, "tcp"]


def find_volume_records(**filters: str) -> list[Volume]:
    return list(objects.VolumeList.get_all(get_admin_context(), filters=filters))


def is_name_managed(name: str) -> bool:
    """After a migration, a record's volume has the name of its _name_id."""
    volume_id = volume_utils.extract_id_from_volume_name(name)
    return bool(volume_id and (volume_utils.check_already_managed_volume(volume_id)
                               or find_volume_records(_name_id=volume_id)))


@interface.volumedriver
class StrewDriver(driver.VolumeDriver):
    """Thin volumes on a Strew cluster, attached over NVMe/TCP."""

    VERSION = "1.1.0"
    SUPPORTS_ACTIVE_ACTIVE = True  # It keeps no state between requests.

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self.configuration.append_config_values(OPTIONS)
        self._last_export = threading.local()

    @staticmethod
    def get_driver_options() -> list[cfg.Opt]:
        return OPTIONS

    def do_setup(self, context: object) -> None:
        settings = self.configuration
        if not settings.strew_api_urls or not all(
                url.startswith(("https://", "http://")) for url in settings.strew_api_urls):
            raise exception.InvalidConfigurationValue(option="strew_api_urls", value=settings.strew_api_urls)
        token = Path(settings.strew_token_file).read_text(encoding="utf-8-sig").strip()
        # The error of an invalid header would quote it.
        if not token or not token.isascii() or not token.isprintable():
            raise exception.InvalidInput(reason=f"{settings.strew_token_file} must have one line with the token")
        self._api = ApiClient(settings.strew_api_urls, token, settings.strew_ca_file, settings.strew_api_timeout)

    def check_for_setup_error(self) -> None:
        self._send_request("GET", "/v1/status")

    def _send_request(self, method: str, path: str, body: JsonObject | None = None) -> Any:
        try:
            return self._api.send_request(method, path, body)
        except ApiError as error:
            failure = RequestError(data=str(error))
            failure.status = error.status
            raise failure from None

    def _create_object(self, path: str, body: JsonObject, object_path: str) -> JsonObject:
        """Returns the object at `object_path`, also if an earlier attempt has created it."""
        try:
            return dict(self._send_request("POST", path, body))
        except RequestError as error:
            if error.status == HTTPStatus.CONFLICT:
                with ignore_status(HTTPStatus.NOT_FOUND):
                    return dict(self._send_request("GET", object_path))
            raise

    def _create_volume(self, volume: Volume, size_gib: int, path: str, **fields: int | str) -> None:
        limits = compute_limits(volume.volume_type_id, size_gib)
        created = self._create_object(path, {"name": volume.name, **fields}, make_path("volumes", volume.name))
        expected = {"size_bytes": size_gib * GIB, **limits}
        if not expected.items() <= created.items():
            self._send_request("PATCH", make_path("volumes", volume.name), expected)

    def _apply_limits(self, volume: Volume, volume_type_id: str | None) -> None:
        path = make_path("volumes", volume.name)
        limits = compute_limits(volume_type_id, volume.size)
        if not limits.items() <= self._send_request("GET", path).items():
            self._send_request("PATCH", path, limits)

    def _update_volume_stats(self) -> None:
        status = self._send_request("GET", "/v1/status")
        # The trash is purged when its space is needed.
        free_bytes = min(status["free_bytes"] + status["trash_bytes"], status["capacity_bytes"])
        self._stats = {
            "volume_backend_name": self.configuration.safe_get("volume_backend_name") or "strew",
            "vendor_name": "Strew",
            "driver_version": self.VERSION,
            "storage_protocol": constants.NVMEOF_TCP,
            "backend_state": "down" if status["health"] == "unavailable" else "up",
            "total_capacity_gb": round(status["capacity_bytes"] * DATA_SHARE / GIB, 2),
            "free_capacity_gb": round(free_bytes * DATA_SHARE / GIB, 2),
            "reserved_percentage": self.configuration.safe_get("reserved_percentage"),
            "max_over_subscription_ratio": volume_utils.get_max_over_subscription_ratio(
                self.configuration.safe_get("max_over_subscription_ratio"), supports_auto=True),
            "location_info": f"strew:{status['cluster_id']}",
            "thin_provisioning_support": True,
            "thick_provisioning_support": False,
            "sparse_copy_volume": True,
            "online_extend_support": True,
            "multiattach": True,
            "QoS_support": True,
            "shared_targets": False,  # Each attachment has a subsystem of its own.
        }

    def create_volume(self, volume: Volume) -> None:
        self._create_volume(volume, volume.size, "/v1/volumes", size_bytes=volume.size * GIB)

    def create_volume_from_snapshot(self, volume: Volume, snapshot: Snapshot) -> None:
        self._create_volume(volume, volume.size,
                            make_path("snapshots", snapshot.volume_name, snapshot.name, "clones"))

    def create_cloned_volume(self, volume: Volume, src_vref: Volume) -> None:
        self._create_volume(volume, volume.size, make_path("volumes", src_vref.name, "clones"))

    def delete_volume(self, volume: Volume) -> None:
        if (volume.provider_location or "").startswith(MANAGE_SOURCE_PREFIX):
            self._restore_source_name(volume)  # Cinder has never owned that volume.
            return
        self._remove_orphaned_users(volume)
        try:
            with ignore_status(HTTPStatus.NOT_FOUND):
                self._send_request("DELETE", make_path("volumes", volume.name))
        except RequestError as error:
            if error.status == HTTPStatus.CONFLICT:  # A host or another client still uses it.
                raise exception.VolumeIsBusy(volume_name=volume.name) from error
            raise

    def extend_volume(self, volume: Volume, new_size: int) -> None:
        self._send_request("PATCH", make_path("volumes", volume.name),
                           {"size_bytes": new_size * GIB, **compute_limits(volume.volume_type_id, new_size)})

    def retype(self, context: object, volume: Volume, new_type: VolumeType, diff: JsonObject,
               host: JsonObject) -> tuple[bool, None]:
        if host["capabilities"].get("location_info") != self.get_volume_stats()["location_info"]:
            return False, None
        self._apply_limits(volume, new_type["id"])
        return True, None

    def create_snapshot(self, snapshot: Snapshot) -> None:
        self._create_object(make_path("snapshots", snapshot.volume_name), {"name": snapshot.name},
                            make_path("snapshots", snapshot.volume_name, snapshot.name))

    def delete_snapshot(self, snapshot: Snapshot) -> None:
        with ignore_status(HTTPStatus.NOT_FOUND):
            self._send_request("DELETE", make_path("snapshots", snapshot.volume_name, snapshot.name))

    def snapshot_revert_use_temp_snapshot(self) -> bool:
        return False  # A rollback is atomic.

    def revert_to_snapshot(self, context: object, volume: Volume, snapshot: Snapshot) -> None:
        self._remove_orphaned_users(volume)
        self._send_request("POST", make_path("snapshots", volume.name, snapshot.name, "rollback"))

    def _fetch_existing_volume(self, volume: Volume, existing_ref: JsonObject) -> JsonObject:
        if "source-name" not in existing_ref:
            raise exception.ManageExistingInvalidReference(existing_ref=existing_ref, reason="it has no source-name")
        source_name = str(existing_ref["source-name"])
        failed_records = find_volume_records(provider_location=MANAGE_SOURCE_PREFIX + source_name,
                                             status="error_managing")
        # An earlier attempt, or a manage that has failed, may have renamed it.
        for name in (volume.name, source_name, *(record.name for record in failed_records)):
            with ignore_status(HTTPStatus.NOT_FOUND):
                existing = dict(self._send_request("GET", make_path("volumes", name)))
                if name == source_name and existing["name"] != volume.name and is_name_managed(existing["name"]):
                    raise exception.ManageExistingAlreadyManaged(volume_ref=name)
                return existing
        raise exception.ManageExistingInvalidReference(existing_ref=existing_ref, reason="no volume has that name")

    def _restore_source_name(self, volume: Volume) -> None:
        source_name = volume.provider_location.removeprefix(MANAGE_SOURCE_PREFIX)
        try:
            with ignore_status(HTTPStatus.NOT_FOUND):
                self._send_request("POST", make_path("volumes", volume.name, "rename"),
                                   {"name": source_name, "expected_name": volume.name})
        except RequestError as error:
            if error.status not in (HTTPStatus.BAD_REQUEST, HTTPStatus.CONFLICT):
                raise
            LOG.warning("The volume %s cannot get its name %s back: %s", volume.name, source_name, error)

    def manage_existing_get_size(self, volume: Volume, existing_ref: JsonObject) -> int:
        return compute_size_gib(self._fetch_existing_volume(volume, existing_ref))

    def manage_existing(self, volume: Volume, existing_ref: JsonObject) -> JsonObject:
        existing = self._fetch_existing_volume(volume, existing_ref)
        # A rename can commit although it fails, so the record must name the source first.
        volume.provider_location = MANAGE_SOURCE_PREFIX + str(existing_ref["source-name"])
        volume.save()
        try:
            self._create_volume(volume, compute_size_gib(existing),
                                make_path("volumes", existing["export_name"], "rename"), expected_name=existing["name"])
        except RequestError as error:
            # In an outage the undo would only wait as long again. The deletion of the record also makes it.
            if error.status != HTTPStatus.SERVICE_UNAVAILABLE:
                with contextlib.suppress(RequestError):
                    self._restore_source_name(volume)
            raise
        return {"provider_location": None}

    def unmanage(self, volume: Volume) -> None:
        self._remove_orphaned_users(volume)

    def create_export(self, context: RequestContext, volume: Volume, connector: JsonObject) -> None:
        """An attachment is all that a host needs."""
        self._last_export.request_id = context.request_id

    def ensure_export(self, context: object, volume: Volume) -> None:
        """The cluster stores the attachments."""

    def remove_export(self, context: RequestContext, volume: Volume) -> None:
        """Completes os-detach and os-force_detach. Cinder removes the record only if this succeeds."""
        if getattr(self._last_export, "request_id", None) == context.request_id:
            return  # It ends a failed attach or the connection of an upload, and no record.
        self._complete_detaches(volume, context.request_id)

    def _complete_detaches(self, volume: Volume, request_id: str | None = None) -> None:
        """Detaches each pending host whose record has ended, or is the one that the request `request_id` removes."""
        hosts = pending_detaches.fetch_hosts(volume.id)
        for pending_request_id, host_nqn in hosts.items():
            users = self._fetch_users(volume)
            # os-force_detach makes both calls in one request. os-detach follows any earlier os-terminate_connection.
            if request_id is None or request_id in hosts:
                is_record_ending = request_id == pending_request_id
            else:
                is_record_ending = not users.has_other_terminated_record(host_nqn)
            if is_record_ending or not users.has_host_record(host_nqn):
                self._remove_host_users(volume, host_nqn, users.cluster_users)
                pending_detaches.remove_requests(volume.id, {pending_request_id})

    def validate_connector(self, connector: JsonObject) -> None:
        for key in ("nqn",) if self.configuration.strew_authenticate_hosts else ("nqn", "ip"):
            if not connector.get(key):
                raise exception.InvalidConnectorException(missing=key)

    def _fetch_users(self, volume: Volume) -> AttachmentUsers:
        attachments = []
        with ignore_status(HTTPStatus.NOT_FOUND):
            attachments = self._send_request("GET", make_path("attachments", volume.name))["attachments"]
        return AttachmentUsers(volume.id, attachments)

    def _remove_host_users(self, volume: Volume, host_nqn: str, users: set[HostUser]) -> bool:
        """Removes those of `users` that are of `host_nqn`. Returns whether that host is still attached."""
        body = {"host_nqn": host_nqn, "users": sorted(entry.user for entry in users if entry.host_nqn == host_nqn)}
        with ignore_status(HTTPStatus.NOT_FOUND):
            reply = self._send_request("DELETE", make_path("attachments", volume.name), body)
            return any(attachment["host_nqn"] == host_nqn for attachment in reply["attachments"])
        return False

    def _remove_users(self, volume: Volume, users: set[HostUser]) -> None:
        for host_nqn in sorted({entry.host_nqn for entry in users}):
            self._remove_host_users(volume, host_nqn, users)

    def _remove_orphaned_users(self, volume: Volume) -> None:
        self._remove_users(volume, self._fetch_users(volume).find_orphaned_users())

    def initialize_connection(self, volume: Volume, connector: JsonObject) -> JsonObject:
        self.validate_connector(connector)
        pending_detaches.remove_host(volume.id, get_host_user(connector).host_nqn)
        self._apply_limits(volume, volume.volume_type_id)  # The QoS of its type may have changed.
        users = self._fetch_users(volume)
        self._remove_users(volume, users.find_stale_users())
        host_user = users.assign_user(connector, is_attaching=volume.status == "attaching")
        body = {"host_nqn": host_user.host_nqn}
        if host_user.user != DEFAULT_USER:
            body["user"] = host_user.user
        if not self.configuration.strew_authenticate_hosts:
            body["unauthenticated_address"] = connector["ip"]
        try:
            attachment = self._send_request("POST", make_path("attachments", volume.name), body)
            portals = [make_portal(address) for address in attachment["portals"]]
        except (RequestError, socket.gaierror):
            # The attach may have committed, and Cinder does not terminate a connection that has failed.
            with contextlib.suppress(RequestError):
                self._remove_users(volume, {host_user} - users.cluster_users)
            raise
        # The host's secret is left out. Tenants can read this reply, and can name any host in a connector.
        return {"driver_volume_type": constants.NVMEOF_VARIANT_2,
                "data": {"target_nqn": attachment["subsystem_nqn"], "vol_uuid": attachment["uuid"],
                         "portals": portals, "discard": True}}

    def terminate_connection(self, volume: Volume, connector: JsonObject | None, **options: Any) -> bool:
        """Without a connector it detaches all hosts. True makes the deletion of an attachment skip remove_export."""
        if not connector:
            with ignore_status(HTTPStatus.NOT_FOUND):
                self._send_request("DELETE", make_path("attachments", volume.name), {"all": True})
            return False
        if not connector.get("nqn"):
            return False  # Such a connector was never attached.
        host_nqn = get_host_user(connector).host_nqn
        attachment_users = self._fetch_users(volume)
        is_repeated = host_nqn in pending_detaches.fetch_hosts(volume.id).values()
        spares_record = is_repeated or bool(options.get("force"))
        users = attachment_users.find_terminated_users(connector, spares_record) | attachment_users.find_stale_users()
        if attachment_users.may_end_last_record(connector):
            pending_detaches.add_host(volume.id, host_nqn, get_current().request_id)
        self._remove_users(volume, {entry for entry in users if entry.host_nqn != host_nqn})
        # Also without users, because an earlier attempt may have removed them without the owner's confirmation.
        if self._remove_host_users(volume, host_nqn, users) and attachment_users.has_host_record(host_nqn):
            # Fetched again, so that the later of two concurrent detaches sees both.
            self._remove_users(volume, self._fetch_users(volume).find_leftover_users(host_nqn))
        self._complete_detaches(volume)
        return True
