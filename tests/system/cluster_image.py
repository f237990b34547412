"""Saves a small crashed cluster as an archive, and restores one.

An image holds the disks, a snapshot of etcd, the config, the key, the state directories (from f58c9f2 on),
and `expected.json`, which describes the content. From c5f1590 on, `records.json` describes a tenant, its token, an
attachment and a trash entry.
A release that changes a format adds one:

    PYTHONPATH=. /usr/bin/python3 tests/system/cluster_image.py tests/system/images/VERSION.tar.xz
"""

import contextlib
import hashlib
import json
import os
import re
import signal
import struct
import sys
import tempfile
import tomllib
from pathlib import Path

from bench.fault_injection import kill_and_restart, partition_network
from bench.local_cluster import (BINARY_DIRECTORY, BLOCK_BYTES, KIB, MIB, ClusterShape, LocalCluster,
                                 reserve_ports, wait_until)
from support import connect_nbd, run_tool
from volume_content import hash_snapshot, hash_volume, open_volume

SHAPE = ClusterShape(machine_count=13, disks_per_machine=1, disk_size_bytes=64 * MIB, gateway_count=2)
IMAGE_DIRECTORY = Path(__file__).parent / "images"
ETCD_MEMBER_COUNT = 3
ETCD_PEER_PORT_OFFSET = 9
RECORDED_BASE_PORT = 27100  # In the image of 0.1.0.
SAVED_BASE_PORT = 9000  # No test cluster has it, or the 19000 of the images before c5f1590.
# They hold the same data. The parent has a snapshot, of which UNDECIDED_CLONE is a clone. In the image of df37df9 that
# snapshot has undecided blocks too. Later releases refuse to take such a snapshot.
UNDECIDED_VOLUMES = ["undecided-attached", "undecided-detached", "undecided-parent"]
UNDECIDED_CLONE = "undecided-clone"
HOST_NQN = "nqn.2026-01.test.strew:image"


def run_etcdctl(*arguments):
    run_tool("etcdctl", *arguments, env=os.environ | {"ETCDCTL_API": "3"})


def make_blocks(offset, size_bytes, version):
    """Each block is unique and compresses well."""
    return b"".join(struct.pack("<QQ", block_offset, version) * (BLOCK_BYTES // 16)
                    for block_offset in range(offset, offset + size_bytes, BLOCK_BYTES))


def write_blocks(handle, offset, size_bytes, version):
    handle.pwrite(make_blocks(offset, size_bytes, version), offset)


def write_scattered(handle, version):
    """Goes through the journal, except for the last write, which makes a short chunk."""
    for index in range(40):
        write_blocks(handle, (index * 37 + version) % 2048 * BLOCK_BYTES, BLOCK_BYTES, version)
    handle.trim(64 * KIB, version * MIB)
    write_blocks(handle, 9 * MIB, 512 * KIB, version)


def describe_content(cluster, excluded_volumes=()):
    """Returns the settings and the hashes of all volumes and snapshots."""
    content = {}
    for volume in cluster.query_list("volume", "list"):
        name = volume["name"]
        if name in excluded_volumes:
            continue
        content[name] = {
            "size_bytes": volume["size_bytes"], "iops_limit": volume["iops_limit"],
            "export_name": volume["export_name"], "sha256": hash_volume(cluster, name),
            "snapshots": {snapshot["name"]: hash_snapshot(cluster, name, snapshot["name"])
                          for snapshot in cluster.query_list("snapshot", "list", name)}}
    content["clone"]["tls_key"] = (cluster.write_credentials("clone") / "keys.psk").read_text()
    return content


def read_expected_content(cluster):
    return json.loads((cluster.directory / "expected.json").read_text())


def replace_disk(cluster, node):
    with kill_and_restart(cluster, [node]):
        (cluster.directory / node / "disk0").unlink()


def populate_cluster(cluster):
    """Leaves every kind of stored record: both codes, snapshots, a clone, limits, credentials and a rebuilt disk."""
    for name, gateway in (("reed-solomon", "gateway0"), ("clay", "gateway1")):
        with kill_and_restart(cluster, [gateway]):
            cluster.run_command("local", "up", cluster.directory, f"--set=gateway.code={name}")
        cluster.create_volume(name, 16 * MIB)
        with open_volume(cluster, name, gateway) as handle:
            # Encrypted data does not compress, so only the default code gets a full chunk.
            write_blocks(handle, 0, 4 * MIB if name == "clay" else 512 * KIB, 1)
            write_scattered(handle, 2)
            cluster.run_command("snapshot", "create", name, "first")
            write_scattered(handle, 3)
    cluster.run_command("volume", "clone", "clay", "first", "clone")
    cluster.run_command("volume", "resize", "clone", "--size", 20 * MIB)
    cluster.run_command("volume", "limit", "clone", "--iops", 5000)
    cluster.create_volume("empty", 4 * MIB)
    replace_disk(cluster, "node12")
    wait_until(lambda: cluster.get_status()["disk_counts"]["failed"] == 1, "the former disk has failed")
    cluster.wait_for_health("ok")


def store_access_records(cluster):
    """Leaves a tenant with a token and an NVMe attachment, and a trash entry with a snapshot."""
    cluster.run_command("tenant", "create", "acme", "--size", "1G")
    cluster.run_command("volume", "create", "attached", "--size", MIB, "--tenant", "acme")
    attachment = cluster.query_object("volume", "attach", "attached", "--host", HOST_NQN)
    token = cluster.run_command("token", "create", "portal", "--role", "volumes", "--tenant", "acme").strip()
    cluster.create_volume("deleted", MIB)
    with open_volume(cluster, "deleted") as handle:
        write_blocks(handle, 0, 128 * KIB, 1)
        cluster.run_command("snapshot", "create", "deleted", "first")
        write_blocks(handle, 0, 64 * KIB, 2)
    records = {"token": token, "attachment": attachment, "deleted_sha256": hash_volume(cluster, "deleted"),
               "deleted_snapshot_sha256": hash_snapshot(cluster, "deleted", "first")}
    cluster.run_command("volume", "delete", "deleted")
    (cluster.directory / "records.json").write_text(json.dumps(records, indent=2) + "\n")


def store_undecided_roots(cluster):
    """Leaves 3 nodes down, with 3 of the 10 slices of acknowledged writes. Returns the content of their volumes."""
    def count_undecided_volumes():
        return sum(loss["undecided_bytes"] > 0 for loss in cluster.api.get("/v1/losses"))

    content = bytearray(make_blocks(0, 512 * KIB, 1).ljust(MIB - BLOCK_BYTES, b"\0")
                        + make_blocks(MIB - BLOCK_BYTES, BLOCK_BYTES, 1))
    handles = [connect_nbd(cluster.create_volume(name, MIB, "gateway0")) for name in UNDECIDED_VOLUMES]
    for handle in handles:
        write_blocks(handle, 0, 512 * KIB, 1)
        write_blocks(handle, MIB - BLOCK_BYTES, BLOCK_BYTES, 1)
    cluster.run_command("snapshot", "create", "undecided-parent", "first")
    cluster.run_command("volume", "clone", "undecided-parent", "first", UNDECIDED_CLONE)
    snapshot_digest = hashlib.sha256(content).hexdigest()
    cluster.wait_for_health("ok")
    with partition_network(cluster, ["gateway0"], ["node0", "node1", "node2"]):
        for offset, size_bytes in ((512 * KIB, BLOCK_BYTES), (0, 128 * KIB), (256 * KIB, BLOCK_BYTES)):
            content[offset:offset + size_bytes] = make_blocks(offset, size_bytes, 2)
            for handle in handles:
                write_blocks(handle, offset, size_bytes, 2)
        cluster.kill_processes(["gateway0", "node3", "node4", "node5"])
    wait_until(lambda: count_undecided_volumes() == len(UNDECIDED_VOLUMES), "the volumes have undecided blocks")
    for name in UNDECIDED_VOLUMES:  # A write waits for the adoption.
        with open_volume(cluster, name, "gateway1") as handle:
            write_blocks(handle, MIB - BLOCK_BYTES, BLOCK_BYTES, 1)
    cluster.end_processes(["gateway1"], signal.SIGTERM)  # This moves the roots to the control state.
    cluster.start_processes(["gateway0", "gateway1"])
    wait_until(lambda: all(gateway["is_up"] for gateway in cluster.api.get("/v1/gateways")), "gateways are up")
    digest = hashlib.sha256(content).hexdigest()
    return {name: {"size_bytes": MIB, "iops_limit": volume["iops_limit"], "export_name": volume["export_name"],
                   "sha256": snapshot_digest if name == UNDECIDED_CLONE else digest,
                   "snapshots": {"first": snapshot_digest} if name == "undecided-parent" else {}}
            for volume in cluster.query_list("volume", "list")
            if (name := volume["name"]) in (*UNDECIDED_VOLUMES, UNDECIDED_CLONE)}


def crash_during_rebuild(cluster):
    def get_rebuilt_bytes():
        return sum(disk["repair_written_bytes"] for disk in cluster.api.get("/v1/disks"))

    cluster.start_processes(["node3", "node4", "node5"])
    wait_until(lambda: cluster.get_status()["disk_counts"]["up"] == SHAPE.machine_count, "the disks are up")
    cluster.set_throttle(128 * KIB, 0)
    replace_disk(cluster, "node11")
    wait_until(lambda: cluster.get_status()["disk_counts"]["failed"] == 2, "the former disk has failed")
    initial_bytes = get_rebuilt_bytes()
    wait_until(lambda: get_rebuilt_bytes() > initial_bytes + 512 * KIB, "the rebuild has written fragments")
    print(cluster.try_command("status").stdout)
    assert cluster.api.get("/v1/repair")["state"] != "idle"
    cluster.kill_processes([*cluster.get_pids("controller"), *cluster.get_pids("node")])


def save_image(cluster, image_path):
    populate_cluster(cluster)
    store_access_records(cluster)
    content = store_undecided_roots(cluster)
    handles = {name: connect_nbd(cluster.get_uri(name, gateway))
               for name, gateway in (("clone", "gateway0"), ("clay", "gateway1"), ("undecided-attached", "gateway1"))}
    # The volumes stay attached, so that these writes are only in the journals.
    write_scattered(handles["clone"], 4)
    write_scattered(handles["clay"], 4)
    write_blocks(handles["undecided-attached"], MIB - BLOCK_BYTES, BLOCK_BYTES, 1)
    content |= describe_content(cluster, excluded_volumes=content)
    (cluster.directory / "expected.json").write_text(json.dumps(content, indent=2) + "\n")
    print(cluster.run_command("volume", "list"), cluster.run_command("loss", "list"))
    cluster.kill_processes(cluster.get_pids("gateway"))
    crash_during_rebuild(cluster)
    endpoint = cluster.cluster_settings["etcd_endpoints"][0]
    run_etcdctl("--endpoints", endpoint, "snapshot", "save", cluster.directory / "etcd.db")
    disk_paths = sorted(path.relative_to(cluster.directory) for path in cluster.directory.glob("node*/disk*"))
    state_paths = [path.relative_to(cluster.directory) for role in ("gateway", "controller")
                   for path in sorted(cluster.directory.glob(f"{role}*/**/*")) if path.is_file()]
    run_tool("tar", "--create", "--sparse", "--use-compress-program=xz -9", "--file", image_path,
             "--directory", cluster.directory, "--owner=0", "--group=0", "expected.json", "records.json", "strew.toml",
             "cluster.key", "etcd.db", *disk_paths, *state_paths)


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
    with tempfile.TemporaryDirectory() as parent:
        new_cluster = LocalCluster(BINARY_DIRECTORY / "strew", Path(parent) / "cluster", SHAPE, SAVED_BASE_PORT)
        try:
            new_cluster.start()
            save_image(new_cluster, Path(sys.argv[1]).resolve())
        finally:
            new_cluster.stop()
