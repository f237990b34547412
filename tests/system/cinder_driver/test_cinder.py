"""Debian's Cinder manages and attaches volumes through the packaged driver."""

import os
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from cinder_service import ReplyLosingProxy, run_cinder

from bench.local_cluster import GIB, MIB, wait_until
from inspection import wait_for_free_disks
from raw_nvme import WRITE, CommandFailure, Path, attach_host, make_io_command
from volume_content import open_volume


def write_data(cluster, volume):
    data = os.urandom(MIB)
    with open_volume(cluster, f"volume-{volume}") as handle:
        handle.pwrite(data, 0)
    return data


def read_data(cluster, volume):
    with open_volume(cluster, f"volume-{volume}") as handle:
        return handle.pread(MIB, 0)


def get_settings(cluster, volume):
    description = cluster.query_object("volume", "show", f"volume-{volume}")
    return description["size_bytes"] / GIB, description["iops_limit"], description["bandwidth_limit_bytes"]


def create_volume_type(cinder, **qos_specs):
    name = str(uuid.uuid4())
    volume_type = cinder.send_request("POST", "/types", {"volume_type": {"name": name}})["volume_type"]["id"]
    qos = cinder.send_request("POST", "/qos-specs", {"qos_specs": {"name": name, **qos_specs}})["qos_specs"]["id"]
    cinder.send_request("GET", f"/qos-specs/{qos}/associate?vol_type_id={volume_type}")
    return volume_type


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(disk_size_bytes=GIB, gateway_count=2)


def test_each_call_succeeds_once_although_its_first_reply_is_lost(cluster):
    with ReplyLosingProxy(cluster) as proxy, run_cinder(cluster, [proxy.url]) as cinder:
        limited_type = create_volume_type(cinder, total_iops_sec_per_gb="1000", total_bytes_sec=str(100 * MIB))
        source = cinder.create_object("volume", size=1, volume_type=limited_type)
        assert get_settings(cluster, source) == (1, 1000, 100 * MIB)
        old_data = write_data(cluster, source)
        snapshot = cinder.create_object("snapshot", volume_id=source)
        new_data = write_data(cluster, source)
        restored = cinder.create_object("volume", size=2, snapshot_id=snapshot)
        clone = cinder.create_object("volume", size=1, source_volid=source)
        cinder.run_action(clone, "os-extend", new_size=3)
        assert [get_settings(cluster, volume)[:2] for volume in (restored, clone)] == [(2, 2000), (3, 3000)]
        front_end_type = create_volume_type(cinder, consumer="front-end", total_iops_sec="50")
        cinder.run_action(clone, "os-retype", new_type=front_end_type)
        assert get_settings(cluster, clone) == (3, None, None)
        cinder.run_action(source, "revert", snapshot_id=snapshot)
        assert read_data(cluster, source) == old_data

        with open_volume(cluster, f"volume-{clone}"):
            cinder.delete_object("volume", clone, expected_status="available")
        cinder.delete_object("snapshot", snapshot)
        cinder.delete_object("volume", source)
        cluster.run_command("trash", "purge", f"volume-{source}")
        assert (read_data(cluster, restored), read_data(cluster, clone)) == (old_data, new_data)

        cinder.delete_object("volume", clone)
        cluster.run_command("trash", "restore", f"volume-{clone}", "--as", "rescued")
        reference = {"host": "test@strew#strew", "ref": {"source-name": "rescued"}}
        managed = cinder.send_request("POST", "/manageable_volumes", {"volume": reference})["volume"]["id"]
        assert read_data(cluster, cinder.wait_for_status("volume", managed)) == new_data
        for volume in (restored, managed):
            cinder.delete_object("volume", volume)
        assert len(proxy.lost_requests) >= 15
    assert cluster.query_list("volume", "list") == []
    cluster.run_command("trash", "purge", "--all")
    assert cluster.query_list("trash", "list", "--all") == []
    wait_for_free_disks(cluster)


def connect_host(host, connection_info):
    """The host has its secret from the manual's step, and all else from Cinder."""
    assert connection_info["driver_volume_type"] == "nvmeof" and "DHHC" not in str(connection_info)
    portals = [f"{address}:{port}" for address, port, _ in connection_info["portals"]]
    return Path(host | {"subsystem_nqn": connection_info["target_nqn"], "portals": portals})


def assert_detached(path):
    with pytest.raises((CommandFailure, ConnectionError)):
        path.io.run_command(make_io_command(WRITE, 0, 4096), bytes(4096))


def test_volume_migrates_between_two_hosts_grows_and_is_detached_by_force(cluster):
    cluster.create_volume("enrollment", MIB)
    hosts = [attach_host(cluster, "enrollment", host_nqn=f"nqn.2027-01.test:compute{index}") for index in range(2)]
    cluster.run_command("volume", "delete", "enrollment", "--force", "--permanent")
    connectors = [{"nqn": host["host_nqn"], "host": f"compute{index}"} for index, host in enumerate(hosts)]
    block = os.urandom(4096)
    with ReplyLosingProxy(cluster) as proxy, run_cinder(cluster, [proxy.url]) as cinder:
        volume_type = cinder.send_request(
            "POST", "/types", {"volume_type": {"name": "shared", "extra_specs": {"multiattach": "<is> True"}}})
        volume = cinder.create_object("volume", size=1, volume_type=volume_type["volume_type"]["id"])
        source_id, source_info = cinder.attach_volume(volume, connectors[0])
        second_guest_id, _ = cinder.attach_volume(volume, connectors[0])
        _, destination_info = cinder.attach_volume(volume, connectors[1])
        assert source_info["vol_uuid"] == destination_info["vol_uuid"] and len(source_info["portals"]) == 2
        with connect_host(hosts[0], source_info) as source, connect_host(hosts[1], destination_info) as destination:
            cinder.send_request("DELETE", f"/attachments/{second_guest_id}")
            source.write(0, block)
            cinder.send_request("DELETE", f"/attachments/{source_id}")
            assert_detached(source)
            assert destination.read(0, 4096) == block
            cinder.run_action(volume, "os-extend", "in-use", new_size=2)
            wait_until(lambda: destination.get_size_bytes() == 2 * GIB, "the host sees the new size")
            cinder.run_action(volume, "os-force_detach")
            assert_detached(destination)
        assert read_data(cluster, volume)[:4096] == block
        assert cinder.try_request("POST", f"/volumes/{volume}/action",
                                  {"os-initialize_connection": {"connector": {"initiator": "iqn.test"}}})[0] == 400
        cinder.delete_object("volume", volume)


def test_volumes_from_one_image_over_https_outlast_changes_of_leader_and_the_limit_of_snapshots(start_cluster):
    cluster = start_cluster(disk_size_bytes=GIB, settings=["cluster.encryption=always"])
    api_urls = [f"https://{address}" for address in cluster.cluster_settings["api_addresses"]]
    with run_cinder(cluster, api_urls, strew_api_timeout=200) as cinder, ThreadPoolExecutor(1) as executor:
        [pool] = cinder.send_request("GET", "/scheduler-stats/get_pools?detail=true")["pools"]
        assert 7 < pool["capabilities"]["free_capacity_gb"] <= pool["capabilities"]["total_capacity_gb"] <= 8
        image = cinder.create_object("volume", size=1)
        data = write_data(cluster, image)
        clones = []
        for _ in range(3):
            restart = executor.submit(cluster.restart_processes, [cluster.get_status()["leader"]])
            request = {"volume": {"size": 1, "imageRef": image}}
            batch = [cinder.send_request("POST", "/volumes", request)["volume"]["id"] for _ in range(35)]
            clones += [cinder.wait_for_status("volume", clone) for clone in batch]
            restart.result()
        cinder.create_object("snapshot", volume_id=image)
        assert cluster.get_status()["volume_count"] == 106
        assert all(read_data(cluster, clone) == data for clone in clones[::13])
