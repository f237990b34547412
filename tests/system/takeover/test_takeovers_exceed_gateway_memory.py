"""The first gateway that returns after a power loss takes over all journals within `gateway.memory`."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from bench.local_cluster import GIB, KIB, MIB, wait_until
from bench.process_metrics import read_peak_memory_bytes
from cluster_control import list_nodes
from inspection import find_log_events
from known_defect import assert_promise
from support import connect_nbd
from takeover_steps import count_deleted_journals
from volume_io import assert_content, make_data

GATEWAY_COUNT = 24
JOURNAL_BYTES = 120 * MIB
DEFAULT_MEMORY_BYTES = 3840 * MIB
WRITE_BYTES = 256 * KIB  # The largest that goes through the journal.


@pytest.mark.long
@pytest.mark.parametrize(("machine_count", "stopped_nodes", "late_nodes"), [
    pytest.param(12, [], [], id="with_write_quorum"),
    pytest.param(12, [], list_nodes(0, 3), id="without_write_quorum"),
    pytest.param(13, list_nodes(3, 6), list_nodes(0, 3), id="undecided")])
def test_takeover_of_24_journals_stays_within_the_gateway_memory(start_cluster, machine_count, stopped_nodes,
                                                                 late_nodes):
    def fill_journal(index):
        handle = connect_nbd(cluster.create_volume(f"volume{index}", GIB, f"gateway{index}"))
        data = make_data(f"volume{index}", WRITE_BYTES)
        for offset in range(0, JOURNAL_BYTES, WRITE_BYTES):
            handle.pwrite(data, offset)

    cluster = start_cluster(machine_count=machine_count, disk_size_bytes=8 * GIB, gateway_count=GATEWAY_COUNT)
    names = list(cluster.get_pids())
    if stopped_nodes:
        cluster.kill_processes(stopped_nodes)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(fill_journal, range(GATEWAY_COUNT)))
    cluster.kill_processes([name for name in names if name not in stopped_nodes])
    cluster.start_processes([name for name in names
                             if name not in late_nodes and (name == "gateway0" or not name.startswith("gateway"))])
    if stopped_nodes:
        wait_until(lambda: len(find_log_events(cluster, "gateway", "takeover_finished")) >= GATEWAY_COUNT,
                   "all volumes are adopted", 400)
    elif late_nodes:
        time.sleep(45)  # No takeover can end meanwhile.
    if late_nodes:
        cluster.start_processes(late_nodes)

    try:
        wait_until(lambda: count_deleted_journals(cluster) >= GATEWAY_COUNT, "all journals are taken over", 400)
    except TimeoutError as error:
        assert_promise(False, str(error))
    peak_bytes = read_peak_memory_bytes(cluster.get_pids()["gateway0"])
    assert peak_bytes <= DEFAULT_MEMORY_BYTES, f"gateway0 peaked at {peak_bytes // MIB} MiB"
    for index in range(GATEWAY_COUNT):
        uri, data = cluster.get_uri(f"volume{index}", "gateway0"), make_data(f"volume{index}", WRITE_BYTES)
        for offset in range(0, JOURNAL_BYTES, 24 * MIB):
            assert_content(uri, [data * (24 * MIB // WRITE_BYTES)], offset)
