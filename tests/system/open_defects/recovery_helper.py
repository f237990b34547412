"""Steps that the scripts on a recovery with cut-off processes share."""

import contextlib
import shutil
import threading
import time

from cluster_helper import CONTROLLERS, IS_CONTROL
from identity_helper import get_option

ETCD_MEMBERS = ["etcd0", "etcd1", "etcd2"]


def run_with_timeout(function, timeout_seconds):
    """Return the function's result, the text of its exception, or "timeout"."""
    results = []

    def store_result():
        try:
            results.append(function())
        except Exception as error:
            results.append(repr(error))

    thread = threading.Thread(target=store_result, daemon=True)
    thread.start()
    thread.join(timeout_seconds)
    return results[0] if results else "timeout"


@contextlib.contextmanager
def cut_off_from_controllers(cluster, names):
    """Restart the processes with a config that lacks controller2, and leave only that controller running."""
    path = cluster.directory / "strew.toml"
    config = path.read_text()
    addresses = [get_option(cluster.get_arguments(name), "--listen") for name in CONTROLLERS[:2]]
    cluster.stop_processes(["controller2", *names])
    cluster.set_list_setting("controller_addresses", addresses)
    cluster.run_local("start", *names)
    time.sleep(1)
    path.write_text(config)
    yield
    cluster.run_local("start", "controller2")
    cluster.kill_processes(CONTROLLERS[:2])
    time.sleep(8)


def lose_etcd_and_recover(cluster, restarted_nodes):
    """Under --control, etcd keeps its data and nothing is recovered."""
    cluster.kill_processes([*ETCD_MEMBERS, "controller2", *restarted_nodes])
    for name in [] if IS_CONTROL else ETCD_MEMBERS:
        shutil.rmtree(cluster.directory / name)
    cluster.run_local("start", *ETCD_MEMBERS, "controller2", *restarted_nodes)
    time.sleep(3)
    if not IS_CONTROL:
        run_with_timeout(lambda: cluster.try_command("recover"), 8)  # It may go on waiting for the gateways.
        assert cluster.get_status()["term"] >= 10**12, "the recovery has not started a new epoch"
    time.sleep(4)
