"""Reads and replaces the key files of a local cluster."""

import contextlib
import dataclasses
import re
import secrets
import shutil
import signal
from pathlib import Path

from bench.local_cluster import wait_until
from cluster_control import ETCD_MEMBERS
from support import run_in_background


def list_key_files(cluster, role=""):
    return sorted(cluster.directory.glob(f"{role}*/data-keys"))


def get_data_key_ids(cluster):
    return cluster.get_status()["data_key_ids"]


def read_stored_key_ids(path):
    """A line holds a WrappedDataKey, whose first field is the ID."""
    return [bytes.fromhex(digits)[::-1].hex() for digits in re.findall(r"^data-key 0d(.{8})", path.read_text(), re.M)]


def overwrite_cluster_key(cluster, text=None):
    """Returns the cluster without its cached token."""
    (cluster.directory / "cluster.key").write_text(text or secrets.token_hex(32) + "\n")
    return dataclasses.replace(cluster)


def make_machine(cluster, name):
    """Returns the cluster as a machine sees it that has its own copy of the config and of the key file."""
    directory = cluster.directory.parent / name
    directory.mkdir()
    for path in (cluster.config_path, cluster.directory / "cluster.key"):
        shutil.copy(path, directory)
    return dataclasses.replace(cluster, directory=directory)


def make_hypervisor(cluster, gateway):
    """As make_machine, with a gateway key as its only key."""
    machine = make_machine(cluster, f"{gateway}-machine")
    (machine.directory / "cluster.key").unlink()
    cluster.run_command("gateway", "key", gateway, machine.directory / "cluster.key")
    return machine


@contextlib.contextmanager
def move_process(cluster, name, machine):
    """Runs a node or a gateway with the config of `machine` instead."""
    arguments = Path(f"/proc/{cluster.get_pids()[name]}/cmdline").read_text().split("\0")[:-1]
    arguments[arguments.index("--config") + 1] = machine.config_path
    if "--nvme-listen" in arguments:  # It needs the cluster key.
        del arguments[arguments.index("--nvme-listen"):arguments.index("--nvme-listen") + 2]
    cluster.end_processes([name], signal.SIGTERM)
    log_path = cluster.get_log_path(f"{name}-moved")
    with log_path.open("w") as log_file, run_in_background(*arguments, stderr=log_file, stdout=log_file) as process:
        ready_event = "journal_opened" if name.startswith("gateway") else "disk_opened"
        wait_until(lambda: ready_event in log_path.read_text(), f"{name} has started")
        yield process


def list_key_pairs(cluster):
    return {(group["active_key"], group["other_key"]) for group in cluster.query_object("key", "status")["processes"]}


def wait_for_keys(cluster, step_reply):
    expected = {(step_reply["active_key"], step_reply["other_key"])}
    wait_until(lambda: list_key_pairs(cluster) == expected, f"all processes have the keys {expected}")


def renew_etcd_certificates(cluster):
    cluster.run_command("etcd-certificate", cluster.directory / "certificates")
    for member in ETCD_MEMBERS:
        cluster.restart_processes([member])
    wait_until(lambda: cluster.get_health() == "ok", "etcd has a quorum")
