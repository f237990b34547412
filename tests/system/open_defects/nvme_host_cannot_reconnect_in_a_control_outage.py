"""A host with Debian 12's default kernel cannot reconnect its NVMe/TCP path while the controllers are silent.

Trigger: all controllers are paused, as if their machines were off or cut off. The host, Linux 6.1 with the manual's
options and 2 CPUs, then resets its path to the volume's owner. Its I/O hangs until a controller returns.

Cause: Connect of each I/O queue takes 8 s, because VolumeAccess::find_grant and VolumeLocator::find_record first
wait for every controller and relay. Linux 6.1 sends no keep-alive until both queues are connected, and
HostController::run_timers (src/gateway/nvme/host_controller.cc) ends the controller after 10 s without a command,
since a Connect in progress does not count. With KERNEL=6.12 the reconnect takes 22 s.

Control: the controllers are killed, so that their ports refuse connections at once.
"""

import os
import signal
import time

from cluster_helper import CONTROLLERS, IS_CONTROL, Cluster, exit_with_verdict, wait_until
from linux_host import DEVICE, HOST_NQN, LinuxHost

RECONNECT_TIMEOUT_SECONDS = 110
READ_BLOCK = f"dd if={DEVICE} of=/dev/null bs=4096 count=1 iflag=direct 2>/dev/null"

with Cluster() as cluster, LinuxHost(cluster.directory, os.environ.get("KERNEL", "6.1")) as host:
    cluster.run_command("volume", "create", "vm", "--size", "16M")
    attachment = cluster.get_json(
        "volume", "attach", "vm", "--host", HOST_NQN, "--gateway", "gateway0", "--unauthenticated-address", "127.0.0.1"
    )
    host.connect_paths(attachment)
    assert host.run_shell(f"{READ_BLOCK} && echo done") == "done"
    pids = cluster.get_pids()
    cluster.send_signal(CONTROLLERS, signal.SIGKILL if IS_CONTROL else signal.SIGSTOP, pids)
    time.sleep(6)
    assert host.run_shell(f"{READ_BLOCK} && echo done") == "done"
    # A link failure of the host has the same effect.
    host.run_shell("(echo 1 >/sys/class/nvme/nvme0/reset_controller) 2>/dev/null &")
    start_time = time.monotonic()
    time.sleep(1)
    host.run_shell(f"({READ_BLOCK} && touch /tmp/done) &")
    has_read = wait_until(lambda: host.run_shell("ls /tmp/done 2>/dev/null"), RECONNECT_TIMEOUT_SECONDS, 1)
    seconds = time.monotonic() - start_time
    expiry_count = (cluster.directory / "logs/gateway0.log").read_text().count("nvme_keep_alive_expired")
    print(host.read_kernel_log(5))
exit_with_verdict(
    not has_read,
    (
        f"the host {'read' if has_read else 'had not reconnected'} after {seconds:.0f} s, "
        f"and the gateway logged nvme_keep_alive_expired {expiry_count} times"
    ),
)
