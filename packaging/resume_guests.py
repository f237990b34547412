#!/usr/bin/python3
"""Resumes the QEMU guests that a refused write to a Strew volume has paused, once their volumes accept writes.

A guest is resumed only if its run state is io-error, and each of its failed disks is a Strew volume that gave ENOSPC.
"""

import argparse
import contextlib
import functools
import json
import logging
import socket
import stat
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import libvirt
import libvirt_qemu
import nbd

POLL_INTERVAL_SECONDS = 1
QMP_TIMEOUT_SECONDS = 5
PROBE_TIMEOUT_SECONDS = 60
LOG_INTERVAL_SECONDS = 3600
MAX_QMP_LINE_BYTES = 16 << 20
EXPORT_DESCRIPTION = "Strew volume"

JsonObject = dict[str, Any]
CommandSender = Callable[[str], JsonObject]  # Maps a serialized QMP command to its reply.
MonitorOpener = Callable[[], contextlib.AbstractContextManager[CommandSender]]


class QmpError(Exception):
    """QEMU refused a command."""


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


def run_command(send_command: CommandSender, command: str, **arguments: str) -> Any:
    reply = send_command(json.dumps({"execute": command, "arguments": arguments}))
    if "return" not in reply:
        raise QmpError(f"{command} failed: {reply}")
    return reply["return"]


@contextlib.contextmanager
def open_socket_monitor(path: Path) -> Iterator[CommandSender]:
    with socket.socket(socket.AF_UNIX) as connection, connection.makefile("rb") as replies:
        def send_command(command: str) -> JsonObject:
            connection.sendall(command.encode() + b"\n")
            while True:
                message: JsonObject = json.loads(replies.readline(MAX_QMP_LINE_BYTES))
                if "event" not in message and "QMP" not in message:
                    return message

        connection.settimeout(QMP_TIMEOUT_SECONDS)
        connection.connect(str(path))
        run_command(send_command, "qmp_capabilities")
        yield send_command


@contextlib.contextmanager
def open_libvirt_monitor(domain: libvirt.virDomain) -> Iterator[CommandSender]:
    yield lambda command: dict(json.loads(libvirt_qemu.qemuMonitorCommand(domain, command, 0)))


def parse_export(filename: str) -> Export | None:
    """Returns the NBD export under a block node. QEMU's `filename` is a path, an unescaped URI or "json:OPTIONS"."""
    if filename.startswith(("nbd://", "nbd+unix://")):
        uri = urlsplit(filename)
        host, _, port = uri.netloc.rpartition(":")
        return Export(uri.path[1:], uri.query.removeprefix("socket="), host.strip("[]"), port)
    options = json.loads(filename.removeprefix("json:")) if filename.startswith("json:") else {}
    while "file" in options:
        options = options["file"]
    if options.get("driver") != "nbd":
        return None
    server = options.get("server") or {key.removeprefix("server."): value for key, value in options.items()}
    return Export(options.get("export", ""), server.get("path"), server.get("host"), server.get("port"))


def list_refusing_exports(send_command: CommandSender) -> list[Export]:
    """Returns the exports whose ENOSPC keeps the guest paused, or none if there is any other cause."""
    if run_command(send_command, "query-status")["status"] != "io-error":
        return []
    exports = []
    for disk in run_command(send_command, "query-block"):
        if disk.get("io-status", "ok") == "ok":
            continue
        export = parse_export(disk["inserted"]["file"])
        if disk["io-status"] != "nospace" or export is None:
            return []
        exports.append(export)
    return exports


def list_credentials(send_command: CommandSender) -> list[Credentials]:
    credentials = []
    for entry in run_command(send_command, "qom-list", path="/objects"):
        get_property = functools.partial(run_command, send_command, "qom-get", path=f"/objects/{entry['name']}")
        is_psk = entry["type"] == "child<tls-creds-psk>"
        if (is_psk or entry["type"] == "child<tls-creds-x509>") and get_property(property="endpoint") == "client":
            username = get_property(property="username") if is_psk else None
            credentials.append(Credentials(get_property(property="dir"), username))
    return credentials


def poll_until(handle: nbd.NBD, predicate: Callable[[], object]) -> None:
    while not predicate():
        if handle.poll(PROBE_TIMEOUT_SECONDS * 1000) == 0:
            raise TimeoutError(f"the NBD server sent nothing for {PROBE_TIMEOUT_SECONDS} s")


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
            raise ValueError(f"export {export.name} is not a Strew volume")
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


def resume_guest(name: str, open_monitor: MonitorOpener) -> None:
    try:
        with open_monitor() as send_command:
            exports = list_refusing_exports(send_command)
            if not exports:
                return
            credentials = list_credentials(send_command)
        for export in exports:
            wait_until_writable(export, credentials)
        with open_monitor() as send_command:
            if list_refusing_exports(send_command) == exports:
                run_command(send_command, "cont")
                logging.info("guest_resumed guest=%r", name)
    except (ConnectionRefusedError, FileNotFoundError):
        pass  # QEMU has exited.
    except (OSError, ValueError, QmpError, nbd.Error, libvirt.libvirtError) as error:
        log_failure(f"guest_not_resumed guest={name!r} error={str(error)!r}")


def list_socket_guests(directory: Path) -> dict[str, MonitorOpener]:
    guests: dict[str, MonitorOpener] = {}
    for path in directory.glob("*"):
        with contextlib.suppress(FileNotFoundError):
            if stat.S_ISSOCK(path.lstat().st_mode):
                guests[str(path)] = functools.partial(open_socket_monitor, path)
    return guests


@functools.cache
def connect_libvirt(uri: str) -> libvirt.virConnect:
    return libvirt.open(uri)


def list_libvirt_guests(uri: str) -> dict[str, MonitorOpener]:
    guests: dict[str, MonitorOpener] = {}
    try:
        for domain in connect_libvirt(uri).listAllDomains(libvirt.VIR_CONNECT_LIST_DOMAINS_PAUSED):
            # libvirt marks a domain as tainted when its monitor is used, so others are left alone.
            if domain.state()[1] == libvirt.VIR_DOMAIN_PAUSED_IOERROR and "nbd" in domain.XMLDesc():
                guests[domain.name()] = functools.partial(open_libvirt_monitor, domain)
    except libvirt.libvirtError as error:
        connect_libvirt.cache_clear()
        log_failure(f"libvirt_unavailable error={str(error)!r}")
    return guests


def watch_guests(list_guests: Callable[[], dict[str, MonitorOpener]]) -> None:
    """Checks each guest on a thread of its own, so that a hung QEMU or gateway delays no other guest."""
    threads: dict[str, threading.Thread] = {}
    while True:
        threads = {name: thread for name, thread in threads.items() if thread.is_alive()}
        for name, open_monitor in list_guests().items():
            if name not in threads:
                threads[name] = threading.Thread(target=resume_guest, args=(name, open_monitor), daemon=True)
                threads[name].start()
        time.sleep(POLL_INTERVAL_SECONDS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--qmp-directory", type=Path, required=True, help="holds one QMP socket for each guest")
    parser.add_argument("--libvirt-uri", help="also watch the guests of this libvirt daemon")
    options = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(levelname)s %(message)s")
    libvirt.registerErrorHandler(lambda context, error: None, None)  # The default prints each exception again.
    if options.libvirt_uri:
        threading.Thread(target=watch_guests, args=(functools.partial(list_libvirt_guests, options.libvirt_uri),),
                         daemon=True).start()
    watch_guests(functools.partial(list_socket_guests, options.qmp_directory))


if __name__ == "__main__":
    main()
