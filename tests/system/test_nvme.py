"""The NVMe/TCP target and its attachments, with a host that sends single PDUs."""

import os
import struct

import pytest

from bench.local_cluster import BLOCK_BYTES, MIB, wait_until
from tests.system import raw_nvme
from tests.system.cluster_control import call_api
from tests.system.raw_nvme import (COMMAND, HOST_DATA, HOST_NQN, READ, WRITE, AuthenticationFailure, CommandFailure,
                                   Path, Queue, attach_host, make_command, make_io_command)
from tests.system.support import assert_refused, connect_nbd

OTHER_HOST_NQN = "nqn.2026-01.test.example:other"
OLD_BLOCK, NEW_BLOCK = b"o" * BLOCK_BYTES, b"n" * BLOCK_BYTES


def get_failure_status(function, *arguments, **options):
    with pytest.raises(CommandFailure) as failure:
        function(*arguments, **options)
    return failure.value.status


def list_attached_hosts(cluster):
    return [entry["host_nqn"] for entry in cluster.query_list("volume", "attachments", "vm")]


def remove_users(cluster, users):
    assert call_api(cluster, "DELETE", "/v1/attachments/vm", {"host_nqn": HOST_NQN, "users": users})[0] == 200


@pytest.mark.parametrize("thread_count", [1, 3])
def test_commands_on_two_paths_agree_with_nbd(start_cluster, thread_count):
    cluster = start_cluster(gateway_count=2, settings=(f"gateway.threads={thread_count}",))
    for name in ("first", "second", "third"):
        uri = cluster.create_volume(name, 16 * MIB)
        attachment = attach_host(cluster, name)
        expected = bytearray(os.urandom(4 * MIB)) + bytearray(12 * MIB)
        with Path(attachment, 0) as plain, Path(attachment, 1, has_digests=True, alignment_index=15) as digested:
            assert plain.controller_id != digested.controller_id
            plain.write(0, bytes(expected[:4 * MIB]))
            for path, offset, data in [(digested, 512, os.urandom(8192)), (plain, 16 * MIB - 512, os.urandom(512)),
                                       (plain, MIB + 512, bytes(MIB))]:
                path.write(offset, data)
                expected[offset:offset + len(data)] = data
            for path, ranges in [(plain, [(3 * MIB, 65536)]), (digested, [(0, 1024), (20480, 0), (65536, 12288)])]:
                path.discard(*ranges)
                for offset, size_bytes in ranges:
                    expected[offset:offset + size_bytes] = bytes(size_bytes)
            plain.io.run_command(make_command(raw_nvme.FLUSH))
            assert digested.read(0, 16384) == expected[:16384] and plain.read(0, 4 * MIB) == expected[:4 * MIB]
            handle = connect_nbd(uri)
            assert handle.pread(16 * MIB, 0) == expected
            handle.shutdown()
            assert get_failure_status(plain.read, 16 * MIB, 512) == 0x4080
            cluster.run_command("volume", "resize", name, "--size", 32 * MIB)
            for path in (digested, plain):
                path.write(24 * MIB, NEW_BLOCK)
                assert path.get_size_bytes() == 32 * MIB
    if thread_count > 1:
        cluster.stop()
        assert "nvme.connection_moved" in cluster.get_log_path("gateway0").read_text()


def test_attachment_can_be_repeated_and_blocks_deletion_and_rollback(start_cluster):
    cluster = start_cluster(gateway_count=2)
    cluster.create_volume("vm", 16 * MIB)
    cluster.run_command("snapshot", "create", "vm", "old")
    attachment = attach_host(cluster, "vm", "--gateway", "gateway1,gateway0")
    addresses = {entry["name"]: entry["nvme_address"] for entry in cluster.query_list("gateway", "list")}
    assert attachment["portals"] == [addresses["gateway1"], addresses["gateway0"]]
    assert attach_host(cluster, "vm", host_nqn=HOST_NQN + "\r\n") == attachment
    other = attach_host(cluster, "vm", host_nqn=OTHER_HOST_NQN)
    assert [other[field] == attachment[field] for field in ("uuid", "portals", "subsystem_nqn", "dhchap_secret")] == \
        [True, True, False, False]
    assert "DHHC" not in cluster.run_command("volume", "attachments", "vm", "--json")
    assert_refused(cluster, "with other options", "volume", "attach", "vm", "--host", HOST_NQN, "--gateway", "gateway0")
    assert_refused(cluster, "/etc/nvme/hostnqn", "volume", "attach", "vm", "--host", "compute1")
    assert_refused(cluster, "IP address", "volume", "attach", "vm", "--host", HOST_NQN, "--unauthenticated-address=a")
    assert_refused(cluster, "volume detach", "volume", "delete", "vm")
    assert_refused(cluster, "volume detach", "snapshot", "rollback", "vm", "old")

    with Path(attachment) as path:
        path.write(0, NEW_BLOCK)
        cluster.restart_processes(["gateway1"])  # An interrupted connection leaves no client record.
    for _ in range(2):
        cluster.run_command("volume", "detach", "vm", "--host", HOST_NQN)
        assert list_attached_hosts(cluster) == [OTHER_HOST_NQN]
    cluster.run_command("volume", "detach", "vm", "--all")
    cluster.run_command("snapshot", "rollback", "vm", "old")
    renewed = attach_host(cluster, "vm")
    assert get_failure_status(Path, attachment) == raw_nvme.INVALID_HOST
    with Path(renewed) as path:
        assert path.read(0, BLOCK_BYTES) == bytes(BLOCK_BYTES)
        cluster.run_command("volume", "fence", "vm")
        assert path.io.wait_for_close() == b""
    assert list_attached_hosts(cluster) == [] and get_failure_status(Path, renewed) == raw_nvme.INVALID_HOST
    with Path(attach_host(cluster, "vm")):
        cluster.run_command("volume", "detach", "vm", "--host", HOST_NQN)
        cluster.run_command("volume", "delete", "vm")
    cluster.run_command("trash", "restore", "vm")
    restored = attach_host(cluster, "vm")
    with Path(restored) as path:
        cluster.run_command("volume", "delete", "vm", "--force")
        assert path.io.wait_for_close() == b""
    cluster.run_command("trash", "restore", "vm")
    assert restored["uuid"] == attachment["uuid"] and get_failure_status(Path, restored) == raw_nvme.INVALID_HOST
    assert not any(attachment["dhchap_secret"] in path.read_text() for path in cluster.directory.glob("logs/*"))


def test_attachment_ends_with_its_last_user(cluster):
    cluster.create_volume("vm", MIB)
    attachment = attach_host(cluster, "vm")
    for user in ("first", "second", "second"):
        reply = cluster.api.post("/v1/attachments/vm", {"host_nqn": HOST_NQN, "user": user})
        assert reply["subsystem_nqn"] == attachment["subsystem_nqn"]
    assert reply["users"] == ["default", "first", "second"]
    with Path(attachment) as path:
        for users in ([], ["default", "unknown"], ["first"], ["first"]):
            remove_users(cluster, users)
            path.write(0, NEW_BLOCK)
        cluster.restart_processes(list(cluster.get_pids("controller")))
        assert cluster.query_list("volume", "attachments", "vm")[0]["users"] == ["second"]
        remove_users(cluster, ["second"])
    assert list_attached_hosts(cluster) == [] and get_failure_status(Path, attachment) == raw_nvme.INVALID_HOST


def test_host_without_its_secret_or_attachment_gets_nothing(cluster):
    for name in ("vm", "foreign", "open"):
        cluster.create_volume(name, 16 * MIB)
    attachment = attach_host(cluster, "vm")
    foreign = attach_host(cluster, "foreign", host_nqn=OTHER_HOST_NQN)
    portal = attachment["portals"][0]
    nqn_prefix = attachment["subsystem_nqn"][:-36]
    for subsystem_nqn in (foreign["subsystem_nqn"], nqn_prefix + "00000002-0000-8000-8000-000000000001",
                          nqn_prefix + "00000063-0000-8000-8000-000000000001", "nqn.2014-08.org.nvmexpress.discovery"):
        assert get_failure_status(Path, attachment | {"subsystem_nqn": subsystem_nqn}) == raw_nvme.INVALID_HOST

    with Path(attachment) as path:
        path.write(0, OLD_BLOCK)
        for queue_arguments in ((), (2, path.controller_id)):
            queue = Queue(portal)
            assert queue.send_connect(attachment, *queue_arguments) & raw_nvme.AUTHENTICATION_REQUIRED_BIT
            for command in (make_io_command(READ, 0, 512), make_io_command(WRITE, 0, 512),
                            make_command(raw_nvme.IDENTIFY, 4096)):
                assert get_failure_status(queue.run_command, command) == raw_nvme.AUTHENTICATION_REQUIRED
            with pytest.raises(AuthenticationFailure):
                queue.authenticate(attachment | {"dhchap_secret": foreign["dhchap_secret"]})
            queue.send_pdu(COMMAND, make_io_command(READ, 0, 512))
            assert queue.wait_for_close() == b""
            queue.socket.close()
        assert path.read(0, BLOCK_BYTES) == OLD_BLOCK

    remote = attach_host(cluster, "open", "--unauthenticated-address", "127.0.0.2", host_nqn=OTHER_HOST_NQN)
    assert get_failure_status(Path, remote) == raw_nvme.INVALID_HOST
    local = attach_host(cluster, "open", "--unauthenticated-address", "127.0.0.1")
    with Path(local) as path:
        assert local["dhchap_secret"] == "" and path.get_size_bytes() == 16 * MIB


def test_malformed_pdus_are_refused_and_disturb_no_other_host(cluster):
    cluster.create_volume("vm", 16 * MIB)
    attachment = attach_host(cluster, "vm")
    bystander = Path(attachment)
    bystander.write(0, OLD_BLOCK)

    def encode_header(pdu_type, header_bytes, data_offset, total_bytes, flags=0):
        return struct.pack("<BBBBI", pdu_type, flags, header_bytes, data_offset, total_bytes)

    def encode_data(tag, offset, size_bytes):
        return bystander.io.encode_pdu(HOST_DATA, struct.pack("<HHII4x", 7, tag, offset, size_bytes), b"x" * size_bytes)

    for pdu, expected_error in [
            (encode_header(0x55, 72, 0, 72), 1), (encode_header(COMMAND, 8, 0, 8), 1),
            (encode_header(COMMAND, 72, 0, 0), 1), (encode_header(COMMAND, 72, 8, 512), 1),
            (encode_header(COMMAND, 72, 0, 72, flags=1), 1), (encode_header(raw_nvme.INITIALIZE, 128, 0, 128), 2),
            (encode_header(COMMAND, 72, 72, 0xffffffff), 5), (encode_header(HOST_DATA, 24, 24, 25 + MIB), 5),
            (encode_data(1, 0, 512), 4), (encode_data(0, 512, 512), 4), (encode_data(0, 0, 8192), 4)]:
        with Path(attachment) as path:
            path.io.send_pdu(COMMAND, make_io_command(WRITE, 0, BLOCK_BYTES))
            path.io.receive_transfer_request()
            path.io.socket.sendall(pdu)
            pdu_type, body, _ = path.io.receive_pdu()
            assert (pdu_type, body[0]) == (raw_nvme.TERMINATION, expected_error), pdu[:24].hex()

    with Path(attachment, has_digests=True) as path:
        for command, data, expected_status in [
                (make_io_command(WRITE, 0, 512, is_in_capsule=True), b"x" * 512, 0x4011),
                (make_io_command(READ, 0, 8 * MIB), b"", 0x4002), (make_command(READ, 1024), b"", 0x400f),
                (make_io_command(WRITE, (1 << 73) - 512, 1024), b"", 0x4080),
                (make_io_command(READ, 0, 512, namespace_id=2), b"", 0x400b),
                (make_command(raw_nvme.WRITE_ZEROES), b"", 0x4001)]:
            assert get_failure_status(path.io.run_command, command, data) == expected_status
        assert get_failure_status(path.discard, (15 * MIB, 2 * MIB)) == 0x4080
        path.io.send_pdu(COMMAND, make_io_command(WRITE, 0, BLOCK_BYTES))
        path.io.socket.sendall(path.io.encode_data(path.io.receive_transfer_request(), NEW_BLOCK)[:-4] + bytes(4))
        assert get_failure_status(path.io.finish_command) == 0x22
        assert path.read(0, BLOCK_BYTES) == OLD_BLOCK
        path.io.socket.sendall(path.io.encode_pdu(COMMAND, make_io_command(READ, 0, 512))[:-4] + bytes(4))
        assert path.io.receive_pdu()[1][0] == 3

    with Path(attachment) as path:
        path.io.socket.sendall(b"".join(path.io.encode_pdu(COMMAND, make_io_command(WRITE, MIB, 512, command_id=index))
                                        for index in range(513)))
        while (pdu := path.io.receive_pdu())[0] == raw_nvme.READY_TO_TRANSFER:
            pass
        assert (pdu[0], pdu[1][0]) == (raw_nvme.TERMINATION, 2)
    with bystander:
        assert bystander.read(0, BLOCK_BYTES) == OLD_BLOCK


@pytest.mark.parametrize("portal_index", [0, 1], ids=["owner", "forwarder"])
def test_data_that_arrives_after_a_detach_is_not_written(start_cluster, portal_index):
    cluster = start_cluster(gateway_count=2)
    cluster.create_volume("vm", 16 * MIB)
    attachment = attach_host(cluster, "vm")
    with Path(attach_host(cluster, "vm", host_nqn=OTHER_HOST_NQN)) as other, Path(attachment, portal_index) as paused:
        other.write(0, OLD_BLOCK)
        paused.io.send_pdu(COMMAND, make_io_command(WRITE, 0, BLOCK_BYTES))
        data_pdu = paused.io.encode_data(paused.io.receive_transfer_request(), NEW_BLOCK)
        cluster.run_command("volume", "detach", "vm", "--host", HOST_NQN)
        paused.io.socket.sendall(data_pdu)
        assert paused.io.wait_for_close()[22:24] != b"\0\0" and paused.admin.wait_for_close() == b""
        assert other.read(0, BLOCK_BYTES) == OLD_BLOCK
        assert get_failure_status(Path, attachment, portal_index) == raw_nvme.INVALID_HOST


def test_hosts_connect_without_controllers_and_a_silent_one_is_disconnected(start_cluster):
    cluster = start_cluster(gateway_count=2)
    cluster.create_volume("vm", 16 * MIB)
    attachment = attach_host(cluster, "vm")
    with Path(attachment) as path, Path(attachment, 1):
        path.write(0, OLD_BLOCK)
    detached = attach_host(cluster, "vm", host_nqn=OTHER_HOST_NQN)
    cluster.run_command("volume", "detach", "vm", "--host", OTHER_HOST_NQN)
    latest = attach_host(cluster, "vm", host_nqn="nqn.2026-01.test.example:latest")
    cluster.kill_processes(cluster.get_pids("controller"))
    with Path(latest, 1) as path:
        assert path.read(0, BLOCK_BYTES) == OLD_BLOCK
    assert get_failure_status(Path, detached) in (raw_nvme.INVALID_HOST, 0x181)
    queue = Queue(attachment["portals"][0])
    queue.connect(attachment, keep_alive_ms=1000)
    assert queue.wait_for_close() == b""
    queue.socket.close()
    wait_until(lambda: "nvme_keep_alive_expired" in cluster.get_log_path("gateway0").read_text() +
               cluster.get_log_path("gateway1").read_text(), "the expiry is logged")
