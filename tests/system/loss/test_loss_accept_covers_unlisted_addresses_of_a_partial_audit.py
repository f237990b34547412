"""`loss accept` while one more machine is stopped gives up no address that `loss list` has never shown."""

import random
import signal
import time

import nbd
import pytest

from bench.fault_injection import kill_and_restart
from bench.local_cluster import BLOCK_BYTES, GIB, MIB
from cluster_control import list_losses, list_nodes, poll_until, wait_for_idle_repair
from disk_damage import replace_machines
from known_defect import assert_promise
from support import wait_for_command
from volume_io import make_data, open_uri, run_requests

VOLUME_NAMES = [f"volume{index}" for index in range(4)]
VOLUME_BYTES = 16 * GIB
# Enough extents for index pages in most data fragments of the index base's chunk.
WRITTEN_OFFSETS = random.Random(0).sample(range(0, VOLUME_BYTES, BLOCK_BYTES), 6144)


def write_sparse_content(cluster, name):
    data = nbd.Buffer.from_bytearray(bytearray(make_data("acknowledged")))
    with open_uri(cluster.get_uri(name)) as handle:
        assert run_requests(handle, lambda offset: handle.aio_pwrite(data, offset), WRITTEN_OFFSETS)


def list_unreadable_blocks(uri):
    offsets = set()
    with open_uri(uri) as handle:
        cookies = {offset: handle.aio_pread(nbd.Buffer(BLOCK_BYTES), offset) for offset in WRITTEN_OFFSETS}
        for offset, cookie in cookies.items():
            try:
                wait_for_command(handle, cookie)
            except nbd.Error:
                offsets.add(offset)
    return offsets


@pytest.mark.long
def test_acceptance_with_a_stopped_machine_covers_only_listed_addresses(start_cluster):
    cluster = start_cluster(disk_size_bytes=128 * MIB, settings=("gateway.read_timeout=1s", "gateway.idle_timeout=1s"))
    uris = {name: cluster.create_volume(name, VOLUME_BYTES) for name in VOLUME_NAMES}
    for name in uris:
        write_sparse_content(cluster, name)
    time.sleep(5)  # The idle volumes merge their indexes.
    cluster.wait_for_health("ok")
    accepted_bytes = dict.fromkeys(uris, 0)

    def accept_listed_losses():
        for loss in list_losses(cluster):
            print(loss["volume"], loss["lost_chunk_count"], "chunks,", loss["lost_bytes"], "bytes")
            accepted_bytes[loss["volume"]] += loss["lost_bytes"]
            cluster.try_command("loss", "accept", loss["volume"])
        return cluster.get_health() == "ok"

    cluster.end_processes(["gateway0"], signal.SIGTERM)  # So the first audit follows both faults.
    replace_machines(cluster, list_nodes(5))
    wait_for_idle_repair(cluster)
    with kill_and_restart(cluster, ["node5"]):
        cluster.start_processes(["gateway0"])
        poll_until(lambda: len(list_losses(cluster)) == len(uris), 25)
        time.sleep(3)
        accept_listed_losses()
    print("all machines are running")
    poll_until(accept_listed_losses, 40, interval_seconds=0.5)
    status = cluster.get_status()
    print(status["health"], status["problems"])

    for name, uri in uris.items():
        if accepted_bytes[name] >= len(WRITTEN_OFFSETS) * BLOCK_BYTES:
            continue
        unreadable_bytes = len(list_unreadable_blocks(uri) & list_unreadable_blocks(uri)) * BLOCK_BYTES
        assert_promise(unreadable_bytes <= accepted_bytes[name],
                       f"{unreadable_bytes} written bytes of {name} are unreadable at health {status['health']}, but "
                       f"{accepted_bytes[name]} were listed and accepted; `loss list` shows {list_losses(cluster)}")
