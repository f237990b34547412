"""A deployment with default settings on addresses beyond loopback, inside a network namespace of its own."""

import contextlib
import re
import subprocess
import sys

import pytest

from bench.local_cluster import MIB, wait_until
from packet_capture import TLS_APPLICATION_DATA, list_record_types, reassemble_rpc_streams
from support import run_in_background, run_tool

# With this route every connection has another source than its destination, as between two machines.
NETWORK_SETUP = ("ip link set lo up && ip address add 192.0.2.254/32 dev lo && "
                 "ip route add local 192.0.2.0/24 dev lo src 192.0.2.254 && echo ready && exec sleep infinity")
CAPTURE_PROGRAM = """
import socket, sys
capture = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(0x800))
capture.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 26)
with open(sys.argv[1], "wb", buffering=0) as output:
    while True:
        output.write(capture.recv(1 << 17))
"""
CONTROL_HOST, GATEWAY_HOST = "192.0.2.1", "192.0.2.2"
VOLUME_NAME = "confidential-name"
CONTENT = b"confidential content of a volume"


class Namespace:
    def __init__(self, stack, log_directory):
        self.pids = {}
        self._stack = stack
        self._log_directory = log_directory
        holder = stack.enter_context(run_in_background("unshare", "--user", "--map-root-user", "--net", "sh", "-c",
                                                       NETWORK_SETUP, stdout=subprocess.PIPE, text=True))
        assert holder.stdout.readline() == "ready\n"
        self._prefix = ["nsenter", "--target", str(holder.pid), "--user", "--net", "--preserve-credentials"]

    def start_process(self, name, *command):
        log_file = self._stack.enter_context((self._log_directory / f"{name}.log").open("w"))
        process = run_in_background(*self._prefix, *command, stdout=log_file, stderr=log_file)
        self.pids[name] = self._stack.enter_context(process).pid

    def try_command(self, *command):
        return subprocess.run([*self._prefix, *map(str, command)], capture_output=True, text=True, timeout=120)

    def run_command(self, *command):
        return run_tool(*self._prefix, *command).strip()


@pytest.fixture
def namespace(data_directory):
    with contextlib.ExitStack() as stack:
        yield Namespace(stack, data_directory)


def start_deployment(namespace, strew, directory):
    run_tool(strew[0], "init", directory, "--controllers", CONTROL_HOST)
    run_tool(*strew, "etcd-certificate", directory / "etcd")
    namespace.start_process(
        "etcd", "etcd", "--data-dir", directory / "etcd-data", "--listen-client-urls", f"https://{CONTROL_HOST}:2379",
        "--advertise-client-urls", f"https://{CONTROL_HOST}:2379", "--client-cert-auth",
        "--trusted-ca-file", directory / "etcd/ca-cert.pem", "--cert-file", directory / "etcd/server-cert.pem",
        "--key-file", directory / "etcd/server-key.pem")
    namespace.start_process("controller", *strew, "controller", "--listen", f"{CONTROL_HOST}:7700",
                            "--api-listen", "0.0.0.0:7701")
    for index in range(12):
        disk_path = directory / f"disk{index}"
        with disk_path.open("wb") as disk:
            disk.truncate(128 * MIB)
        namespace.start_process(f"node{index}", *strew, "node", "--name", f"node{index}",
                                "--listen", f"192.0.2.{10 + index}:7702", "--disk", disk_path)
    namespace.start_process("gateway", *strew, "gateway", "--listen", f"{GATEWAY_HOST}:7703", "--nbd-tls",
                            "--nbd-listen", "0.0.0.0:10809", "--nbd-advertise", f"{GATEWAY_HOST}:10809")
    wait_until(lambda: namespace.try_command(*strew, "volume", "create", VOLUME_NAME, "--size", "4M").returncode == 0,
               "the controller creates a volume")
    wait_until(lambda: namespace.try_command(*strew, "volume", "uri", VOLUME_NAME).returncode == 0, "the gateway is up")


def test_nothing_crosses_the_network_in_clear_and_every_port_needs_its_own_key(namespace, strew_binary, data_directory):
    strew = (strew_binary, "--config", data_directory / "strew.toml")
    capture_path = data_directory / "packets"
    namespace.start_process("capture", sys.executable, "-c", CAPTURE_PROGRAM, capture_path)
    wait_until(capture_path.exists, "the capture starts")
    start_deployment(namespace, strew, data_directory)

    credentials = data_directory / "credentials"
    namespace.run_command(*strew, "volume", "credentials", VOLUME_NAME, credentials)
    uri = namespace.run_command(*strew, "volume", "uri", VOLUME_NAME, "--credentials", credentials)
    image_path, copy_path = data_directory / "image.raw", data_directory / "copy.raw"
    image_path.write_bytes(CONTENT * (4 * MIB // len(CONTENT)))
    namespace.run_command("nbdcopy", image_path, uri)
    namespace.run_command("nbdcopy", uri.split("?")[0] + f"?tls-certificates={credentials}", copy_path)
    run_tool("cmp", image_path, copy_path)
    connections = namespace.run_command("ss", "--tcp", "--numeric", "--processes", "dport", ":7702")
    gateway_ports = {int(port) for port in re.findall(rf":(\d+) .*:7702 .*pid={namespace.pids['gateway']},",
                                                      connections)}
    namespace.run_command(*strew, "verify")

    token = run_tool(*strew, "api-token").strip()
    ca_path = data_directory / "ca.pem"
    ca_path.write_text(run_tool(*strew, "ca-certificate"))
    curl = ("curl", "--silent", "--fail", "--noproxy", "*")
    metrics_request = (*curl, "--cacert", ca_path, f"https://{CONTROL_HOST}:7701/metrics")
    assert "strew_health" in namespace.run_command(*metrics_request, "--oauth2-bearer", token)
    volume_key = (credentials / "keys.psk").read_text().strip().split(":")[1]
    volume_certificate = ("--cert", credentials / "client-cert.pem", "--key", credentials / "client-key.pem")
    for options in ((), ("--oauth2-bearer", volume_key), volume_certificate):
        assert namespace.try_command(*metrics_request, *options, "--write-out", "%{http_code}").stdout == "401"
    assert namespace.try_command(*curl, f"http://{CONTROL_HOST}:7701/").returncode != 0

    assert "ignoring common name" not in (data_directory / "etcd.log").read_text()
    etcd_directory = data_directory / "etcd"
    etcd_request = (*curl, "--cacert", etcd_directory / "ca-cert.pem", "--data", '{"key": "AA==", "range_end": "AA=="}',
                    f"https://{CONTROL_HOST}:2379/v3/kv/range")
    assert '"kvs"' in namespace.run_command(*etcd_request, "--cert", etcd_directory / "server-cert.pem",
                                            "--key", etcd_directory / "server-key.pem")
    for options in ((), volume_certificate):
        assert namespace.try_command(*etcd_request, *options).returncode != 0

    # A command does not send its token to a server that has another cluster's certificate.
    other_directory = data_directory / "other"
    run_tool(strew_binary, "init", other_directory, "--controllers", CONTROL_HOST)
    result = namespace.try_command(strew_binary, "--config", other_directory / "strew.toml", "status")
    assert result.returncode == 1 and "certificate" in result.stderr

    packets = capture_path.read_bytes()
    assert b"STREWRPC" in packets and b"NBDMAGIC" in packets
    assert [text for text in (CONTENT, VOLUME_NAME.encode(), token.encode(), volume_key.encode(), b"/v3/kv/", b"node11")
            if text in packets] == []
    # A gateway sends ciphertext to nodes even without TLS, so only the framing shows that those connections have it.
    encrypted_ports = {(source_port, destination_port)
                       for (_, source_port, _, destination_port), stream in reassemble_rpc_streams(packets).items()
                       if TLS_APPLICATION_DATA in list_record_types(stream)}
    assert any({(port, 7702), (7702, port)} <= encrypted_ports for port in gateway_ports)


def test_roles_refuse_to_listen_beyond_loopback_without_tls_unless_told(namespace, strew_binary, data_directory):
    strew = (strew_binary, "--config", data_directory / "strew.toml")
    run_tool(strew_binary, "init", data_directory, "--controllers", "127.0.0.1")
    gateway = (*strew, "gateway", "--listen", "127.0.0.1:7703", "--nbd-advertise", f"{GATEWAY_HOST}:10809")
    for address in ("0.0.0.0:10809", "[::]:10809", f"{GATEWAY_HOST}:10809", "hypervisor1:10809"):
        result = namespace.try_command(*gateway, "--nbd-listen", address)
        assert result.returncode == 1 and "--nbd-tls" in result.stderr
    result = namespace.try_command(*strew, "controller", "--listen", "127.0.0.1:7700", "--api-listen", "0.0.0.0:7701")
    assert result.returncode == 1 and "the API has no TLS" in result.stderr

    namespace.start_process("gateway", *gateway, "--nbd-listen", "0.0.0.0:10809", "--nbd-allow-plaintext")
    wait_until(lambda: "0.0.0.0:10809" in namespace.run_command("ss", "--listening", "--tcp", "--numeric"),
               "the gateway listens")
