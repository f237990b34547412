"""Cinder's records and the cluster agree after concurrent and failed calls."""

import contextlib
import os
import sqlite3
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from cinder_service import FaultInjectingProxy, run_cinder
from test_cinder import create_volume_type, get_settings, read_data

from bench.local_cluster import GIB, MIB, wait_until
from known_defect import assert_promise, mark_known_defect
from volume_content import open_volume

FIRST_CONNECTOR, SECOND_CONNECTOR = ({"nqn": f"nqn.2027-01.test:{host}", "host": host} for host in ("first", "second"))
TIMEOUT_SECONDS = 120


def list_subsystems(cluster, volume):
    return {entry["subsystem_nqn"] for entry in cluster.query_list("volume", "attachments", f"volume-{volume}")}


def reserve_attachment(cinder, volume):
    return cinder.send_request("POST", "/attachments", {"attachment": {"volume_uuid": volume}})["attachment"]["id"]


def update_attachment(cinder, attachment, connector):
    return cinder.try_request("PUT", f"/attachments/{attachment}", {"attachment": {"connector": connector}})


def delete_attachment(cinder, attachment):
    cinder.send_request("DELETE", f"/attachments/{attachment}")


def create_multiattach_volume(cinder):
    request = {"volume_type": {"name": str(uuid.uuid4()), "extra_specs": {"multiattach": "<is> True"}}}
    volume_type = cinder.send_request("POST", "/types", request)["volume_type"]["id"]
    return cinder.create_object("volume", size=1, volume_type=volume_type)


def synchronize_two_requests(proxy, expected_method, path_part):
    barrier = threading.Barrier(2, timeout=TIMEOUT_SECONDS)

    def wait_for_other_request(method, path):
        if method == expected_method and path_part in path and barrier.wait() == 0:
            proxy.clear_faults()

    proxy.on_request = wait_for_other_request


def start_partition_after_commit(proxy, path_part):
    """The next POST to such a path commits. It and all later requests get 503."""
    def lose_reply(method, path):
        if method == "POST" and path_part in path:
            proxy.on_request = lambda *_: True
            return True

    proxy.on_reply = lose_reply


def check_concurrent_detaches(cluster, cinder, proxy):
    volume = create_multiattach_volume(cinder)
    attachments = [cinder.attach_volume(volume, FIRST_CONNECTOR)[0] for _ in range(2)]
    synchronize_two_requests(proxy, "DELETE", "/attachments/")
    with ThreadPoolExecutor(2) as executor:
        list(executor.map(delete_attachment, [cinder] * 2, attachments))
    assert list_subsystems(cluster, volume) == set()


def check_detach_during_attach(cluster, cinder, proxy):
    volume = create_multiattach_volume(cinder)
    first_attachment, connection_info = cinder.attach_volume(volume, FIRST_CONNECTOR)
    second_attachment = reserve_attachment(cinder, volume)
    proxy.on_reply = lambda method, path: method == "POST" and delete_attachment(cinder, first_attachment)
    assert update_attachment(cinder, second_attachment, FIRST_CONNECTOR)[0] == 200
    assert list_subsystems(cluster, volume) == {connection_info["target_nqn"]}
    delete_attachment(cinder, second_attachment)
    assert list_subsystems(cluster, volume) == set()


def check_updated_attachment(cluster, cinder, proxy):
    volume = cinder.create_object("volume", size=1)
    attachment, _ = cinder.attach_volume(volume, FIRST_CONNECTOR)
    for connector in (FIRST_CONNECTOR, SECOND_CONNECTOR):
        assert update_attachment(cinder, attachment, connector)[0] == 200
    delete_attachment(cinder, attachment)
    assert list_subsystems(cluster, volume) == set()


def check_temporary_connection_and_forced_detach(cluster, cinder, proxy):
    volume = cinder.create_object("volume", size=1)
    attachment, connection_info = cinder.attach_volume(volume, FIRST_CONNECTOR)
    for action in ("os-initialize_connection", "os-terminate_connection"):
        cinder.run_action(volume, action, "in-use", connector=FIRST_CONNECTOR)
    assert list_subsystems(cluster, volume) == {connection_info["target_nqn"]}
    cinder.run_action(volume, "os-force_detach", attachment_id=attachment, connector=FIRST_CONNECTOR)
    assert list_subsystems(cluster, volume) == set()


def check_detach_after_refresh(cluster, cinder, proxy):
    volume = create_multiattach_volume(cinder)

    def force_detach(attachment):
        cinder.run_action(volume, "os-force_detach", attachment_id=attachment, connector=FIRST_CONNECTOR)

    def terminate_and_detach(attachment):
        cinder.run_action(volume, "os-terminate_connection", "in-use", connector=FIRST_CONNECTOR)
        cinder.run_action(volume, "os-detach", attachment_id=attachment)

    def delete_during_reservation(attachment):
        reserved_attachment = reserve_attachment(cinder, volume)
        delete_attachment(cinder, attachment)
        delete_attachment(cinder, reserved_attachment)

    for detach_host in (force_detach, terminate_and_detach, delete_during_reservation):
        attachment, _ = cinder.attach_volume(volume, FIRST_CONNECTOR)
        cinder.run_action(volume, "os-initialize_connection", "in-use", connector=FIRST_CONNECTOR)
        detach_host(attachment)
        assert list_subsystems(cluster, volume) == set(), detach_host.__name__

    # The deletion of an attachment does not complete the pending detach of another host.
    other_attachment, other_info = cinder.attach_volume(volume, SECOND_CONNECTOR)
    for action in ("os-initialize_connection", "os-terminate_connection"):
        cinder.run_action(volume, action, "in-use", connector=SECOND_CONNECTOR)
    attachment, _ = cinder.attach_volume(volume, FIRST_CONNECTOR)
    cinder.run_action(volume, "os-initialize_connection", "in-use", connector=FIRST_CONNECTOR)
    delete_attachment(cinder, attachment)
    assert list_subsystems(cluster, volume) == {other_info["target_nqn"]}
    delete_attachment(cinder, other_attachment)
    assert list_subsystems(cluster, volume) == set()


def make_temporary_connection(cinder, volume, connector):
    for action in ("os-initialize_connection", "os-terminate_connection"):
        cinder.run_action(volume, action, "in-use", connector=connector)


def check_update_after_refresh(cluster, cinder, proxy):
    volume = cinder.create_object("volume", size=1)
    for is_forced in (False, True):
        attachment, _ = cinder.attach_volume(volume, FIRST_CONNECTOR)
        cinder.run_action(volume, "os-initialize_connection", "in-use", connector=FIRST_CONNECTOR)
        assert update_attachment(cinder, attachment, SECOND_CONNECTOR)[0] == 200
        if is_forced:
            cinder.send_request("POST", f"/volumes/{volume}/action",
                                {"os-initialize_connection": {"connector": SECOND_CONNECTOR}})
            cinder.run_action(volume, "os-force_detach", attachment_id=attachment, connector=SECOND_CONNECTOR)
        else:
            delete_attachment(cinder, attachment)
        assert list_subsystems(cluster, volume) == set()


def check_calls_after_temporary_connection(cluster, cinder, proxy):
    volume = create_multiattach_volume(cinder)
    attachment, connection_info = cinder.attach_volume(volume, FIRST_CONNECTOR)
    make_temporary_connection(cinder, volume, FIRST_CONNECTOR)
    cinder.run_action(volume, "os-terminate_connection", "in-use", connector=FIRST_CONNECTOR)
    assert list_subsystems(cluster, volume) == {connection_info["target_nqn"]}, "a repeated os-terminate_connection"

    failed_attachment = reserve_attachment(cinder, volume)
    assert update_attachment(cinder, failed_attachment, {"nqn": "invalid", "host": "second"})[0] == 500
    delete_attachment(cinder, failed_attachment)
    assert list_subsystems(cluster, volume) == {connection_info["target_nqn"]}, "a failed attach of another host"

    cinder.run_action(volume, "os-detach", attachment_id=attachment)
    assert list_subsystems(cluster, volume) == set()


def check_failed_attach(cluster, cinder, proxy):
    volume = cinder.create_object("volume", size=1)
    attachment = reserve_attachment(cinder, volume)
    proxy.on_reply = lambda method, path: method == "POST"
    assert update_attachment(cinder, attachment, FIRST_CONNECTOR)[0] == 500
    assert list_subsystems(cluster, volume) == set()

    start_partition_after_commit(proxy, "/attachments/")
    assert update_attachment(cinder, attachment, FIRST_CONNECTOR)[0] == 500
    proxy.clear_faults()
    assert len(list_subsystems(cluster, volume)) == 1
    delete_attachment(cinder, attachment)
    cinder.delete_object("volume", volume)


def manage_volume(cinder, source_name):
    request = {"volume": {"host": "test@strew#strew", "ref": {"source-name": source_name}}}
    return cinder.send_request("POST", "/manageable_volumes", request)["volume"]["id"]


def check_failed_manage(cluster, cinder, proxy):
    cluster.create_volume("source", 1000 * MIB)
    data = os.urandom(MIB)
    with open_volume(cluster, "source") as handle:
        handle.pwrite(data, 0)

    def fail_manage():
        start_partition_after_commit(proxy, "/rename")
        volume = cinder.wait_for_status("volume", manage_volume(cinder, "source"), "error")
        proxy.clear_faults()
        return volume

    def delete_failed_record(volume):
        cinder.send_request("DELETE", f"/volumes/{volume}")
        wait_until(lambda: cinder.try_request("GET", f"/volumes/{volume}")[0] == 404, "the record is deleted", 300)

    delete_failed_record(fail_manage())
    assert cluster.query_object("volume", "show", "source")["size_bytes"] == 1000 * MIB
    failed_volume = fail_manage()
    volume = cinder.wait_for_status("volume", manage_volume(cinder, "source"))
    delete_failed_record(failed_volume)
    assert read_data(cluster, volume) == data
    cinder.delete_object("volume", volume)
    assert f"volume-{volume}" in cluster.run_command("trash", "list")


def check_concurrent_manages(cluster, cinder, proxy):
    cluster.create_volume("contended", GIB)
    synchronize_two_requests(proxy, "POST", "/rename")
    volumes = [manage_volume(cinder, "contended") for _ in range(2)]
    statuses = {cinder.wait_for_final_status("volume", volume): volume for volume in volumes}
    assert statuses.keys() == {"available", "error"}
    assert get_settings(cluster, statuses["available"])[0] == 1


def check_manage_of_migrated_volume(cluster, cinder, proxy):
    volume = cinder.create_object("volume", size=1)
    name_id = str(uuid.uuid4())
    cluster.run_command("volume", "rename", f"volume-{volume}", f"volume-{name_id}")
    # A migration between two backends leaves this record.
    with contextlib.closing(sqlite3.connect(cluster.directory.parent / "cinder/cinder.db", 60)) as database, database:
        database.execute("UPDATE volumes SET _name_id = ? WHERE id = ?", (name_id, volume))
    cinder.wait_for_status("volume", manage_volume(cinder, f"volume-{name_id}"), "error")
    assert get_settings(cluster, name_id)[0] == 1


def check_limits_outside_the_range(cluster, cinder, proxy):
    volume_type = create_volume_type(cinder, total_iops_sec_per_gb="3", total_bytes_sec=str(2048 * GIB))
    assert get_settings(cluster, cinder.create_object("volume", size=1, volume_type=volume_type)) == (1, 10, 1024 * GIB)


@pytest.mark.parametrize("checks", [
    pytest.param([check_concurrent_detaches, check_detach_during_attach, check_updated_attachment,
                  check_temporary_connection_and_forced_detach, check_detach_after_refresh, check_failed_attach],
                 id="attach"),
    pytest.param([check_update_after_refresh, check_calls_after_temporary_connection], id="refresh"),
    pytest.param([check_failed_manage, check_concurrent_manages, check_manage_of_migrated_volume,
                  check_limits_outside_the_range], id="manage")])
def test_cluster_agrees_with_the_records(start_cluster, checks):
    """The checks share one Cinder, because its start takes longer than they do."""
    cluster = start_cluster(disk_size_bytes=GIB)
    with FaultInjectingProxy(cluster) as proxy, run_cinder(cluster, [proxy.url], strew_api_timeout=1) as cinder:
        for check in checks:
            check(cluster, cinder, proxy)
            proxy.clear_faults()


def check_refresh_during_reservation(cluster, cinder):
    volume = create_multiattach_volume(cinder)
    attachments = [cinder.attach_volume(volume, FIRST_CONNECTOR)[0], reserve_attachment(cinder, volume)]
    cinder.send_request("POST", f"/volumes/{volume}/action",
                        {"os-initialize_connection": {"connector": FIRST_CONNECTOR}})
    for attachment in attachments:
        delete_attachment(cinder, attachment)
    assert_promise(not list_subsystems(cluster, volume), "a host is attached to a volume without records")


@pytest.mark.long
@mark_known_defect("Cinder does not tell the driver which record a connection belongs to")
@pytest.mark.parametrize("check", [check_refresh_during_reservation])
def test_cluster_agrees_with_the_records_after_ambiguous_calls(start_cluster, check):
    cluster = start_cluster(disk_size_bytes=GIB)
    with FaultInjectingProxy(cluster) as proxy, run_cinder(cluster, [proxy.url]) as cinder:
        check(cluster, cinder)
