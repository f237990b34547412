"""While a gateway adopts a dead gateway's volume, the writes of its own guests fail with ENOSPC on an empty cluster.

Trigger: every disk is throttled to 512 KiB/s. The brief's stand-in is slower: the benchmark profile `literal` has
125 KB/s. gateway0 dies with 110 MiB in its journal, and gateway1, which has a guest of its own, takes it over. With

--control gateway0 stays up, and its guest rewrites the same 110 MiB through the same disks instead.

Cause: carry_memtable_forward (src/volume/flush.cc) appends the whole memtable to the recoverer's journal at once,
past the request window that shares the journal among volumes. A later client write is behind all of those batches,
or is refused by check_admission because Journal::is_stalled is true. Neither Journal::wait_until_acknowledged nor
wait_for_admission (src/volume/volume_writer.cc) postpones the deadline while batches are being acknowledged.
"""

import errno
import os
import threading
import time

from cluster_helper import IS_CONTROL, KIB, MIB, Cluster, exit_with_verdict
from unix_nbd import NbdClient

JOURNAL_BYTES = 110 * MIB
WRITE_BYTES = 256 * KIB
DURATION_SECONDS = 80


def write_volume(client):
    for offset in range(0, JOURNAL_BYTES, WRITE_BYTES):
        assert client.write_data(offset, os.urandom(WRITE_BYTES)) == 0


with Cluster(disk_size="4G") as cluster:
    for name in ("vm0", "vm1"):
        cluster.run_command("volume", "create", name, "--size", "128M")
    other_guest, guest = NbdClient(cluster.get_uri("vm0", "gateway0")), NbdClient(cluster.get_uri("vm1", "gateway1"))
    write_volume(other_guest)
    cluster.wait_until_healthy()
    cluster.run_local("throttle", "--disk-bandwidth", "512K")
    if IS_CONTROL:
        threading.Thread(target=write_volume, args=(other_guest,), daemon=True).start()
    else:
        cluster.kill_processes(["gateway0"])
    start_time, error_number, max_seconds = time.monotonic(), 0, 0
    while error_number == 0 and (write_time := time.monotonic()) < start_time + DURATION_SECONDS:
        error_number = guest.write_data(0, bytes(4 * KIB))
        max_seconds = max(max_seconds, time.monotonic() - write_time)
        time.sleep(0.3)
    print("status:", cluster.get_status()["problems"], flush=True)
    threading.excepthook = lambda arguments: None  # The cluster's end closes the other guest's connection.
if error_number != 0:
    exit_with_verdict(
        True,
        (
            f"a 4 KiB write of the recoverer's own volume failed with {errno.errorcode[error_number]} "
            f"after {max_seconds:.1f} s"
        ),
    )
exit_with_verdict(False, f"no write failed in {DURATION_SECONDS} s, and the slowest took {max_seconds:.1f} s")
