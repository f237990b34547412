"""The roots of idle volumes fill a gateway's journal for good, and all of its volumes get ENOSPC on a nearly empty
cluster.

Trigger: no fault. Clones of one golden image, whose root has about 500 bytes, each get one 4 KiB write through one
gateway and are then closed. The journal's limit is an eighth of a disk and at most 256 MiB, so about 1,600 clones
suffice with disks of 64 MiB. DISK_SIZE and CLONE_COUNT select other sizes.

Effect: every write to any volume of that gateway fails with ENOSPC, without an end, while its thread appends the
same roots again at 100% of a core. If the gateway is killed, the one that takes over gets the same state.

Cause: each slice has a copy of a root record, so it counts 8 times in the journal's length. A volume's last root
stays in the journal until the volume is handed off: JournalTruncator::advance_volume
(src/volume/journal_truncator.cc) can only append it again with carry_index_forward. JournalTruncator::update_budget
allows 4 KiB for each volume, which is less than 8 roots, and clamps that to Journal::get_length_limit(). An idle
volume is never released, and nothing refuses an attach.

--control writes only a quarter of the clones.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_helper import IS_CONTROL, MIB, Cluster, exit_with_verdict, wait_until
from stress_helper import ApiClient, PipelinedNbdClient, get_processor_seconds, log, make_block

CLONE_COUNT = int(os.environ.get("CLONE_COUNT", 2400)) // (4 if IS_CONTROL else 1)
GENERATION_COUNT = 14  # Each adds one checkpoint run to the root, and a volume has up to 16.
RECOVERY_TIMEOUT_SECONDS = 40


def write_once(uri, volume_name, offset):
    client = PipelinedNbdClient(uri, volume_name)
    error_number = client.write(offset, make_block(offset))
    client.close()
    return error_number


with Cluster("--set", "gateway.write_timeout=10s", disk_size=os.environ.get("DISK_SIZE", "64M")) as cluster:
    api = ApiClient(cluster)
    for name in ("image0", "guest0", "guest1"):
        api.request("POST", "/v1/volumes", {"name": name, "size_bytes": 64 * MIB})
    uri = cluster.get_uri("image0")
    guests = [PipelinedNbdClient(cluster.get_uri(f"guest{index}", f"gateway{index}")) for index in range(2)]
    for generation in range(GENERATION_COUNT):
        assert write_once(uri, f"image{generation}", generation * 8192) == 0
        api.request("POST", f"/v1/volumes/image{generation}/clones", {"name": f"image{generation + 1}"})
    api.request("POST", f"/v1/snapshots/image{GENERATION_COUNT}", {"name": "golden"})
    assert [guest.write(0, make_block(1)) for guest in guests] == [0, 0]
    errors = []

    def write_clone(index):
        if errors:
            return False
        api.request("POST", f"/v1/snapshots/image{GENERATION_COUNT}/golden/clones", {"name": f"clone{index}"})
        if error_number := write_once(uri, f"clone{index}", MIB):
            errors.append(error_number)
        if index % 5000 == 4999:
            log(f"{index + 1} clones")
        return not error_number

    with ThreadPoolExecutor(48) as pool:
        written_count = sum(pool.map(write_clone, range(CLONE_COUNT)))
    log(f"{written_count} clones were written; errno values: {set(errors)}")
    pid = cluster.get_pids()["gateway0"]
    start_time, start_seconds = time.monotonic(), get_processor_seconds(pid)
    is_writable = wait_until(lambda: guests[0].write(0, make_block(2)) == 0, RECOVERY_TIMEOUT_SECONDS)
    core_count = (get_processor_seconds(pid) - start_seconds) / (time.monotonic() - start_time)
    status = cluster.get_status()
    used_percent = 100 * status["used_bytes"] // status["capacity_bytes"]
    log(f"guest0 is_writable={is_writable}; gateway0 uses {core_count:.2f} cores; {status['problems']}")
    cluster.kill_processes(["gateway0"])
    time.sleep(20)
    is_recoverer_writable = wait_until(lambda: guests[1].write(0, make_block(2)) == 0, RECOVERY_TIMEOUT_SECONDS / 2)
    log(f"after gateway0 was killed, guest1 is_writable={is_recoverer_writable}; {cluster.get_status()['problems']}")

exit_with_verdict(
    bool(errors) or not is_writable or not is_recoverer_writable,
    (
        f"with {written_count} written clones and {used_percent}% of the capacity in use, an unrelated volume "
        f"{'takes' if is_writable else 'refuses'} writes, and one of the recoverer "
        f"{'takes' if is_recoverer_writable else 'refuses'} them"
    ),
)
