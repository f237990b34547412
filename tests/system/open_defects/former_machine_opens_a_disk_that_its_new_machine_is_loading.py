#!/usr/bin/python3
"""A machine that boots during the move of its added disks opens them, and both machines write to them.

Promise: docs/formats/disk.md, "Opening a device": a disk that another machine uses is refused before any write.
Trigger: a machine gets dual-ported disks by `strew disk add`, and goes down. The operator adds their other ports to
other machines. The first machine boots after those have observed the superblocks, while they load the catalogs.
An nbdfuse view with slow reads stands for the loading time of a large catalog.
Cause: DiskRegistry::apply_heartbeat (src/controller/membership/disk_registry.cc) lists a disk for its former machine
although another reports it as loading_uuid. The loading node does not check the superblock again before it writes.
In the control the machine boots after the commands have returned. It needs root, nbdkit and nbdfuse.
"""
import contextlib
import os
import random
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

import nbd

from repair_cluster import IS_CONTROL, KIB, MIB, Cluster, exit_with_verdict, fill_volume, log_message, wait_until

NODES = [f"node{index}" for index in range(12)]
WRITE_BYTES = 512 * KIB
REFUSAL = re.compile("is in use|is not recorded|removed or replaced")
READ_DELAY = os.environ.get("READ_DELAY", "400ms")


def mount_second_path(image, stack):
    mount_point = image.with_suffix(".mount")
    mount_point.mkdir()
    path = mount_point / "disk"
    process = subprocess.Popen(["nbdfuse", path, "--command", "nbdkit", "-s", "--exit-with-parent", "--filter=delay",
                                "file", image, f"rdelay={READ_DELAY}"])
    stack.callback(process.wait)
    stack.callback(process.kill)
    stack.callback(subprocess.run, ["umount", "--lazy", mount_point])
    assert wait_until(path.exists, 10, 0.02), f"nbdfuse has not mounted {path} within 10 s"
    return path


def make_data(index):
    return random.Random(index).randbytes(WRITE_BYTES)


def is_write_intact(handle, index):
    with contextlib.suppress(nbd.Error):
        return bytes(handle.pread(WRITE_BYTES, index * WRITE_BYTES)) == make_data(index)
    return False


def list_log_lines(names, text):
    logs = [(cluster.directory / "logs" / f"{name}.log").read_text() for name in names]
    return [line for log in logs for line in log.splitlines() if text in line]


def restart_former_node():
    cluster.own_processes["former"].terminate()
    cluster.own_processes["former"].wait()
    cluster.start_node("former", [own_disk])


with (Cluster(disk_size="64M") as cluster, contextlib.ExitStack() as stack, ThreadPoolExecutor(len(NODES)) as pool):
    images = [cluster.create_disk_file(f"shared{index}", 128 * MIB) for index in range(len(NODES))]
    second_paths = [mount_second_path(image, stack) for image in images]
    own_disk = cluster.create_disk_file("own", 32 * MIB)
    cluster.start_node("former", [own_disk])
    assert wait_until(lambda: any(disk["machine"] == "former" for disk in cluster.list_disks()), 20)
    list(pool.map(lambda path: cluster.run_command("disk", "add", "former", path), images))
    handle = cluster.create_volume("disk", 128 * MIB)
    cluster.wait_until_rebalanced(60)
    fill_volume(handle)
    cluster.own_processes["former"].terminate()
    cluster.own_processes["former"].wait()
    time.sleep(3)
    commands = []
    for name, path in zip(NODES, second_paths):
        commands.append(pool.submit(cluster.try_command, "disk", "add", name, path))
        time.sleep(0.15)
    log_message("the `disk add` commands have started")
    assert wait_until(lambda: list_log_lines(NODES, f"disk_opened path={cluster.directory}/shared"), 50, 0.02)
    if IS_CONTROL:
        wait(commands)
    cluster.start_node("former", [own_disk])
    write_count = 0
    while write_count < 120:
        handle.pwrite(make_data(write_count), write_count * WRITE_BYTES)
        write_count += 1
        time.sleep(0.1)
    log_message([command.result().stderr.strip()[-110:] for command in commands][:3])
    log_message(*list_log_lines(["former"], "disk_opened")[-1:], *list_log_lines(NODES, ".mount")[:4])
    status = cluster.get_status()
    log_message(status["health"], [text[:200] for text in status["problems"]][:3])
    restart_former_node()
    cluster.kill_processes(NODES, signal.SIGTERM)
    cluster.run_local("start", *NODES)
    time.sleep(8)
    log_message([text[:250] for text in cluster.get_status()["problems"]][:4])
    lost_count = sum(not is_write_intact(handle, index) for index in range(write_count))
    failures = [line for line in list_log_lines(["former", *NODES], "disk_failed") if not REFUSAL.search(line)]
    log_message(*failures[:4])
exit_with_verdict(lost_count + len(failures) > 0,
                  f"{len(failures)} healthy disks have failed, and {lost_count} acknowledged writes are unreadable")
