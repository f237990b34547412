"""A dead gateway's volume stays unavailable, because its recoverer can write but cannot reach 8 disks of a former
lane.

Trigger: of 24 machines, gateway1 cannot reach 10, and writes through the other 14. gateway0 dies, and gateway1
becomes its recoverer. The guest reconnects to gateway2, which reaches every machine. `volume fence` does not end it
either. The control has no partition.

Cause: OwnerMonitor::tick and replace_stuck_recoverer (src/controller/volumes/owner_monitor.cc) replace a recoverer
only if it is silent or its own journal is unwritable. No progress of a recovery is required, and status names no
cause.
"""
import time

import nbd

from repair_cluster import IS_CONTROL, MIB, Cluster, connect_nbd, exit_with_verdict, log_message, try_write, wait_until

CUT_OFF_NODES = [f"node{index}" for index in range(10)]
BLOCK = b"a" * 4096


def try_read(cluster):
    try:
        return bytes(connect_nbd(cluster.get_uri("vm1", "gateway2")).pread(len(BLOCK), 0)) == BLOCK
    except nbd.Error as error:
        log_message("gateway2:", error.string)
        return False


def list_recoverers(cluster):
    lines = (cluster.directory / "logs" / f"{cluster.get_leader_name()}.log").read_text().splitlines()
    return [
        line.split("recoverer_gateway=")[1]
        for line in lines
        if "recoverer_assigned" in line and " gateway=gateway0 " in line
    ]


with Cluster(machine_count=24, gateway_count=3) as cluster:
    cluster.create_volume("vm1", 16 * MIB, "gateway0").pwrite(BLOCK, 0)
    # The controller prefers the gateway with fewer volumes as the recoverer.
    guests = [
        cluster.create_volume(f"other{index}", 16 * MIB, gateway)
        for index, gateway in enumerate(["gateway1"] + 3 * ["gateway2"])
    ]
    for guest in guests:
        guest.pwrite(BLOCK, 0)
    cluster.wait_until_healthy()
    if not IS_CONTROL:
        cluster.run_local("partition", "--from", "gateway1", "--to", ",".join(CUT_OFF_NODES))
    time.sleep(6)
    guests[0].pwrite(BLOCK, 0)
    cluster.kill_processes(["gateway0"])
    start_time = time.monotonic()
    log_message("recoverer:", wait_until(lambda: list_recoverers(cluster), 10))
    is_served = try_read(cluster)
    if not is_served:
        fence = cluster.try_command("volume", "fence", "vm1")
        log_message(f"`volume fence` exited with {fence.returncode}: {fence.stderr.strip()}")
        is_served = try_read(cluster)
    elapsed_seconds = time.monotonic() - start_time
    log_message(
        "gateway1 writes:", try_write(guests[0], BLOCK, 0), "recoverers:", list_recoverers(cluster),
        cluster.get_status()["problems"],
    )
    cluster.run_local("heal")
    log_message("served after the end of the partition:", try_read(cluster))
exit_with_verdict(
    elapsed_seconds > 20,
    f"vm1 is {'served' if is_served else 'not served'} {elapsed_seconds:.0f} s after its gateway died",
)
