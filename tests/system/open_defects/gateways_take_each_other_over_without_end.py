"""After one gateway's crash, two healthy gateways take each other over without end, and a volume is never writable
again.

Trigger: every disk is throttled to 512 KiB/s. The brief's stand-in is slower: the benchmark profile `literal` has
125 KB/s. Each of two gateways has a guest. gateway0 crashes with 32 MiB in its journal, and is restarted after its
takeover has begun. Each guest reconnects to its own gateway. With --control gateway0 stays down and its guest
connects to gateway1, whose adoption of the same journal on the same disks then ends in about 25 s.

Cause: an adoption appends the whole memtable at once (carry_memtable_forward, src/volume/flush.cc), past the
request window, so 4 batches of 1 MiB are always in flight. Each succeeds, but takes over 1 s, so
Journal::is_stalled is true and JournalOwner::is_writable false. After 5 s OwnerMonitor::tick
(src/controller/volumes/owner_monitor.cc) takes the recoverer over, because the idle gateway counts as writable and
has a client. That closes the recoverer's connections and discards its progress. The next recoverer starts again and
meets the same fate.
"""

import os
import threading
import time

from cluster_helper import IS_CONTROL, KIB, MIB, Cluster, exit_with_verdict
from unix_nbd import NbdClient

JOURNAL_BYTES = 32 * MIB
WRITE_BYTES = 256 * KIB
TIMEOUT_SECONDS = 130


class Guest(threading.Thread):
    """Writes 4 KiB three times a second, and reconnects as QEMU does."""

    def __init__(self, uri):
        super().__init__(daemon=True)
        self.uri, self.has_written, self.disconnection_count = uri, threading.Event(), 0

    def run(self):
        while True:
            client = None
            try:
                client = NbdClient(self.uri)
                while True:
                    if client.write_data(0, bytes(4 * KIB)) == 0:
                        self.has_written.set()
                    time.sleep(0.3)
            except OSError:
                self.disconnection_count += client is not None
                time.sleep(0.3)


with Cluster(disk_size="1G") as cluster:
    for name, gateway, size_bytes in (("vm0", "gateway0", JOURNAL_BYTES), ("vm1", "gateway1", WRITE_BYTES)):
        cluster.run_command("volume", "create", name, "--size", "128M")
        client = NbdClient(cluster.get_uri(name, gateway))
        for offset in range(0, size_bytes, WRITE_BYTES):
            assert client.write_data(offset, os.urandom(WRITE_BYTES)) == 0
    guests = [
        Guest(cluster.get_uri("vm0", "gateway1" if IS_CONTROL else "gateway0")),
        Guest(cluster.get_uri("vm1", "gateway1")),
    ]
    cluster.run_local("throttle", "--disk-bandwidth", "512K")
    cluster.wait_until_healthy()
    cluster.kill_processes(["gateway0"])
    start_time = time.monotonic()
    for guest in guests:
        guest.start()
    if not IS_CONTROL:
        time.sleep(6)
        cluster.run_local("start", "gateway0")
    has_written = guests[0].has_written.wait(TIMEOUT_SECONDS)
    seconds, disconnection_count = time.monotonic() - start_time, guests[1].disconnection_count
    for path in (cluster.directory / "logs").glob("controller*.log"):
        print(*(line for line in path.read_text().splitlines(True) if "recoverer_assigned" in line), sep="", end="")
exit_with_verdict(
    not has_written or disconnection_count > 0,
    (
        f"vm0 took {'its first' if has_written else 'no'} write {'after' if has_written else 'in'} "
        f"{seconds:.0f} s, and the guest of the gateway that did not crash was disconnected "
        f"{disconnection_count} times"
    ),
)
