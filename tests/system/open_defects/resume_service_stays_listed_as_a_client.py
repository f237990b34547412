"""The probe of strew-resume-guests stays listed as a client, so the stopped guest's volume cannot be deleted.

Trigger: an outage has paused a guest, and its gateway restarts while the service's empty write waits for the
quorum. The service resumes the guest, which is later shut down cleanly.

Cause: the probe in packaging/resume_guests.py is an ordinary NBD client. ClientRegistry counts a disconnected
process until it has exited, and the service never exits.

Control: the service starts after the gateway's restart.

Needs qemu-system-x86_64, python3-libvirt and STREW_SOURCE.
"""

import contextlib
import json
import os
import socket
import subprocess
import sys
import time
from urllib.parse import parse_qs, unquote, urlsplit

from cluster_helper import IS_CONTROL, MIB, Cluster, exit_with_verdict, list_nodes, wait_until


def run_qmp_command(path, command):
    with socket.socket(socket.AF_UNIX) as connection, connection.makefile("rw") as stream:
        connection.connect(str(path))
        for name in ("qmp_capabilities", command):
            print(json.dumps({"execute": name}), file=stream, flush=True)
            reply = next((message for message in map(json.loads, stream) if "return" in message), {})
        return reply.get("return")


with Cluster() as cluster, contextlib.ExitStack() as processes:

    def start_process(*arguments):
        process = processes.enter_context(subprocess.Popen(list(map(str, arguments))))
        processes.callback(process.kill)
        return process

    def start_service():
        start_process(
            sys.executable, f"{os.environ['STREW_SOURCE']}/packaging/resume_guests.py", "--qmp-directory", qmp_directory
        )

    def get_guest_status():
        return run_qmp_command(monitor_path, "query-status")["status"]

    cluster.run_command("volume", "create", "vm", "--size", 16 * MIB)
    target = urlsplit(cluster.get_uri("vm"))
    qmp_directory, monitor_path = cluster.directory / "qmp", cluster.directory / "monitor"
    qmp_directory.mkdir()
    guest = start_process(
        "qemu-system-x86_64", "-S", "-nodefaults", "-display", "none", "-m", "32M", "-blockdev",
        (
            f"driver=nbd,node-name=disk0,server.type=unix,server.path={parse_qs(target.query)['socket'][0]},"
            f"export={unquote(target.path[1:])}"
        ),
        "-device", "virtio-blk-pci,drive=disk0,werror=stop,rerror=stop", "-qmp",
        f"unix:{monitor_path},server=on,wait=off", "-qmp", f"unix:{qmp_directory}/vm,server=on,wait=off",
    )
    assert wait_until(monitor_path.exists, 20) and get_guest_status()
    cluster.kill_processes(["gateway0", *list_nodes(3)])
    run_qmp_command(monitor_path, "cont")  # The firmware's read of the boot sector fails.
    assert wait_until(lambda: get_guest_status() == "io-error", 60)
    time.sleep(6)
    cluster.try_command("local", "start", cluster.directory, "gateway0")
    if not IS_CONTROL:
        start_service()
    time.sleep(12)
    assert get_guest_status() == "io-error"
    cluster.kill_processes(["gateway0"])
    cluster.run_local("start", "gateway0", *list_nodes(3))
    if IS_CONTROL:
        start_service()
    cluster.wait_until_healthy()
    assert wait_until(lambda: get_guest_status() == "running", 60)
    time.sleep(5)
    assert get_guest_status() == "running"
    run_qmp_command(monitor_path, "quit")
    guest.wait(20)
    time.sleep(3)
    deletion = cluster.try_command("volume", "delete", "vm")
    print(f"QEMU was process {guest.pid}")
exit_with_verdict(deletion.returncode != 0, f"deletion after the guest's exit: {deletion.stderr.strip() or 'ok'}")
