"""A stale clone that was refused replaces its original at once, if the original is down during `strew recover`.

Trigger: 4 machines have running stale clones, and are restarting while a loss of etcd is recovered, without
--force. The other nodes have restarted since that loss.

Cause: the recovery clears their addresses, and FailureDetector::may_return
(src/controller/membership/failure_detector.cc) is false for an empty address. The originals are then refused.

Control: etcd and the controllers restart without a loss.
"""

import os
import shutil
import signal
import subprocess
import time

from cluster_helper import CONTROLLERS, IS_CONTROL, MIB, exit_with_verdict, list_nodes
from identity_helper import Site, make_content, replace_option, write_content
from recovery_helper import ETCD_MEMBERS

NODES = list_nodes(4)
OTHER_NODES = list_nodes(12)[4:]


def copy_machine(cluster, name, index):
    """Return the arguments of the clone."""
    arguments = cluster.get_arguments(name)
    directory = cluster.directory / f"clone{index}"
    cluster.send_signal([name], signal.SIGSTOP)
    subprocess.run(["cp", "-a", "--sparse=always", cluster.directory / name, directory], check=True)
    cluster.send_signal([name], signal.SIGCONT)
    port = int(os.environ.get("BASE_PORT", 21000)) + 40 + index
    for option, value in [
        ("--name", directory.name), ("--listen", f"127.0.0.1:{port}"), ("--state-directory", directory),
        ("--disk", directory / "disk0"), ("--runtime-directory", directory / "run"),
    ]:
        arguments = replace_option(arguments, option, value)
    return arguments


def list_registered_clones(cluster):
    return [machine["name"] for machine in cluster.get_json("machine", "list") if machine["name"].startswith("clone")]


with Site(gateway_count=1) as cluster:
    clone_arguments = [copy_machine(cluster, name, index) for index, name in enumerate(NODES)]
    write_content(cluster.create_volume("database", 16 * MIB), make_content(1, 16 * MIB))
    time.sleep(12)  # The generations of the originals advance.
    for index, arguments in enumerate(clone_arguments):
        cluster.start_process(arguments, f"clone{index}")
    time.sleep(8)  # The clones observe their disks for 6 s.
    cluster.kill_processes(NODES)
    time.sleep(4)
    assert not list_registered_clones(cluster), "a clone has registered before the loss of etcd"
    cluster.kill_processes([*ETCD_MEMBERS, *CONTROLLERS, *OTHER_NODES])
    for name in [] if IS_CONTROL else ETCD_MEMBERS:
        shutil.rmtree(cluster.directory / name)
    cluster.run_local("start", *ETCD_MEMBERS, *CONTROLLERS, *OTHER_NODES)
    time.sleep(3)
    if not IS_CONTROL:
        cluster.run_command("recover")
    time.sleep(4)
    cluster.try_command("local", "start", cluster.directory, *NODES)
    time.sleep(4)
    clones = list_registered_clones(cluster)
    print(cluster.get_status()["problems"], flush=True)
exit_with_verdict(bool(clones), f"the stale clones {clones} have replaced their originals")
