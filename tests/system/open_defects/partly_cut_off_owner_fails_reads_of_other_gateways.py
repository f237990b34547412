"""A client of a fully connected gateway gets EIO, because the volume's owner cannot reach 5 of 16 running machines.

Trigger: gateway0, which has a client too, is partitioned from 5 of 16 nodes. In the control it is partitioned from
4.

Cause (from the code): JournalOwner::is_writable and can_take_volumes look only at the journal's active lane. A
gateway that has a lane with 10 reachable members keeps and accepts volumes, although it cannot decode the chunks
that span all 5 machines.
"""

import threading
import time

import nbd
from cluster_helper import IS_CONTROL, KIB, MIB, Cluster, connect_nbd, exit_with_verdict, list_nodes

CHUNK_BYTES = 4 * MIB
CHUNK_COUNT = 24


def use_until_stopped(handle, stop):
    while not stop.wait(0.1):
        try:
            handle.pread(4 * KIB, 127 * MIB)
        except nbd.Error:
            return


def main():
    with Cluster(machine_count=16) as cluster:
        owner_handle, stop, errors = cluster.create_volume("vm", 128 * MIB), threading.Event(), []
        for index in range(CHUNK_COUNT):
            owner_handle.pwrite(b"x" * CHUNK_BYTES, index * CHUNK_BYTES)
        threading.Thread(target=use_until_stopped, args=(owner_handle, stop), daemon=True).start()
        handle = connect_nbd(cluster.get_uri("vm", "gateway1"))
        cluster.wait_until_healthy()
        cluster.run_local("partition", "--from", "gateway0", "--to", ",".join(list_nodes(4 if IS_CONTROL else 5)))
        time.sleep(3)

        def record_result(error):
            errors.append(error.value)
            return 1

        for index in range(CHUNK_COUNT):
            handle.aio_pread(nbd.Buffer(CHUNK_BYTES), index * CHUNK_BYTES, record_result)
        while handle.aio_in_flight() > 0:
            handle.poll(-1)
        stop.set()
        owner = cluster.get_json("volume", "show", "vm")["gateway"]
        print(cluster.get_status()["problems"])
    failure_count = sum(error != 0 for error in errors)
    exit_with_verdict(
        failure_count > 0, f"{failure_count} of {CHUNK_COUNT} reads through gateway1 failed; the owner is {owner}"
    )


main()
