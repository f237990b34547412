"""After a gateway has been down for 9 s, strew-resume-guests resumes its paused guest 30 s late.

Trigger: the disk of `strew volume xml`, which has no reconnect-delay, and a gateway that is down for 9 s, or for
OUTAGE_SECONDS (4 and 20 fail too). QEMU tries to reconnect 1, 3, 7, 15, 31, 47... s after the error, and fails each
request at once until then.

Cause: resume_if_failed in packaging/resume_guests.py sends `cont` 3 times within 1.5 s of the gateway's return,
takes the errors for a lasting EIO, and waits LASTING_EIO_RETRY_SECONDS. Only outages that end just before an
attempt of QEMU escape.

Control: the gateway is started again at once.
"""

import os
import subprocess
import sys
import time

from cluster_helper import IS_CONTROL, Cluster, connect_nbd, exit_with_verdict, wait_until
from linux_host import VirtioGuest

OUTAGE_SECONDS = 0 if IS_CONTROL else float(os.environ.get("OUTAGE_SECONDS", 9))
WRITER = "(while :; do dd if=/bin/busybox of=/dev/vda bs=4096 count=1 oflag=direct 2>/dev/null; sleep 0.1; done) &"

with Cluster(gateway_count=1) as cluster:
    cluster.run_command("volume", "create", "vm", "--size", "16M")
    uri, export_name = cluster.get_uri("vm"), cluster.get_json("volume", "show", "vm")["export_name"]
    qmp_directory = cluster.directory / "qmp"
    qmp_directory.mkdir()
    disk = f"driver=nbd,node-name=disk0,server.type=unix,server.path={uri.split('socket=')[1]},export={export_name}"
    with VirtioGuest(
        cluster.directory, "-blockdev", disk, "-device", "virtio-blk-pci,drive=disk0,werror=stop,rerror=stop", "-qmp",
        f"unix:{qmp_directory}/vm,server=on,wait=off",
    ) as host:
        service = subprocess.Popen(
            [
                sys.executable, f"{os.environ['STREW_SOURCE']}/packaging/resume_guests.py", "--qmp-directory",
                qmp_directory,
            ]
        )
        try:
            host.run_shell(WRITER)
            time.sleep(2)
            cluster.kill_processes(["gateway0"])
            assert wait_until(lambda: host.guest.get_run_state() == "io-error", 10, 0.02)
            time.sleep(OUTAGE_SECONDS)
            cluster.run_local("start", "gateway0")
            handle = connect_nbd(uri)
            handle.pwrite(b"w" * 4096, 8192)
            recovery_time = time.monotonic()

            def count_writes():
                return host.guest.run_command("query-blockstats")[0]["stats"]["wr_operations"]

            initial_count = count_writes()
            assert wait_until(
                lambda: count_writes() > initial_count and host.guest.get_run_state() == "running", 90, 0.1
            )
            seconds = time.monotonic() - recovery_time
        finally:
            service.kill()
exit_with_verdict(
    seconds > 5,
    (
        f"after an outage of {OUTAGE_SECONDS:.0f} s, the guest wrote again {seconds:.1f} s after its "
        "volume had accepted a write"
    ),
)
