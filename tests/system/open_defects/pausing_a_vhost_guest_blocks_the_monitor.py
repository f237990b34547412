"""Without a write quorum, `stop` of a vhost-user guest blocks QEMU's monitor until the quorum returns.

Trigger: 3 of 12 nodes are killed, the guest has a write in flight, and QEMU gets `stop`.

Cause: DeviceConnection::stop_queue in src/gateway/vhost/vhost_connection.cc waits for all pending requests, and
vhost-user writes have no timeout.

Control: no node is killed.
"""

import threading
import time

from cluster_helper import IS_CONTROL, Cluster, exit_with_verdict, list_nodes
from linux_host import VirtioGuest, qemu_guest

TIMEOUT_SECONDS = 35

with Cluster() as cluster:
    cluster.run_command("volume", "create", "vm", "--size", "16M")
    options = qemu_guest.make_disk_options("vhost://" + cluster.run_command("volume", "socket", "vm"), None)
    with VirtioGuest(cluster.directory, *options) as host:
        if not IS_CONTROL:
            cluster.kill_processes(list_nodes(3))
        host.run_shell("dd if=/bin/busybox of=/dev/vda bs=4096 count=1 oflag=direct 2>/dev/null &")
        time.sleep(2)
        stop_command = threading.Thread(target=host.guest.run_command, args=("stop",), daemon=True)
        stop_command.start()
        stop_command.join(TIMEOUT_SECONDS)
        is_blocked = stop_command.is_alive()
        cluster.run_local("start", *list_nodes(3))
        stop_command.join(30)
exit_with_verdict(
    is_blocked, f"the monitor {'did not answer' if is_blocked else 'answered'} within {TIMEOUT_SECONDS} s"
)
