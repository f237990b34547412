"""Steps of the tests that replace a running gateway's program."""

import dataclasses
import signal

from bench.local_cluster import wait_until
from cluster_control import send_signal


def count_log_lines(cluster, name, text):
    return cluster.get_log_path(name).read_text().count(text)


def request_reload(cluster, name="gateway0"):
    """Returns the line with the cause if the gateway refuses, and otherwise None once its successor has a journal."""
    log_path = cluster.get_log_path(name)
    start_offset = len(log_path.read_text())
    send_signal(cluster, [name], signal.SIGHUP)

    def read_new_lines():
        return log_path.read_text()[start_offset:]

    wait_until(lambda: "gateway_reload_refused" in read_new_lines()
               or "journal_opened" in read_new_lines().partition("process_started")[2], f"{name} has reloaded")
    return next((line for line in read_new_lines().splitlines() if "gateway_reload_refused" in line), None)


def reload_gateway(cluster, name="gateway0"):
    assert request_reload(cluster, name) is None


def install_binary(path, source):
    """Replaces the file as a package manager does."""
    path.with_suffix(".new").write_bytes(source if isinstance(source, bytes) else source.read_bytes())
    path.with_suffix(".new").chmod(0o755)
    path.with_suffix(".new").replace(path)


def get_installed_path(cluster, name):
    return cluster.directory.parent / f"strew-{name}"


def restart_from_installed_binary(cluster, name):
    """Returns the path of a copy of the program, from which the process then runs."""
    path = get_installed_path(cluster, name)
    install_binary(path, cluster.binary)
    dataclasses.replace(cluster, binary=path).restart_processes([name], signal.SIGTERM)
    return path
