"""A gateway's resident memory does not depend on how its nodes are addressed."""

import contextlib
import os
import subprocess
from pathlib import Path

from bench.local_cluster import MIB, wait_until
from support import connect_nbd


def count_used_heap_segments(pid):
    """Counts the 32 MiB segments of the huge page heap whose first page is resident, which only the allocator writes.

    Each becomes resident as a whole. Unlike the resident size, the count does not wait for the prefaulting thread."""
    count = 0
    with open(f"/proc/{pid}/pagemap", "rb", buffering=0) as pagemap:
        for line in Path(f"/proc/{pid}/smaps").read_text().splitlines():
            if "-" in (first_word := line.split()[0]):
                start, end = (int(address, 16) for address in first_word.split("-"))
            elif first_word == "VmFlags:" and "hg" in line.split():
                addresses = range(start, end, 32 * MIB)
                count += sum(os.pread(pagemap.fileno(), 8, address // 4096 * 8)[7] >> 7 for address in addresses)
    return count


def test_name_lookups_take_no_segments_of_the_huge_page_heap(start_cluster):
    cluster = start_cluster(settings=("gateway.bulk_threads=4",))
    uri = cluster.create_volume("volume", 4 * MIB)

    def write_and_count_segments():
        data = os.urandom(4 * MIB)
        handle = connect_nbd(uri)
        handle.pwrite(data, 0)
        assert handle.pread(len(data), 0) == data
        return count_used_heap_segments(cluster.get_pids()["gateway0"])

    numeric_count = write_and_count_segments()
    pids = cluster.get_pids("node")
    commands = [Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1] for pid in pids.values()]
    cluster.kill_processes([*pids, "gateway0"])
    with contextlib.ExitStack() as stack:
        for command in commands:
            address = command[command.index("--listen") + 1].replace("127.0.0.1", "localhost")
            stack.callback(stack.enter_context(subprocess.Popen([*command, "--advertise", address])).kill)
        wait_until(lambda: all("localhost" in machine["address"] for machine in cluster.api.get("/v1/machines")),
                   "all nodes have registered by name")
        cluster.start_processes(["gateway0"])
        cluster.wait_for_health("ok")
        assert write_and_count_segments() <= numeric_count + 1
