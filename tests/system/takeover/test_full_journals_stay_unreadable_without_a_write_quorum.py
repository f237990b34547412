"""With 9 of 12 machines, one gateway serves reads for the volumes of any number of dead gateways."""

from concurrent.futures import ThreadPoolExecutor

from bench.local_cluster import GIB, KIB, MIB
from cluster_control import list_nodes, poll_until
from inspection import find_log_events
from known_defect import assert_promise
from raw_nbd import RawNbdClient
from support import connect_nbd
from volume_io import make_data, read_with_retries

WRITE_BYTES = 256 * KIB  # The largest that goes through the journal.
JOURNAL_BYTES = 120 * MIB
DEAD_GATEWAYS = [f"gateway{index}" for index in range(1, 9)]


def test_volumes_of_8_dead_gateways_are_readable_with_9_machines(start_cluster):
    def fill_journal(name):
        handle = connect_nbd(cluster.create_volume(name, GIB, name))
        for offset in range(0, JOURNAL_BYTES, WRITE_BYTES):
            handle.pwrite(data, offset)

    def is_readable(uri):
        try:
            RawNbdClient(uri, timeout_seconds=5).close()  # libnbd has no timeout for the handshake.
        except OSError:
            return False
        actual_data = read_with_retries(uri, len(data), timeout_seconds=0)
        assert actual_data in (None, data)
        return actual_data is not None

    cluster = start_cluster(disk_size_bytes=4 * GIB, gateway_count=len(DEAD_GATEWAYS) + 1,
                            settings=("gateway.read_timeout=5s",))
    data = make_data("journal", WRITE_BYTES)
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(fill_journal, DEAD_GATEWAYS))
    uris = [cluster.get_uri(name, "gateway0") for name in DEAD_GATEWAYS]
    cluster.kill_processes([*DEAD_GATEWAYS, *list_nodes(3)])

    poll_until(lambda: len(find_log_events(cluster, "gateway", "journal_recovered")) >= len(DEAD_GATEWAYS), 25, 1)
    with ThreadPoolExecutor(len(uris)) as pool:
        results = dict(zip(DEAD_GATEWAYS, pool.map(is_readable, uris)))
    assert_promise(all(results.values()), f"readable volumes: {results}")
