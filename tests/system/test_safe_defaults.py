"""Authentication, protection of foreign data, and malformed input."""

import contextlib
import hmac
import http.client
import random
import socket
import struct
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from bench.local_cluster import KIB, MIB, reserve_ports, wait_until
from support import assert_fully_redundant, assert_refused, connect_nbd, create_filled_load, run_in_background

RPC_GREETING_BYTES = 32
RPC_PROOF_BYTES = 32
WRONG_KEY = bytes(range(32))


def split_address(address):
    host, port = address.rsplit(":", 1)
    return host, int(port)


def get_listen_addresses(cluster, option):
    """Returns the (host, port) that each process was given with `option`."""
    commands = [Path(f"/proc/{pid}/cmdline").read_text().split("\0") for pid in cluster.get_pids().values()]
    return [split_address(command[command.index(option) + 1]) for command in commands if option in command]


def read_until_closed(connection):
    received = b""
    with contextlib.suppress(ConnectionResetError):
        while data := connection.recv(64 * KIB):
            received += data
    return received


def send_rpc_proof(connection, key):
    """Performs the client's half of the handshake. Returns the server's proof."""
    stream = connection.makefile("rb")
    server_greeting = stream.read(RPC_GREETING_BYTES)
    client_greeting = server_greeting[:12] + bytes(20)
    connection.sendall(client_greeting + hmac.digest(key, b"client" + server_greeting + client_greeting, "sha256"))
    return stream.read(RPC_PROOF_BYTES)


def request_api(address, method, path, token=None, body=None):
    with contextlib.closing(http.client.HTTPConnection(*address, timeout=60)) as connection:
        connection.request(method, path, body, {"Authorization": f"Bearer {token}"} if token is not None else {})
        return connection.getresponse().status


@contextlib.contextmanager
def run_extra_node(cluster, config_path, disk_path, *options):
    """Yields the path of the node's log."""
    log_path = disk_path.with_suffix(".log")
    with reserve_ports(1) as port, log_path.open("w") as log_file:
        with run_in_background(cluster.binary, "node", "--config", config_path, "--name", "extra", "--listen",
                               f"127.0.0.1:{port}", "--disk", disk_path, *options, stdout=log_file,
                               stderr=subprocess.STDOUT):
            yield log_path


def test_processes_listen_only_on_loopback_and_key_is_private(cluster):
    socket_names = set()
    for pid in cluster.get_pids().values():
        for path in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                socket_names.add(str(path.readlink()))
    rows = [line.split() for table in Path("/proc/net").glob("tcp*") for line in table.read_text().splitlines()[1:]]
    listening_hosts = [row[1].split(":")[0] for row in rows if row[3] == "0A" and f"socket:[{row[9]}]" in socket_names]
    assert len(listening_hosts) >= len(cluster.get_pids())
    assert set(listening_hosts) == {"0100007F"}

    key_path = cluster.directory / "cluster.key"
    assert key_path.stat().st_mode & 0o077 == 0
    for log_path in map(cluster.get_log_path, cluster.get_pids()):
        assert key_path.read_text().strip() not in log_path.read_text()


def test_every_rpc_port_refuses_wrong_key(cluster):
    addresses = get_listen_addresses(cluster, "--listen")
    assert len(addresses) == 12 + 3 + 1
    for address in addresses:
        with socket.create_connection(address, timeout=30) as connection:
            assert not any(send_rpc_proof(connection, WRONG_KEY))
            assert read_until_closed(connection) == b""


def test_http_api_refuses_missing_and_wrong_token(cluster):
    token = cluster.api_token
    body = '{"name": "volume", "size_bytes": 1048576}'
    for address in get_listen_addresses(cluster, "--api-listen"):
        assert request_api(address, "GET", "/v1/status", token) == 200
        for wrong_token in (None, "", token[:-1], WRONG_KEY.hex()):
            assert request_api(address, "GET", "/v1/status", wrong_token) == 401
            assert request_api(address, "POST", "/v1/volumes", wrong_token, body) == 401
    assert cluster.query_list("volume", "list") == []


def test_command_and_node_with_wrong_key_are_refused(cluster, data_directory):
    config_path = data_directory / "strew.toml"
    config_path.write_text(cluster.config_path.read_text())
    (data_directory / "cluster.key").write_text(WRONG_KEY.hex())
    (data_directory / "cluster.key").chmod(0o600)
    result = cluster.try_command("--config", config_path, "volume", "list")
    assert result.returncode != 0
    assert "key" in result.stderr

    disk_path = data_directory / "disk"
    disk_path.write_bytes(bytes(16 * MIB))
    with run_extra_node(cluster, config_path, disk_path) as log_path:
        wait_until(lambda: "key" in log_path.read_text(), "the node logs that its key is refused")
    assert len(cluster.get_disks()) == 12


def test_foreign_data_is_formatted_only_with_force(cluster, data_directory):
    disk_path = data_directory / "disk"
    foreign_data = random.Random(1).randbytes(64 * KIB) + bytes(32 * MIB)
    disk_path.write_bytes(foreign_data)
    with run_extra_node(cluster, cluster.config_path, disk_path) as log_path:
        wait_until(lambda: "--force" in log_path.read_text(), "the node refuses the disk")
    is_unchanged = disk_path.read_bytes() == foreign_data
    assert is_unchanged

    with run_extra_node(cluster, cluster.config_path, disk_path, "--force"):
        wait_until(lambda: any(disk["machine"] == "extra" and disk["state"] == "up"
                               for disk in cluster.get_disks().values()), "the formatted disk is up")


def test_malformed_messages_cost_only_their_connection(cluster):
    load = create_filled_load(cluster, 1, 16 * MIB)
    key = bytes.fromhex((cluster.directory / "cluster.key").read_text())
    token = cluster.api_token
    garbage = random.Random(1).randbytes(KIB)
    oversized_frame = struct.pack("<BBHIII", 1, 0, 1, 1, 0xFFFFFFFF, 0xFFFFFFFF)
    nbd_url = urlsplit(load.uris[0])

    def assert_closed_after(address, message, is_authenticated=False):
        with socket.create_connection(address, timeout=30) as connection:
            if is_authenticated:
                assert any(send_rpc_proof(connection, key))
            connection.sendall(message)
            read_until_closed(connection)

    with load.start("--rate", 200) as run:
        run.wait_for_increase("write_count")
        for address in get_listen_addresses(cluster, "--listen"):
            assert_closed_after(address, garbage)
            assert_closed_after(address, garbage, is_authenticated=True)
            assert_closed_after(address, oversized_frame, is_authenticated=True)
        assert_closed_after((nbd_url.hostname, nbd_url.port), garbage)
        assert_closed_after((nbd_url.hostname, nbd_url.port), struct.pack(">I8sII", 1, b"IHAVEOPT", 7, 0xFFFFFFFF))
        handle = connect_nbd(load.uris[0])
        with socket.fromfd(handle.aio_get_fd(), socket.AF_INET, socket.SOCK_STREAM) as connection:
            connection.settimeout(30)
            connection.sendall(garbage)
            read_until_closed(connection)
        for address in get_listen_addresses(cluster, "--api-listen"):
            assert_closed_after(address, garbage + b"\r\n\r\n")
            for body in ("", "{", "[]", '{"name": 1}', '{"name": "a", "size_bytes": -1}', "[" * 4000, garbage):
                assert request_api(address, "POST", "/v1/volumes", token, body) == 400, body
        run.wait_for_increase("write_count")
        run.stop()
    assert_fully_redundant(cluster)


@pytest.mark.parametrize("text, expected_cause", [
    ("[cluster\n", "strew.toml:1"),
    ("[cluster]\ncontroler_addresses = []\n", "controler_addresses"),
    ("[cluster]\ncontroller_addresses = 5\n", "controller_addresses"),
    ('[gateway]\nwrite_timeout = "soon"\n', "write_timeout"),
    ("", "controller_addresses"),
])
def test_malformed_config_gets_error_that_names_cause(strew_binary, tmp_path, text, expected_cause):
    (tmp_path / "strew.toml").write_text(text)
    result = subprocess.run([strew_binary, "--config", tmp_path / "strew.toml", "status"], capture_output=True,
                            text=True)
    assert result.returncode > 0
    assert expected_cause in result.stderr


def test_config_with_byte_order_mark_and_crlf_works(cluster):
    text = cluster.config_path.read_text()
    windows_path = cluster.directory / "windows.toml"
    windows_path.write_bytes(b"\xef\xbb\xbf" + text.replace("\n", "\r\n").encode())
    assert len(cluster.query_list("--config", windows_path, "disk", "list")) == 12


def test_empty_value_selects_no_default(cluster, monkeypatch):
    cluster.create_volume("vm1", MIB)
    cluster.run_command("snapshot", "create", "vm1", "first")
    for arguments in (["--config", "", "volume", "delete", "vm1"], ["volume", "delete", "vm1", "--config", " "],
                      ["volume", "revoke", "vm1", ""], ["volume", "clone", "vm1", "first", ""],
                      ["volume", "clone", "vm1@", "vm2"], ["volume", "create", "vm2", "--size", "1M", "--tenant", ""],
                      ["volume", "list", "--tenant", ""], ["volume", "uri", "vm1", "--gateway", ""],
                      ["snapshot", "send", "vm1", "first", "--from", ""], ["trash", "restore", "vm1", "--as", ""]):
        assert_refused(cluster, "it is empty", *arguments)
    assert cluster.try_command("volume", "clone", "--tenant=", "acme", "vm1", "vm2").returncode == 2
    with monkeypatch.context() as environment:
        environment.setenv("STREW_TOKEN", "\n")
        assert_refused(cluster, "STREW_TOKEN is empty", "volume", "delete", "vm1")
    assert [volume["name"] for volume in cluster.query_list("volume", "list", "--after", "")] == ["vm1"]
