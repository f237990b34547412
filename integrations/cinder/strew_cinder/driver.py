"""Maps Cinder's calls to Strew's HTTP API. Volumes and snapshots have Cinder's names, which contain their UUIDs.

Each call can be repeated: an object that already has the name is that of an earlier attempt.
"""

import contextlib
import math
from collections.abc import Iterator
from http import HTTPStatus
from pathlib import Path
from typing import Any
from urllib.parse import quote

from cinder import exception, interface
from cinder.common import constants
from cinder.objects import Snapshot, Volume, VolumeType
from cinder.volume import configuration, driver, volume_types, volume_utils
from oslo_config import cfg

from strew_cinder.api_client import ApiClient, ApiError, JsonObject

GIB = 1 << 30
DATA_SHARE = 8 / 12  # Of the raw space.
# Strew's limits, by the QoS keys that Cinder's front end has for the same purpose.
LIMIT_FIELDS = {"total_iops_sec": "iops_limit", "total_bytes_sec": "bandwidth_limit_bytes"}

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
        limits[field] = min(filter(None, candidates), default=None)
    return limits


def compute_size_gib(description: JsonObject) -> int:
    return math.ceil(int(description["size_bytes"]) / GIB)


def make_portal(address: str) -> list[str]:
    host, _, port = address.rpartition(":")
    return [host.strip("[]"), port, "tcp"]


@interface.volumedriver
class StrewDriver(driver.VolumeDriver):
    """Thin volumes on a Strew cluster, attached over NVMe/TCP."""

    VERSION = "1.0.0"
    SUPPORTS_ACTIVE_ACTIVE = True  # It keeps no state.

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self.configuration.append_config_values(OPTIONS)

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

    def _create_volume(self, volume: Volume, size_gib: int, path: str, **fields: int) -> None:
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
        self._send_request("POST", make_path("snapshots", volume.name, snapshot.name, "rollback"))

    def _fetch_existing_volume(self, volume: Volume, existing_ref: JsonObject) -> JsonObject:
        if "source-name" not in existing_ref:
            raise exception.ManageExistingInvalidReference(existing_ref=existing_ref, reason="it has no source-name")
        for name in (volume.name, existing_ref["source-name"]):  # An earlier attempt may have renamed it.
            with ignore_status(HTTPStatus.NOT_FOUND):
                existing = dict(self._send_request("GET", make_path("volumes", name)))
                volume_id = volume_utils.extract_id_from_volume_name(existing["name"])
                if name != volume.name and volume_id and volume_utils.check_already_managed_volume(volume_id):
                    raise exception.ManageExistingAlreadyManaged(volume_ref=name)
                return existing
        raise exception.ManageExistingInvalidReference(existing_ref=existing_ref, reason="no volume has that name")

    def manage_existing_get_size(self, volume: Volume, existing_ref: JsonObject) -> int:
        return compute_size_gib(self._fetch_existing_volume(volume, existing_ref))

    def manage_existing(self, volume: Volume, existing_ref: JsonObject) -> None:
        existing = self._fetch_existing_volume(volume, existing_ref)
        self._create_volume(volume, compute_size_gib(existing), make_path("volumes", existing["export_name"], "rename"))

    def unmanage(self, volume: Volume) -> None:
        """The volume stays as it is."""

    def create_export(self, context: object, volume: Volume, connector: JsonObject) -> None:
        """An attachment is all that a host needs."""

    def ensure_export(self, context: object, volume: Volume) -> None:
        """The cluster stores the attachments."""

    def remove_export(self, context: object, volume: Volume) -> None:
        """See create_export."""

    def validate_connector(self, connector: JsonObject) -> None:
        for key in ("nqn",) if self.configuration.strew_authenticate_hosts else ("nqn", "ip"):
            if not connector.get(key):
                raise exception.InvalidConnectorException(missing=key)

    def initialize_connection(self, volume: Volume, connector: JsonObject) -> JsonObject:
        self.validate_connector(connector)
        self._apply_limits(volume, volume.volume_type_id)  # The QoS of its type may have changed.
        body = {"host_nqn": connector["nqn"]}
        if not self.configuration.strew_authenticate_hosts:
            body["unauthenticated_address"] = connector["ip"]
        attachment = self._send_request("POST", make_path("attachments", volume.name), body)
        # The host's secret is left out. Tenants can read this reply, and can name any host in a connector.
        return {"driver_volume_type": constants.NVMEOF_VARIANT_2,
                "data": {"target_nqn": attachment["subsystem_nqn"], "vol_uuid": attachment["uuid"],
                         "portals": [make_portal(address) for address in attachment["portals"]], "discard": True}}

    def terminate_connection(self, volume: Volume, connector: JsonObject | None, **options: Any) -> bool:
        """Without a connector it detaches all hosts. Returns whether another attachment still needs the connection."""
        body: JsonObject = {"all": True}
        if connector:
            if not connector.get("nqn"):
                return False  # Such a connector was never attached.
            if sum((attachment.connector or {}).get("nqn") == connector["nqn"]
                   for attachment in volume.volume_attachment) > 1:
                return True
            body = {"host_nqn": connector["nqn"]}
        with ignore_status(HTTPStatus.NOT_FOUND):
            self._send_request("DELETE", make_path("attachments", volume.name), body)
        return False
