"""Commands, API requests and waits that the defect tests share."""

import contextlib
import http.client
import json
import os
import signal
import subprocess
import time

from bench.local_cluster import open_processes, wait_until
from support import run_in_background

CONTROLLERS = ["controller0", "controller1", "controller2"]
ETCD_MEMBERS = ["etcd0", "etcd1", "etcd2"]


def list_nodes(*bounds):
    return [f"node{index}" for index in range(*bounds)]


def poll_until(predicate, timeout_seconds, interval_seconds=0.1):
    """Returns whether `predicate` became true. Unlike wait_until, it is for a state that need not occur."""
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_seconds)
    return True


def poll_for_stable_health(cluster, timeout_seconds, stable_seconds):
    """Returns whether health became `ok` within `timeout_seconds`, and then stayed so for `stable_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while poll_until(lambda: cluster.get_health() == "ok", deadline - time.monotonic()):
        if not poll_until(lambda: cluster.get_health() != "ok", stable_seconds):
            return True
        if time.monotonic() > deadline:
            break
    return False


def wait_for_stable_health(cluster, stable_seconds=1):
    assert poll_for_stable_health(cluster, 120, stable_seconds), cluster.try_command("status").stdout


def wait_for_redundancy_claim(cluster, end_fault, timeout_seconds, stable_seconds=5):
    """Returns once health is `ok`. If it rightly is not within `timeout_seconds`, calls `end_fault()` first."""
    if not poll_for_stable_health(cluster, timeout_seconds, stable_seconds):
        end_fault()
        wait_for_stable_health(cluster, stable_seconds)


def wait_for_idle_repair(cluster):
    wait_until(lambda: cluster.api.get("/v1/repair")["state"] == "idle", "repair is idle")


def run_local_command(cluster, command, *arguments):
    return cluster.run_command("local", command, cluster.directory, *arguments)


def run_until_success(cluster, *arguments):
    """Repeats a command that may be refused for a while."""
    if not poll_until(lambda: cluster.try_command(*arguments).returncode == 0, 90):
        cluster.run_command(*arguments)


@contextlib.contextmanager
def start_command(cluster, *arguments, log_name=None):
    """Yields the running command. Its output and errors go to the log `log_name`, or else to its `stdout` pipe."""
    with cluster.get_log_path(log_name).open("a") if log_name else contextlib.nullcontext(subprocess.PIPE) as output, \
            run_in_background(cluster.binary, *arguments, env=os.environ | {"STREW_CONFIG": str(cluster.config_path)},
                              stdin=subprocess.DEVNULL, stdout=output, stderr=subprocess.STDOUT, text=True) as process:
        yield process


def call_api(cluster, method, path, body=None, controller="controller0", timeout_seconds=60, headers=()):
    """Sends one request without a retry, and returns the status and the reply's text. A `body` of bytes is not JSON."""
    address = cluster.cluster_settings["api_addresses"][CONTROLLERS.index(controller)]
    payload = body if body is None or isinstance(body, bytes) else json.dumps(body)
    with contextlib.closing(http.client.HTTPConnection(address, timeout=timeout_seconds)) as connection:
        connection.request(method, path, payload, {"Authorization": f"Bearer {cluster.api_token}", **dict(headers)})
        response = connection.getresponse()
        return response.status, response.read().decode()


def send_signal(cluster, names, signal_number):
    with open_processes(names, cluster.get_pids) as processes:
        processes.send_signal(signal_number)


@contextlib.contextmanager
def kill_on_exit(cluster, names):
    """Kills the processes within microseconds of the end of the `with` block."""
    with open_processes(names, cluster.get_pids) as processes:
        yield
        processes.send_signal(signal.SIGKILL)
        processes.wait_for_exit()


def start_partition(cluster, sources, destinations):
    run_local_command(cluster, "partition", "--from", ",".join(sources), "--to", ",".join(destinations))


def heal_partition(cluster):
    run_local_command(cluster, "heal")


def degrade_nodes(cluster, names, *options):
    """Without `options`, it restores the nodes."""
    for name in names:
        run_local_command(cluster, "degrade", name, *options)


def get_volume(cluster, name):
    return cluster.api.get(f"/v1/volumes/{name}")


def list_losses(cluster):
    """Leaves out the volumes that are listed only for unavailable blocks."""
    return [loss for loss in cluster.api.get("/v1/losses")
            if loss["lost_chunk_count"] or loss["has_lost_writes"] or loss["undecided_bytes"]]


def has_undecided_blocks(cluster):
    return any(loss["undecided_bytes"] for loss in list_losses(cluster))


def accept_all_losses(cluster):
    """Repeats the acceptance until no further loss is listed for 5 s."""
    deadline = time.monotonic() + 120
    while poll_until(lambda: list_losses(cluster), 5):
        assert time.monotonic() < deadline, f"losses are still listed: {list_losses(cluster)}"
        cluster.try_command("loss", "accept", "--all")
        time.sleep(1)


def list_holder_machines(cluster):
    """Returns the machines that store the control state, once former holders have dropped their copies."""
    samples = []
    holder_count = 15 if len(cluster.api.get("/v1/machines")) >= 17 else 12

    def is_stable():
        samples.append([disk["machine"] for disk in cluster.api.get("/v1/disks") if disk["control_log_bytes"]])
        return len(samples[-1]) == holder_count and samples[-30:] == [samples[-1]] * 30

    wait_until(is_stable, f"the same {holder_count} disks report a control log for 3 s")
    return samples[-1]


def elect_first_controller(cluster):
    """The command line sends its requests to controller0 while that answers."""
    cluster.kill_processes(CONTROLLERS[1:])
    wait_until(lambda: cluster.api.get("/v1/status")["leader"] == CONTROLLERS[0], "controller0 is the leader")
    cluster.start_processes(CONTROLLERS[1:])
    cluster.wait_for_health("ok")
