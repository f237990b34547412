"""After a gateway's restart, resent batches saturate the disks: its volume stays read-only, and leaders lose their
terms.

Trigger: every disk has the bandwidth of the brief's stand-in, 125 KB/s (the benchmark profile `literal`). The only
gateway is killed with 12 MiB in its journal, and restarted. The disks need 13 s to read those bytes and 13 s to
store them again. With --control the gateway is not killed, and its client writes the same 12 MiB again through
those disks.

Cause: the adoption appends the memtable past the request window (carry_memtable_forward, src/volume/flush.cc), so 4
slices of 128 KiB queue at each disk, for 4 s. Journal::send_slice (src/journal/journal.cc) gives an append up after
kAppendTimeout (2 s), and Journal::replicate_batch sends it again within 0.5 s, also on the other lanes of the same
disks. LaneStore::enqueue_slice (src/node/lanes/lane_store.cc) recognizes only durable slices as repeats, so it
queues every copy. The queues grow faster than the disks write, and hardly a reply arrives in time. The control log
shares those disks, which is presumably why the leader loses its term again and again.
"""

import os
import re
import signal
import time

from cluster_helper import IS_CONTROL, KIB, MIB, Cluster, exit_with_verdict
from unix_nbd import NbdClient

JOURNAL_BYTES = 12 * MIB
WRITE_BYTES = 256 * KIB
MAX_EXPECTED_SECONDS = 60
TIMEOUT_SECONDS = 120


def write_volume(client):
    for offset in range(0, JOURNAL_BYTES, WRITE_BYTES):
        assert client.write_data(offset, os.urandom(WRITE_BYTES)) == 0


def try_write(uri):
    try:
        return NbdClient(uri).write_data(0, bytes(4 * KIB)) == 0
    except OSError:
        time.sleep(0.3)
        return False


with Cluster(disk_size="1G", gateway_count=1) as cluster:
    cluster.run_command("volume", "create", "vm", "--size", "128M")
    uri = cluster.get_uri("vm")
    client = NbdClient(uri)
    write_volume(client)
    cluster.wait_until_healthy()
    first_term = cluster.get_status()["term"]
    cluster.run_local("throttle", "--disk-bandwidth", 125_000)
    start_time = time.monotonic()
    if IS_CONTROL:
        write_volume(client)
    else:
        cluster.kill_processes(["gateway0"])
        cluster.run_local("start", "gateway0")
    while not (has_written := try_write(uri)) and time.monotonic() < start_time + TIMEOUT_SECONDS:
        pass
    seconds = time.monotonic() - start_time
    cluster.send_signal(["gateway0"], signal.SIGUSR1)
    time.sleep(0.5)
    print(*re.findall(r"journal\.batch_\w+=\d+", (cluster.directory / "logs" / "gateway0.log").read_text()))
    status = cluster.get_status()
    print(
        f"the leader's term went from {first_term} to {status.get('term')}; status: {status['problems'][:2]}",
        flush=True,
    )
exit_with_verdict(
    seconds > MAX_EXPECTED_SECONDS,
    (
        f"the volume took {'a write after' if has_written else 'no write in'} {seconds:.0f} s, "
        "of which the disks need at most 26 s"
    ),
)
