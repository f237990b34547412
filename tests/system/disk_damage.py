"""Copies, corrupts and destroys the disk files of a local cluster."""

import os

from bench.fault_injection import pause_processes
from cluster_control import run_until_success
from disk_decryption import read_decrypted_disk
from support import run_tool


def get_disk_path(cluster, node):
    return cluster.directory / node / "disk0"


def copy_disk(source_path, destination_path):
    run_tool("cp", "--sparse=always", source_path, destination_path)


def save_disk_copies(cluster, nodes):
    with pause_processes(cluster, nodes):
        for path in (get_disk_path(cluster, node) for node in nodes):
            copy_disk(path, path.with_suffix(".copy"))


def restore_disk_copies(cluster, nodes):
    """The nodes must be stopped."""
    for path in (get_disk_path(cluster, node) for node in nodes):
        path.with_suffix(".copy").replace(path)


def corrupt_data(disk_path, data):
    """Flips a bit of the ciphertext of each occurrence of `data` in the file's chunks, and returns their number."""
    content, match_count, offset = read_decrypted_disk(disk_path), 0, -1
    with disk_path.open("r+b") as disk:
        while (offset := content.find(data, offset + 1)) >= 0:
            os.pwrite(disk.fileno(), bytes([os.pread(disk.fileno(), 1, offset)[0] ^ 1]), offset)
            match_count += 1
    return match_count


def remove_disks(cluster, disks):
    for disk in disks:
        run_until_success(cluster, "disk", "remove", disk["id"], "--force")


def list_machine_disks(cluster, nodes):
    return [disk for disk in cluster.api.get("/v1/disks") if disk["machine"] in nodes]


def replace_machines(cluster, nodes):
    """Destroys the disks of `nodes`, restarts them with empty disks, and removes the former ones."""
    disks = list_machine_disks(cluster, nodes)
    cluster.kill_processes(nodes)
    for disk in disks:
        os.unlink(disk["path"])
    cluster.start_processes(nodes)
    remove_disks(cluster, disks)
