"""Reads and replaces the key files of a local cluster."""

import dataclasses
import re
import secrets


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
