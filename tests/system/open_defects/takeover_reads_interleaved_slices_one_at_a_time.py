"""A restarted gateway's volumes are served late, or never, if another gateway shared the disks of its lane.

Trigger: two gateways write at the same time, so their slices alternate in each disk's lane log. One of them has a
journal of 3,900 small batches, and is killed and restarted. Every disk has the same latency. - With 1 ms per
request and 8 KiB writes, the first read takes over 4 s. - With 6 ms per request and trims, the takeover never ends,
and the volumes stay unreadable. With --control the second gateway writes nothing. The latencies and the journals
are the same.

Cause: LaneLog::read (src/node/lanes/lane_log.cc) awaits one device read per run of adjacent slices before it starts
the next, so a takeover costs the number of batches times the disk's latency. LaneStore::list_page bounds a page by
2 MiB and 4,096 slices, and not by its reads. JournalScanner::read_member gives up a page after kPageTimeout (20 s)
and requests the same page again, so a page that takes longer never arrives. The pages of all lanes of a disk share
segment_mutex_, so the times of simultaneous takeovers add up.
"""

import os
import time

from cluster_helper import IS_CONTROL, KIB, Cluster, exit_with_verdict, list_nodes
from unix_nbd import NbdClient

BATCH_COUNT = 3900
PROMISED_SECONDS = 2
TOLERANCE_SECONDS = 1
TIMEOUT_SECONDS = 65


def measure_restart(disk_latency, uses_trims):
    """Return the seconds from the gateway's start to its first read, or None after TIMEOUT_SECONDS."""
    # The disks are sparse files, of which about 2 GiB are written in total.
    with Cluster(disk_size="16G") as cluster:
        for name in ("vm", "neighbor"):
            cluster.run_command("volume", "create", name, "--size", "1G")
        uri = cluster.get_uri("vm", "gateway0")
        client, neighbor = NbdClient(uri), NbdClient(cluster.get_uri("neighbor", "gateway1"))
        data, neighbor_data = os.urandom(8 * KIB), os.urandom(160 * KIB)
        assert client.write_data(0, data) == 0
        for index in range(1, BATCH_COUNT):
            offset = index * 16 * KIB
            assert (client.trim_range(offset, len(data)) if uses_trims else client.write_data(offset, data)) == 0
            assert IS_CONTROL or neighbor.write_data(0, neighbor_data) == 0
        for node in list_nodes(12):
            cluster.run_local("fault", cluster.directory / node / "disk0", "slow", "--delay", disk_latency)
        cluster.wait_until_healthy()
        cluster.kill_processes(["gateway0"])
        cluster.run_local("start", "gateway0")
        start_time = time.monotonic()
        while (remaining_seconds := start_time + TIMEOUT_SECONDS - time.monotonic()) > 0:
            try:
                result = NbdClient(uri, remaining_seconds).read_data(0, len(data))
            except OSError as error:
                result = str(error)
            seconds = time.monotonic() - start_time
            if result == data:
                print(f"disk latency {disk_latency}: the first read succeeded after {seconds:.1f} s", flush=True)
                return seconds
            assert not isinstance(result, bytes), "the read returned wrong data"
            print(f"disk latency {disk_latency}: after {seconds:.1f} s the read failed with {result}", flush=True)
            time.sleep(0.1)
        print(f"status: {cluster.get_status()['problems']}", flush=True)
        return None


def describe_duration(seconds):
    return f"not within {TIMEOUT_SECONDS} s" if seconds is None else f"after {seconds:.1f} s"


durations = [measure_restart("1ms", uses_trims=False), measure_restart("6ms", uses_trims=True)]
exit_with_verdict(
    any(seconds is None or seconds > PROMISED_SECONDS + TOLERANCE_SECONDS for seconds in durations),
    (
        f"the restarted gateway served {describe_duration(durations[0])} with disks of 1 ms, and "
        f"{describe_duration(durations[1])} with disks of 6 ms"
    ),
)
