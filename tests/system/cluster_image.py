"""Saves a small crashed cluster as an archive, and restores one.

An image holds the disks, a snapshot of etcd, the config, the key, and `expected.json`, which describes the content.
A release that changes a format adds one:

    PYTHONPATH=. /usr/bin/python3 tests/system/cluster_image.py tests/system/images/VERSION.tar.xz
"""

import contextlib
import json
import os
import re
import struct
import sys
import tempfile
import tomllib
from pathlib import Path

from bench.fault_injection import kill_and_restart
from bench.local_cluster import (BINARY_DIRECTORY, BLOCK_BYTES, KIB, MIB, ClusterShape, LocalCluster,
                                 reserve_ports, run_local_cluster)
from support import connect_nbd, run_tool
from volume_content import hash_snapshot, hash_volume, open_volume

SHAPE = ClusterShape(machine_count=13, disks_per_machine=1, disk_size_bytes=64 * MIB, gateway_count=2)
IMAGE_DIRECTORY = Path(__file__).parent / "images"
ETCD_MEMBER_COUNT = 3
ETCD_PEER_PORT_OFFSET = 9
RECORDED_BASE_PORT = 27100  # In the image of 0.1.0.


def run_etcdctl(*arguments):
    run_tool("etcdctl", *arguments, env=os.environ | {"ETCDCTL_API": "3"})


def write_blocks(handle, offset, size_bytes, version):
    """Each block is unique and compresses well."""
    handle.pwrite(b"".join(struct.pack("<QQ", block_offset, version) * (BLOCK_BYTES // 16)
                           for block_offset in range(offset, offset + size_bytes, BLOCK_BYTES)), offset)


def write_scattered(handle, version):
    """Goes through the journal, except for the last write, which makes a short chunk."""
    for index in range(100):
        write_blocks(handle, (index * 37 + version) % 2048 * BLOCK_BYTES, BLOCK_BYTES, version)
    handle.trim(64 * KIB, version * MIB)
    write_blocks(handle, 9 * MIB, MIB, version)


def describe_content(cluster):
    """Returns the settings and the hashes of all volumes and snapshots."""
    content = {}
    for volume in cluster.query_list("volume", "list"):
        name = volume["name"]
        content[name] = {
            "size_bytes": volume["size_bytes"], "iops_limit": volume["iops_limit"],
            "export_name": volume["export_name"], "sha256": hash_volume(cluster, name),
            "snapshots": {snapshot["name"]: hash_snapshot(cluster, name, snapshot["name"])
                          for snapshot in cluster.query_list("snapshot", "list", name)}}
    content["clone"]["tls_key"] = (cluster.write_credentials("clone") / "keys.psk").read_text()
    return content


def populate_cluster(cluster):
    """Leaves every kind of stored record: both codes, snapshots, a clone, limits, credentials and a rebuilt disk."""
    for name, gateway in (("reed-solomon", "gateway0"), ("clay", "gateway1")):
        with kill_and_restart(cluster, [gateway]):
            cluster.run_command("local", "up", cluster.directory, f"--set=gateway.code={name}")
        cluster.create_volume(name, 16 * MIB)
        with open_volume(cluster, name, gateway) as handle:
            write_blocks(handle, 0, 8 * MIB, 1)
            write_scattered(handle, 2)
            cluster.run_command("snapshot", "create", name, "first")
            write_scattered(handle, 3)
    cluster.run_command("volume", "clone", "clay", "first", "clone")
    cluster.run_command("volume", "resize", "clone", "--size", 20 * MIB)
    cluster.run_command("volume", "limit", "clone", "--iops", 5000)
    cluster.create_volume("empty", 4 * MIB)
    cluster.inject_fault(min(cluster.get_disks()), "fail")
    cluster.wait_for_health("degraded")
    cluster.wait_for_health("ok")


def save_image(cluster, image_path):
    populate_cluster(cluster)
    handles = [connect_nbd(cluster.get_uri(name, gateway))
               for name, gateway in (("clone", "gateway0"), ("clay", "gateway1"))]
    for handle in handles:  # The volumes stay attached, so that these writes are only in the journals.
        write_scattered(handle, 4)
    (cluster.directory / "expected.json").write_text(json.dumps(describe_content(cluster), indent=2) + "\n")
    for role in ("gateway", "controller", "node"):
        cluster.kill_processes(cluster.get_pids(role))
    endpoint = cluster.cluster_settings["etcd_endpoints"][0]
    run_etcdctl("--endpoints", endpoint, "snapshot", "save", cluster.directory / "etcd.db")
    disk_paths = sorted(path.relative_to(cluster.directory) for path in cluster.directory.glob("node*/disk*"))
    run_tool("tar", "--create", "--sparse", "--xz", "--file", image_path, "--directory", cluster.directory,
             "--owner=0", "--group=0", "expected.json", "strew.toml", "cluster.key", "etcd.db", *disk_paths)


@contextlib.contextmanager
def reserve_restored_ports():
    """Yields a base port other than the image's.

    All restored copies of an image have its key, and their controllers first use the node addresses that it records. A
    copy on those ports would receive the control state of the others.
    """
    with reserve_ports(SHAPE.count_ports()) as first_port, reserve_ports(SHAPE.count_ports()) as second_port:
        yield second_port if first_port == RECORDED_BASE_PORT else first_port


def restore_image(image_path, binary, directory, base_port):
    """Returns the cluster, which is not started and uses the ports from `base_port`."""
    directory.mkdir()
    run_tool("tar", "--extract", "--no-same-owner", "--file", image_path, "--directory", directory)
    cluster = LocalCluster(binary, directory, SHAPE, base_port)
    config_text = cluster.config_path.read_text()
    port_shift = base_port - tomllib.loads(config_text)["local"]["base_port"]
    cluster.config_path.write_text(re.sub(r"(127\.0\.0\.1:|base_port = )(\d+)",
                                          lambda match: f"{match[1]}{int(match[2]) + port_shift}", config_text))
    peer_urls = {f"etcd{index}": f"http://127.0.0.1:{base_port + ETCD_PEER_PORT_OFFSET + index}"
                 for index in range(ETCD_MEMBER_COUNT)}
    for member, url in peer_urls.items():
        run_etcdctl("snapshot", "restore", directory / "etcd.db", "--name", member, "--data-dir", directory / member,
                    "--initial-cluster", ",".join(f"{name}={peer_url}" for name, peer_url in peer_urls.items()),
                    "--initial-advertise-peer-urls", url)
    return cluster


@contextlib.contextmanager
def run_restored_image(name, binary, directory):
    """Yields the cluster of images/NAME.tar.xz, which is not started, and stops it afterwards."""
    with reserve_restored_ports() as base_port:
        cluster = restore_image(IMAGE_DIRECTORY / f"{name}.tar.xz", binary, directory, base_port)
        try:
            yield cluster
        finally:
            cluster.stop()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as parent, \
            run_local_cluster(BINARY_DIRECTORY / "strew", Path(parent) / "cluster", SHAPE) as new_cluster:
        save_image(new_cluster, Path(sys.argv[1]).resolve())
