"""A gateway reports READY=1 before it can open any volume, so libvirt's only attempt to start its guests at boot
fails.

Trigger: a hypervisor boots, and reaches a leader 60 s after its gateway has started, as after a site's power loss
or behind a switch that is still booting. The control reaches it at once, and a delay of 30 s passes too.

Effect: QEMU is refused, and libvirt does not repeat an autostart. The guest stays shut off, with health ok.

Cause: supervise_role (src/cli/roles.cc) notifies systemd before the first registration, and the handshake gives up
after about 45 s (kOpenSessionTimeout) without a controller. strew-resume-guests only handles paused guests.

Requires libvirt-daemon, libvirt-clients and qemu-system-x86.
"""

import os
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

from cluster_helper import CONTROLLERS, IS_CONTROL, MIB, Cluster, exit_with_verdict, list_nodes
from libvirt_helper import LibvirtSession, admit_all_users

NETWORK_DELAY_SECONDS = 60

with Cluster() as cluster, LibvirtSession() as session, socket.socket(
    socket.AF_UNIX, socket.SOCK_DGRAM
) as notifications:
    cluster.create_volume("vm1", 16 * MIB).shutdown()
    admit_all_users(cluster)
    session.start_domain("guest1", cluster.run_command("volume", "xml", "vm1", "--gateway", "gateway0"))
    session.run_virsh("destroy", "guest1")
    arguments = Path(f"/proc/{cluster.get_pids()['gateway0']}/cmdline").read_text().split("\0")[:-1]
    cluster.kill_processes(["gateway0"], signal.SIGTERM)

    if not IS_CONTROL:
        cluster.run_local(
            "partition", "--from", "gateway0", "--to", ",".join(CONTROLLERS + list_nodes(12) + ["gateway1"])
        )
    healer = threading.Timer(0 if IS_CONTROL else NETWORK_DELAY_SECONDS, cluster.run_local, ["heal"])
    notifications.bind(str(cluster.directory / "notify"))
    notifications.settimeout(90)
    gateway = subprocess.Popen(
        arguments, env=dict(os.environ, NOTIFY_SOCKET=str(cluster.directory / "notify")), stderr=subprocess.DEVNULL
    )
    try:
        start_time = time.monotonic()
        healer.start()
        while b"READY=1" not in notifications.recv(4096):
            pass
        ready_seconds = time.monotonic() - start_time
        admit_all_users(cluster)
        start = session.try_virsh("start", "guest1")  # As libvirtd does for an autostart.
        print(
            f"READY=1 after {ready_seconds:.1f} s; `virsh start` ended after {time.monotonic() - start_time:.1f} s:",
            start.stdout.strip(), start.stderr.strip(),
        )
        healer.join()
        cluster.wait_until_healthy()
        state = session.run_virsh("domstate", "guest1").strip()
    finally:
        gateway.kill()
exit_with_verdict(start.returncode != 0, f"health is ok, and the guest is {state}")
