"""A client that connects while no controller answers blocks an unforced rollback or deletion, like any other."""

import concurrent.futures
import contextlib
import ipaddress
import re
import signal
import socket
import threading
import urllib.parse
from pathlib import Path

import nbd
import pytest

from bench.fault_injection import kill_and_restart, partition_network, pause_processes
from bench.local_cluster import BLOCK_BYTES, MIB, reserve_ports, wait_until
from cluster_image import run_restored_image
from inspection import find_log_events
from support import assert_refused, connect_nbd, run_in_background
from volume_content import open_volume

pytestmark = pytest.mark.slow

CONTROLLERS = ["controller0", "controller1", "controller2"]
NODES = [f"node{index}" for index in range(12)]
SNAPSHOT_DATA = b"s" * BLOCK_BYTES
CLIENT_DATA = b"c" * BLOCK_BYTES
UNRECORDED_CLIENTS = "connected while no controller answered"


def get_volume(cluster, name):
    return cluster.api.get(f"/v1/volumes/{name}")


def wait_for_owner(cluster, name, gateway):
    wait_until(lambda: get_volume(cluster, name)["gateway"] == gateway, f"{gateway} has volume {name}")


def create_unused_volume(cluster, name, gateway="gateway0"):
    """Returns the URI of a volume that `gateway` owns, with the snapshot `nightly` and without clients."""
    uri = cluster.create_volume(name, 16 * MIB, gateway)
    with open_volume(cluster, name, gateway) as handle:
        handle.pwrite(SNAPSHOT_DATA, 0)
    cluster.run_command("snapshot", "create", name, "nightly")
    wait_until(lambda: get_volume(cluster, name)["clients"] == [], f"volume {name} has no client")
    return uri


def connect_and_write(uri):
    handle = connect_nbd(uri)
    handle.pwrite(CLIENT_DATA, 0)
    return handle


def read_first_block(uri):
    handle = connect_nbd(uri)
    data = handle.pread(BLOCK_BYTES, 0)
    handle.shutdown()
    return data


def can_connect(uri):
    try:
        connect_nbd(uri).shutdown()
    except nbd.Error:
        return False
    return True


def assert_only_export_name_opens(uri):
    wait_until(lambda: can_connect(uri), f"{uri} opens")
    with pytest.raises(nbd.Error, match="no export named"):
        connect_nbd(uri.split("~")[0])


def assert_protected(cluster, name, uri):
    """The client that has written CLIENT_DATA would reconnect to `uri`."""
    for command in (("volume", "delete", name), ("snapshot", "rollback", name, "nightly")):
        assert_refused(cluster, "may reconnect", *command)
    assert read_first_block(uri) == CLIENT_DATA


def connect_from_own_address(uri, client_index):
    """The gateway identifies the client by a loopback address that no other `client_index` has."""
    parts, handle = urllib.parse.urlsplit(uri), nbd.NBD()
    source_host = str(ipaddress.ip_address("127.1.0.1") + client_index)
    handle.set_export_name(urllib.parse.unquote(parts.path[1:]))
    handle.connect_socket(socket.create_connection((parts.hostname, parts.port), None, (source_host, 0)).detach())
    return handle


def get_arguments(cluster, name):
    return Path(f"/proc/{cluster.get_pids()[name]}/cmdline").read_text().split("\0")[1:-1]


def replace_option(arguments, option, value):
    """With a `value` of None, it removes the option."""
    index = arguments.index(option)
    return [*arguments[:index], *([] if value is None else [option, value]), *arguments[index + 2:]]


@contextlib.contextmanager
def repeat_deletion(cluster, name):
    stop_event = threading.Event()

    def delete_until_stopped():
        while not stop_event.is_set():
            assert cluster.try_command("volume", "delete", name).returncode != 0, f"volume {name} was deleted"

    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        deletions = pool.submit(delete_until_stopped)
        try:
            yield deletions
        finally:
            stop_event.set()
        deletions.result()


@pytest.mark.parametrize("fault, restarted_node_count",
                         [("partition", 0), ("outage", 0), ("outage", 4), ("outage", 12)])
def test_stopped_gateway_blocks_only_the_volume_of_its_client(start_cluster, fault, restarted_node_count):
    cluster = start_cluster(gateway_count=2)
    uris = {name: create_unused_volume(cluster, name) for name in ("db", "forced", "unused")}
    other_uri = cluster.get_uri("db", "gateway1")
    with (partition_network(cluster, ["gateway0"], CONTROLLERS) if fault == "partition"
          else kill_and_restart(cluster, CONTROLLERS)):
        handles = [connect_and_write(uris[name]) for name in ("db", "forced")]
        cluster.kill_processes(["gateway0", *NODES[:restarted_node_count]])
        handles.clear()
        if restarted_node_count:
            cluster.start_processes(NODES[:restarted_node_count])
    wait_for_owner(cluster, "db", "gateway1")
    assert_protected(cluster, "db", other_uri)
    cluster.restart_processes(CONTROLLERS)
    assert UNRECORDED_CLIENTS in get_volume(cluster, "db")["clients"][0]
    assert_protected(cluster, "db", other_uri)

    cluster.kill_processes(NODES[-1:])
    cluster.run_command("snapshot", "rollback", "unused", "nightly")
    cluster.create_volume("later", MIB, "gateway1")
    cluster.run_command("volume", "fence", "db")
    for arguments in (["unused"], ["later"], ["db"], ["forced", "--force"]):
        cluster.run_command("volume", "delete", *arguments)


@pytest.mark.parametrize("option, value", [("--name", "gateway0"), ("--name", "renamed"),
                                           ("--state-directory", "empty"), ("--state-directory", None)],
                         ids=["same", "renamed", "reinstalled", "stateless"])
def test_deletion_is_refused_while_the_gateway_of_many_clients_starts(cluster, option, value):
    other_uri, uri = (create_unused_volume(cluster, name) for name in ("other", "db"))
    arguments = replace_option(get_arguments(cluster, "gateway0"), option,
                               cluster.directory / value if value == "empty" else value)
    with contextlib.ExitStack() as stack:
        if value is None:
            cluster.end_processes(["gateway0"], signal.SIGTERM)
            stateless_gateway = stack.enter_context(run_in_background(cluster.binary, *arguments))
            for name in ("other", "db"):  # The controller offers it each detached volume.
                wait_for_owner(cluster, name, "gateway0")
        cluster.kill_processes(CONTROLLERS)
        with concurrent.futures.ThreadPoolExecutor(16) as pool:  # Their records would fill several reports.
            handles = list(pool.map(lambda index: connect_from_own_address(other_uri, index), range(800)))
        handles.append(connect_and_write(uri))
        cluster.kill_processes(NODES if value is None else ["gateway0", *NODES])
        if value is None:
            stateless_gateway.kill()
        handles.clear()
    cluster.start_processes([*CONTROLLERS, *NODES])
    get_volume(cluster, "db")
    with repeat_deletion(cluster, "db") as deletions, run_in_background(cluster.binary, *arguments):
        wait_until(lambda: deletions.done() or "may reconnect" in cluster.try_command("volume", "delete", "db").stderr,
                   "the controller knows of the client")
        assert_protected(cluster, "db", uri)


@pytest.mark.parametrize("connection_count", [2000, pytest.param(110000, marks=pytest.mark.long)])
def test_many_connections_in_an_outage_neither_exclude_nor_hide_a_client(start_cluster, connection_count):
    cluster = start_cluster(gateway_count=2)
    probe_uri, uri = (create_unused_volume(cluster, name) for name in ("probe", "db"))
    other_uri = cluster.get_uri("db", "gateway1")
    with kill_and_restart(cluster, CONTROLLERS):
        with concurrent.futures.ThreadPoolExecutor(32) as pool:
            list(pool.map(lambda index: connect_from_own_address(probe_uri, index % 2000).shutdown(),
                          range(connection_count)))
        handle = connect_and_write(uri)
        cluster.kill_processes(["gateway0"])
        del handle
    get_volume(cluster, "db")
    assert_protected(cluster, "db", other_uri)
    cluster.run_command("snapshot", "rollback", "probe", "nightly", "--force")


def test_client_of_a_forwarder_without_a_journal_is_protected(start_cluster):
    cluster = start_cluster(gateway_count=2)
    owner_uri = create_unused_volume(cluster, "db", "gateway1")
    uri = cluster.get_uri("db", "gateway0")
    connect_nbd(uri).shutdown()  # gateway0 learns the route.
    wait_until(lambda: get_volume(cluster, "db")["clients"] == [], "the volume has no client")
    with pause_processes(cluster, ["gateway0"]):
        wait_until(lambda: find_log_events(cluster, "controller", "recoverer_assigned"), "its journal is closed")
        cluster.kill_processes(CONTROLLERS)
    handle = connect_and_write(uri)
    cluster.kill_processes(["gateway0", *NODES])
    del handle
    cluster.start_processes([*CONTROLLERS, *NODES])
    get_volume(cluster, "db")
    assert_protected(cluster, "db", owner_uri)


def test_new_client_is_refused_without_controllers_and_with_nine_machines(cluster):
    uri = create_unused_volume(cluster, "db")
    cluster.kill_processes(CONTROLLERS)
    with kill_and_restart(cluster, NODES[:3]), pytest.raises(nbd.Error):
        connect_nbd(uri)
    assert find_log_events(cluster, "gateway", "unrecorded_client_refused")
    wait_until(lambda: can_connect(uri), "the client is admitted")
    assert read_first_block(uri) == SNAPSHOT_DATA


@pytest.mark.parametrize("is_gateway_restarted", [False, True], ids=["running", "restarted"])
def test_client_does_not_reconnect_to_the_successor_of_its_volume(start_cluster, is_gateway_restarted):
    cluster = start_cluster(gateway_count=2)
    plain_uri = create_unused_volume(cluster, "vm", "gateway1").split("~")[0]
    with partition_network(cluster, ["gateway1"], CONTROLLERS):
        handle = connect_and_write(plain_uri)
        if is_gateway_restarted:
            cluster.restart_processes(["gateway1"])
        else:
            assert_refused(cluster, "may reconnect", "volume", "delete", "vm")
        cluster.run_command("volume", "delete", "vm", "--force")
        connect_and_write(cluster.create_volume("vm", 16 * MIB, "gateway0")).shutdown()
        del handle
    cluster.wait_for_health("ok")
    for gateway in ("gateway1", "gateway0"):
        assert_only_export_name_opens(cluster.get_uri("vm", gateway))


def test_disconnected_client_is_not_listed_after_a_change_of_leader(cluster):
    uri = create_unused_volume(cluster, "db")
    with partition_network(cluster, ["gateway0", *NODES[:2]], CONTROLLERS):
        for _ in range(2):
            connect_nbd(uri).shutdown()
        with partition_network(cluster, NODES[:2], CONTROLLERS):
            wait_until(lambda: get_volume(cluster, "db")["clients"], "the gateway has reached the leader")
            cluster.restart_processes([cluster.api.get("/v1/status")["leader"]], signal.SIGTERM)
    cluster.wait_for_health("ok")
    wait_until(lambda: [UNRECORDED_CLIENTS in client for client in get_volume(cluster, "db")["clients"]] == [True],
               "only the flag is listed")
    cluster.run_command("volume", "fence", "db")
    cluster.run_command("snapshot", "rollback", "db", "nightly")


@contextlib.contextmanager
def run_delaying_proxy(port, target_address, is_link_up):
    """While `is_link_up` is clear, it holds the bytes and the end of each stream, as TCP does in a partition."""
    def copy_stream(source, destination):
        with contextlib.suppress(OSError):
            while data := source.recv(MIB):
                is_link_up.wait()
                destination.sendall(data)
        is_link_up.wait()
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_WR)

    def accept_connections():
        with contextlib.suppress(OSError):
            while True:
                client, server = listener.accept()[0], socket.create_connection(target_address.split(":"))
                for sockets in ((client, server), (server, client)):
                    sockets[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=copy_stream, args=sockets, daemon=True).start()

    with socket.create_server(("127.0.0.1", port)) as listener:
        threading.Thread(target=accept_connections, daemon=True).start()
        try:
            yield
        finally:
            listener.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def proxy_controller_links(cluster, gateway):
    """Restarts the gateway behind proxies, and yields the event that is set while they forward."""
    is_link_up, config_text = threading.Event(), cluster.config_path.read_text()
    is_link_up.set()
    with reserve_ports(3) as base_port, contextlib.ExitStack() as proxies:
        proxied_text = config_text
        for port, address in enumerate(cluster.cluster_settings["controller_addresses"], base_port):
            proxies.enter_context(run_delaying_proxy(port, address, is_link_up))
            proxied_text = proxied_text.replace(address, f"127.0.0.1:{port}")
        cluster.config_path.write_text(proxied_text)
        log_path = cluster.get_log_path(gateway)
        journal_count = log_path.read_text().count("journal_opened")
        cluster.restart_processes([gateway], signal.SIGTERM)
        wait_until(lambda: log_path.read_text().count("journal_opened") > journal_count, f"{gateway} has started")
        cluster.config_path.write_text(config_text)
        cluster.wait_for_health("ok")
        yield is_link_up


def test_delayed_report_of_a_disconnect_does_not_expose_the_reconnected_client(start_cluster):
    cluster = start_cluster(gateway_count=2)
    with proxy_controller_links(cluster, "gateway0") as is_link_up:
        uri = create_unused_volume(cluster, "db")
        other_uri, handle = cluster.get_uri("db", "gateway1"), connect_nbd(uri)
        is_link_up.clear()
        handle.shutdown()
        handle = connect_and_write(uri)
        cluster.kill_processes(["gateway0"])
        is_link_up.set()
        wait_for_owner(cluster, "db", "gateway1")
    assert_protected(cluster, "db", other_uri)


def test_upgraded_gateways_block_no_deletion_once_they_have_started(strew_binary, data_directory):
    with run_restored_image("f58c9f2", strew_binary, data_directory / "cluster") as cluster:
        names = [process["name"] for process in cluster.query_list("local", "list", cluster.directory)]
        cluster.start_processes(name for name in names if name != "gateway1")
        wait_until(lambda: "gateway remove gateway1@" in cluster.try_command("volume", "delete", "empty").stderr,
                   "gateway1 blocks the deletion")
        cluster.start_processes(["gateway1"])
        wait_until(lambda: cluster.try_command("volume", "delete", "empty").returncode == 0, "the volume is deleted")


def test_clients_in_the_state_directory_of_an_earlier_release_stay_protected(strew_binary, data_directory):
    """This image has no state directories, so its gateways start with new IDs."""
    def get_blocking_gateway():
        result = cluster.try_command("volume", "delete", "empty")
        return re.search(r"`strew gateway remove (gateway\d@[0-9a-f]{16})`", result.stderr)[1]

    with run_restored_image("df37df9", strew_binary, data_directory / "cluster") as cluster:
        cluster.start()
        volumes = {name: get_volume(cluster, name) for name in ("clay", "empty", "reed-solomon")}
        successor_uri = cluster.get_uri("reed-solomon", "gateway0")
        cluster.run_command("gateway", "remove", get_blocking_gateway())
        cluster.restart_processes(CONTROLLERS)
        cluster.create_volume("later", MIB)
        cluster.run_command("volume", "delete", "later")
        gateway_id = get_blocking_gateway().partition("@")[2]

        arguments = replace_option(get_arguments(cluster, "gateway0"), "--name", "renamed")
        cluster.end_processes(["gateway0"], signal.SIGTERM)
        state_directory = Path(arguments[arguments.index("--state-directory") + 1])
        (state_directory / "gateway-id").write_text(f"{gateway_id}\n")
        host = "host 127.0.0.1"
        (state_directory / "unreported-clients").write_text("".join([
            *(f"{volumes['clay']['id']} 0 0 0 host 127.1.{index // 250}.{index % 250}\n" for index in range(800)),
            f"{volumes['empty']['id']} 0 0 0 {host}\n", f"1000 0 0 1 {host}\treed-solomon\n"]))
        with repeat_deletion(cluster, "empty"), run_in_background(cluster.binary, *arguments):
            wait_until((state_directory / "reported-clients").exists, "the gateway has reported its clients")
            assert get_volume(cluster, "empty")["clients"] == [f"{host} on gateway renamed"]
            wait_until(lambda: "renamed" in cluster.get_nbd_addresses(), "the gateway has opened a journal")
        with run_in_background(cluster.binary, *arguments):
            assert_only_export_name_opens(successor_uri)
            wait_until(lambda: cluster.try_command("snapshot", "rollback", "reed-solomon", "first").returncode == 0,
                       "a volume without clients is rolled back")
