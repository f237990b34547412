#!/usr/bin/python3
"""Of two concurrent `disk add` commands for exchanged disks, one fails, or succeeds and is forgotten.

Promise: docs/operations.md: "The controller remembers the path and tells the node at each start", and each change is
stored before its command returns.
Trigger: the added disks of two stopped machines are exchanged, so each path names the other disk. Both nodes refuse
them and recommend `strew disk add`, which the operator runs for both machines concurrently. The nodes restart later.
Cause: when the first disk registers, DiskRegistry::withdraw_disk_path (src/controller/membership/disk_registry.cc)
withdraws its former path, although a newer `disk add` has requested that path for the other disk.
In the control, the two commands of each pair of machines run sequentially. The script uses 6 pairs.
"""
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from repair_cluster import IS_CONTROL, MIB, Cluster, exit_with_verdict, log_message

NODES = [f"node{index}" for index in range(12)]


def list_working_machines():
    return {disk["machine"] for disk in cluster.list_disks()
            if disk["path"] == str(paths[disk["machine"]]) and disk["state"] == "up"}


def add_disk(name):
    result = cluster.try_command("disk", "add", name, paths[name])
    if result.returncode != 0:
        log_message(name, result.stderr.strip().splitlines()[-1])
    return result.returncode == 0


with Cluster() as cluster, ThreadPoolExecutor(len(NODES)) as pool:
    paths = {name: cluster.create_disk_file(f"added-{name}", 64 * MIB) for name in NODES}
    assert all(pool.map(add_disk, NODES))
    cluster.wait_until_healthy()
    cluster.kill_processes(NODES, signal.SIGTERM)
    for first, second in zip(NODES[::2], NODES[1::2]):
        temporary_path = paths[first].rename(cluster.directory / "exchanged")
        paths[second].rename(paths[first])
        temporary_path.rename(paths[second])
    cluster.run_local("start", *NODES)
    time.sleep(5)
    refused_names = [name for name in NODES if name not in list_working_machines()]
    log_message(f"{len(refused_names)} disks need `disk add`")
    failed_count = 0
    for names in [refused_names[::2], refused_names[1::2]] if IS_CONTROL else [refused_names]:
        failed_count += list(pool.map(add_disk, names)).count(False)
    time.sleep(3)
    working_names = list_working_machines()
    log_message(f"{len(working_names)} added disks work before the restart; health is", cluster.get_status()["health"])
    cluster.kill_processes(NODES, signal.SIGTERM)
    cluster.run_local("start", *NODES)
    time.sleep(8)
    forgotten_names = working_names - list_working_machines()
    status = cluster.get_status()
    log_message(status["health"], [text[:200] for text in status["problems"]][:8])
exit_with_verdict(failed_count + len(forgotten_names) > 0,
                  f"{failed_count} `disk add` commands failed, and {len(forgotten_names)} disks were not opened again")
