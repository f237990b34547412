#!/usr/bin/python3
"""Resumes the QEMU guests that an error of a Strew volume has paused, once their volumes accept writes.

A guest is resumed only if its run state is io-error, and each of its failed disks is a Strew volume. QEMU reports a
closed connection and lost data alike as EIO, so both are retried: an error that lasts pauses the guest again.
A migration does not transfer the error, so a guest that arrives in that state counts as failed on all its disks.
"""

import argparse
import contextlib
import functools
import json
import logging
import socket
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import libvirt
import libvirt_qemu
import nbd

POLL_INTERVAL_SECONDS = 1
PROBE_TIMEOUT_SECONDS = 60
LOG_INTERVAL_SECONDS = 3600
RECONNECT_DELAY_SECONDS = 0.5
MAX_RESUME_ATTEMPTS = 3
LASTING_EIO_RETRY_SECONDS = 30
MAX_QMP_LINE_BYTES = 16 << 20
EXPORT_DESCRIPTION = "Strew volume"
INACTIVE_MIGRATION_STATES = (None, "none", "completed", "failed", "cancelled")
MIGRATION_MARGIN_SECONDS = 0.1
MAX_MIGRATION_BYTES_PER_SECOND = 32 << 30
ZERO_PAGE_COMPRESSION_RATIO = 512

JsonObject = dict[str, Any]
CommandSender = Callable[[str], JsonObject]  # Maps a serialized QMP command to its reply.
GuestTasks = dict[str, Callable[[], None]]  # By the name of the guest.


class QmpError(Exception):
    """QEMU refused a command."""


class ProbeError(Exception):
    """An NBD server is unresponsive, or is not a Strew gateway."""


@dataclass(frozen=True)
class Export:
    name: str
    socket_path: str | None
    host: str | None
    port: str | None


@dataclass(frozen=True)
class Credentials:
    directory: str
    psk_username: str | None  # None for a certificate.


@dataclass(frozen=True)
class Guest:
    name: str
    send_command: CommandSender
    # For each block node that has paused the guest since it last resumed, whether its first error was ENOSPC.
    node_errors: dict[str, bool] = field(default_factory=dict)
    runs_after_migration: bool = False  # QEMU was started without -S.

    def run_command(self, command: str, **arguments: str) -> Any:
        reply = self.send_command(json.dumps({"execute": command, "arguments": arguments}))
        if "return" not in reply:
            raise QmpError(f"{command} failed: {reply}")
        return reply["return"]


def record_event(node_errors: dict[str, bool], event: str, data: JsonObject) -> None:
    if event == "RESUME":
        node_errors.clear()
    elif event == "BLOCK_IO_ERROR" and data["action"] == "stop":
        node_errors.setdefault(data.get("node-name", ""), data.get("nospace", False))


def parse_export(filename: str) -> Export | None:
    """Returns the NBD export under a block node. QEMU's `filename` is a path, an unescaped URI or "json:OPTIONS"."""
    if filename.startswith(("nbd://", "nbd+unix://")):
        uri = urlsplit(filename)
        host, _, port = uri.netloc.rpartition(":")
        return Export(uri.path[1:], uri.query.removeprefix("socket="), host.strip("[]"), port)
    options = json.loads(filename.removeprefix("json:")) if filename.startswith("json:") else {}
    while "file" in options or "backing" in options:  # The filter node of a block job has only the latter.
        options = options.get("file") or options["backing"] or {}
    if options.get("driver") != "nbd":
        return None
    server = options.get("server") or {key.removeprefix("server."): value for key, value in options.items()}
    return Export(options.get("export", ""), server.get("path"), server.get("host"), server.get("port"))


def list_failed_nodes(guest: Guest) -> dict[str, bool]:
    """Maps each block node that keeps the guest paused to whether its error was ENOSPC."""
    if guest.run_command("query-status")["status"] != "io-error":
        return {}
    if guest.node_errors:
        return dict(guest.node_errors)
    # QEMU never resets the io-status of a -blockdev disk, so it serves only for a pause that was not observed.
    disks = [disk for disk in list_disks(guest) if "io-status" in disk]
    first_errors = {disk["inserted"]["node-name"]: disk["io-status"] == "nospace"
                    for disk in disks if disk["io-status"] != "ok"}
    if first_errors or not guest.runs_after_migration:
        return first_errors
    return {disk["inserted"]["node-name"]: True for disk in disks if not disk["inserted"]["ro"]}


def list_disks(guest: Guest) -> list[JsonObject]:
    return [disk for disk in guest.run_command("query-block") if "inserted" in disk]


def list_credentials(guest: Guest) -> list[Credentials]:
    credentials = []
    for entry in guest.run_command("qom-list", path="/objects"):
        get_property = functools.partial(guest.run_command, "qom-get", path=f"/objects/{entry['name']}")
        is_psk = entry["type"] == "child<tls-creds-psk>"
        if (is_psk or entry["type"] == "child<tls-creds-x509>") and get_property(property="endpoint") == "client":
            username = get_property(property="username") if is_psk else None
            credentials.append(Credentials(get_property(property="dir"), username))
    return credentials


def poll_until(handle: nbd.NBD, predicate: Callable[[], object]) -> None:
    while not predicate():
        if handle.poll(PROBE_TIMEOUT_SECONDS * 1000) == 0:
            raise ProbeError(f"the NBD server sent nothing for {PROBE_TIMEOUT_SECONDS} s")


def connect_export(export: Export, credentials: Credentials | None) -> nbd.NBD:
    handle = nbd.NBD()
    handle.set_export_name(export.name)
    handle.set_full_info(True)
    handle.set_strict_mode(0)
    if credentials:
        handle.set_tls(nbd.TLS_REQUIRE)
        if credentials.psk_username:
            handle.set_tls_username(credentials.psk_username)
            handle.set_tls_psk_file(f"{credentials.directory}/keys.psk")
        else:
            handle.set_tls_certificates(credentials.directory)
    if export.socket_path:
        handle.aio_connect_unix(export.socket_path)
    else:
        handle.aio_connect_tcp(export.host, export.port)
    poll_until(handle, lambda: not handle.aio_is_connecting())
    return handle


def connect_with_any_credentials(export: Export, guest_credentials: list[Credentials]) -> nbd.NBD:
    """QEMU does not tell which of `guest_credentials`, if any, belongs to a disk."""
    for credentials in guest_credentials:
        with contextlib.suppress(nbd.Error):
            return connect_export(export, credentials)
    return connect_export(export, None)


def wait_until_writable(export: Export, guest_credentials: list[Credentials]) -> None:
    """Raises unless `export` is a Strew volume that accepts writes within its gateway's write timeout."""
    handle = connect_with_any_credentials(export, guest_credentials)
    try:
        if handle.get_export_description() != EXPORT_DESCRIPTION:
            raise ProbeError(f"export {export.name} is not a Strew volume")
        if not handle.is_read_only():
            cookie = handle.aio_pwrite(nbd.Buffer(0), 0)
            poll_until(handle, lambda: handle.aio_command_completed(cookie))
    finally:
        with contextlib.suppress(nbd.Error):
            handle.aio_disconnect(0)


@functools.lru_cache(maxsize=1024)
def log_once(message: str, interval_index: float) -> None:
    logging.warning("%s", message)


def log_failure(message: str) -> None:
    log_once(message, time.monotonic() // LOG_INTERVAL_SECONDS)


def can_continue_safely(guest: Guest) -> bool:
    """False if a migration could end before a `cont` arrives, which would then run the guest on both hypervisors."""
    start_time = time.monotonic()
    parameters = guest.run_command("query-migrate-parameters")
    migration = guest.run_command("query-migrate")
    if migration.get("status") != "active":
        is_inactive = migration.get("status") in INACTIVE_MIGRATION_STATES
        return is_inactive and guest.run_command("query-status")["status"] == "io-error"
    bandwidth = parameters["max-bandwidth"] or MAX_MIGRATION_BYTES_PER_SECOND
    max_rate = min(bandwidth * ZERO_PAGE_COMPRESSION_RATIO, MAX_MIGRATION_BYTES_PER_SECOND)
    final_bytes = min(bandwidth, max_rate) * parameters["downtime-limit"] / 1000  # They have no rate limit.
    min_seconds = float(migration.get("ram", {}).get("remaining", 0) - final_bytes) / float(max_rate)
    return start_time + min_seconds > time.monotonic() + MIGRATION_MARGIN_SECONDS


def resume_if_failed(guest: Guest) -> None:
    failed_nodes = list_failed_nodes(guest)
    if not failed_nodes:
        return
    filenames = {node["node-name"]: node["file"] for node in guest.run_command("query-named-block-nodes")}
    for node in failed_nodes:
        if not (export := parse_export(filenames.get(node, ""))):
            raise ProbeError(f"block node {node!r} is not an NBD export")
        wait_until_writable(export, list_credentials(guest))
    if list_failed_nodes(guest) != failed_nodes:
        return
    # If the outage has closed a connection without reconnect-delay, the first retry fails while QEMU reconnects.
    for attempt_index in range(MAX_RESUME_ATTEMPTS):
        if not can_continue_safely(guest):
            return
        guest.run_command("cont")
        if attempt_index == 0:
            logging.info("guest_resumed guest=%r", guest.name)
        time.sleep(RECONNECT_DELAY_SECONDS)
        new_failed_nodes = list_failed_nodes(guest)
        if not new_failed_nodes or new_failed_nodes.keys() - failed_nodes.keys():
            return
    if not all(new_failed_nodes.values()):
        log_failure(f"guest_paused_again guest={guest.name!r}")
        deadline = time.monotonic() + LASTING_EIO_RETRY_SECONDS
        while time.monotonic() < deadline and list_failed_nodes(guest):
            time.sleep(POLL_INTERVAL_SECONDS)


def check_guest(guest: Guest) -> None:
    try:
        resume_if_failed(guest)
    except (ProbeError, QmpError, nbd.Error, libvirt.libvirtError) as error:
        log_failure(f"guest_not_resumed guest={guest.name!r} error={str(error)!r}")


def starts_automatically(connection: socket.socket) -> bool:
    pid = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED)  # The first field of struct ucred.
    with contextlib.suppress(OSError):
        return {b"-S", b"--S"}.isdisjoint(Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0"))
    return False


def watch_monitor_socket(path: Path) -> None:
    """Returns when the connection fails, as after QEMU has exited."""
    with socket.socket(socket.AF_UNIX) as connection, connection.makefile("rb") as messages:
        def send_command(command: str) -> JsonObject:
            connection.sendall(command.encode() + b"\n")
            while line := messages.readline(MAX_QMP_LINE_BYTES):
                message: JsonObject = json.loads(line)
                if "event" in message:
                    record_event(guest.node_errors, message["event"], message.get("data", {}))
                elif "QMP" not in message:
                    return message
            raise ConnectionResetError("QEMU closed its monitor")

        guest = Guest(str(path), send_command)
        try:
            connection.connect(str(path))
            guest = replace(guest, runs_after_migration=starts_automatically(connection))
            guest.run_command("qmp_capabilities")
            while True:
                check_guest(guest)
                time.sleep(POLL_INTERVAL_SECONDS)
        except (OSError, ValueError, QmpError) as error:
            log_failure(f"monitor_unavailable guest={guest.name!r} error={str(error)!r}")


def list_socket_tasks(directory: Path) -> GuestTasks:
    return {str(path): functools.partial(watch_monitor_socket, path)
            for path in directory.glob("*") if path.is_socket() and not path.is_symlink()}


class LibvirtGuests:
    """The paused guests of one libvirt daemon, which may be absent or restart."""

    def __init__(self, uri: str) -> None:
        self._uri = uri
        self._connection: libvirt.virConnect | None = None
        self._node_errors: defaultdict[str, dict[str, bool]] = defaultdict(dict)  # By the name of the domain.
        libvirt.registerErrorHandler(lambda context, error: None, None)  # The default prints each exception again.
        libvirt.virEventRegisterDefaultImpl()
        threading.Thread(target=self._dispatch_events, daemon=True).start()

    def list_tasks(self) -> GuestTasks:
        try:
            if not self._connection or not self._connection.isAlive():
                self._node_errors.clear()
                self._connection = libvirt.open(self._uri)
                for event in ("BLOCK_IO_ERROR", "RESUME"):
                    libvirt_qemu.qemuMonitorEventRegister(self._connection, None, event, self._handle_event, None)
            # libvirt marks a domain as tainted when a command is sent to its monitor, so only candidates get one.
            return {domain.name(): functools.partial(self._check_domain, domain)
                    for domain in self._connection.listAllDomains(libvirt.VIR_CONNECT_LIST_DOMAINS_PAUSED)
                    if domain.state()[1] == libvirt.VIR_DOMAIN_PAUSED_IOERROR and "nbd" in domain.XMLDesc()}
        except libvirt.libvirtError as error:
            log_failure(f"libvirt_unavailable error={str(error)!r}")
            return {}

    def _check_domain(self, domain: libvirt.virDomain) -> None:
        def send_command(command: str) -> JsonObject:
            return dict(json.loads(libvirt_qemu.qemuMonitorCommand(domain, command, 0)))

        check_guest(Guest(domain.name(), send_command, self._node_errors[domain.name()]))

    def _handle_event(self, connection: libvirt.virConnect, domain: libvirt.virDomain, event: str, seconds: int,
                      microseconds: int, details: str | None, context: None) -> None:
        record_event(self._node_errors[domain.name()], event, json.loads(details or "{}"))

    @staticmethod
    def _dispatch_events() -> None:
        while True:
            libvirt.virEventRunDefaultImpl()


def run_guest_tasks(list_tasks: Callable[[], GuestTasks]) -> None:
    """Gives each guest a thread of its own, so that a hung QEMU or gateway delays no other guest."""
    threads: dict[str, threading.Thread] = {}
    while True:
        threads = {name: thread for name, thread in threads.items() if thread.is_alive()}
        for name, task in list_tasks().items():
            if name not in threads:
                threads[name] = threading.Thread(target=task, daemon=True)
                threads[name].start()
        time.sleep(POLL_INTERVAL_SECONDS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--qmp-directory", type=Path, required=True, help="holds one QMP socket for each guest")
    parser.add_argument("--libvirt-uri", help="also watch the guests of this libvirt daemon")
    options = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(levelname)s %(message)s")
    if options.libvirt_uri:
        libvirt_guests = LibvirtGuests(options.libvirt_uri)
        threading.Thread(target=run_guest_tasks, args=(libvirt_guests.list_tasks,), daemon=True).start()
    run_guest_tasks(functools.partial(list_socket_tasks, options.qmp_directory))


if __name__ == "__main__":
    main()
