"""Group snapshots under a chain of dependent writes: number N goes to volume N modulo 3, once N - 1 is acknowledged."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from bench.local_cluster import MIB, reserve_ports, wait_until
from cluster_control import get_volume, start_command
from support import assert_refused, connect_nbd
from tcp_proxy import TcpProxy
from volume_content import open_volume, read_volume

VOLUMES = ["data", "log", "system"]
GROUP = ",".join(VOLUMES)
NUMBER_BYTES = 8


class ChainWriter:
    """Each number has bytes of its own, so a repeated write changes nothing."""

    def __init__(self, cluster):
        self.uris = [cluster.create_volume(name, MIB, f"gateway{index}") for index, name in enumerate(VOLUMES)]
        self.write_count = 0
        self.should_stop = threading.Event()

    @contextlib.contextmanager
    def run_in_background(self):
        with ThreadPoolExecutor() as executor:
            writer = executor.submit(self._write_numbers)
            try:
                self.wait_for_writes()
                yield
            finally:
                self.should_stop.set()
            writer.result()

    def wait_for_writes(self):
        expected_count = self.write_count + 30
        wait_until(lambda: self.write_count >= expected_count, "the chain advances")

    def _write_numbers(self):
        handles = {}
        while not self.should_stop.is_set():
            offset, index = divmod(self.write_count, len(VOLUMES))
            uri = self.uris[index]
            try:
                if uri not in handles:
                    handles[uri] = connect_nbd(uri)
                handles[uri].pwrite((self.write_count + 1).to_bytes(NUMBER_BYTES), offset * NUMBER_BYTES)
                self.write_count += 1
            except nbd.Error:
                handles.pop(uri, None)
                self.should_stop.wait(0.05)
        for handle in handles.values():
            with contextlib.suppress(nbd.Error):  # Its gateway may have been killed.
                handle.shutdown()


def count_chained_writes(contents):
    numbers = sorted(number for content in contents for offset in range(0, len(content), NUMBER_BYTES)
                     if (number := int.from_bytes(content[offset:offset + NUMBER_BYTES])))
    assert numbers == list(range(1, len(numbers) + 1))
    return len(numbers)


def count_snapshot_writes(cluster, name):
    uris = [cluster.run_command("snapshot", "uri", volume, name, "--gateway", "gateway0").strip() for volume in VOLUMES]
    return count_chained_writes(connect_nbd(uri).pread(MIB, 0) for uri in uris)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(gateway_count=2)


@pytest.fixture
def distant_gateway(cluster, data_directory):
    """gateway2, which the leader's requests reach 30 ms late. Otherwise no write would fit between two captures."""
    with reserve_ports(1) as port, contextlib.closing(TcpProxy(f"//127.0.0.1:{port}", 0.03)) as proxy, start_command(
            cluster, "gateway", "--name", "gateway2", "--listen", f"127.0.0.1:{port}", "--advertise", proxy.uri[2:],
            "--nbd-listen", f"unix:{data_directory}/nbd", "--state-directory", data_directory / "gateway2",
            log_name="gateway2") as process:
        wait_until(lambda: sum(gateway["is_up"] for gateway in cluster.api.get("/v1/gateways")) == 3, "gateway2 is up")
        yield process


def test_dependent_writes_keep_their_order_across_gateways_and_a_takeover(cluster, distant_gateway):
    writer = ChainWriter(cluster)
    bounds = {}

    def take_snapshot():
        name, min_count = f"snapshot{len(bounds)}", writer.write_count
        reply = cluster.query_object("snapshot", "create", GROUP, name)
        bounds[name] = range(min_count, writer.write_count + 2)
        assert [(entry["volume"], entry["group_size"]) for entry in reply["snapshots"]] == [(v, 3) for v in VOLUMES]
        writer.wait_for_writes()

    with writer.run_in_background():
        assert len({get_volume(cluster, name)["gateway"].split("/")[0] for name in VOLUMES}) == 3
        for _ in range(8):
            take_snapshot()
        replacement_uri = cluster.get_uri("system", "gateway0")
        distant_gateway.kill()
        writer.uris[2] = replacement_uri
        for _ in range(3):
            take_snapshot()
    counts = {name: count_snapshot_writes(cluster, name) for name in bounds}
    assert all(counts[name] in bounds[name] for name in bounds), (counts, bounds)

    cluster.run_command("snapshot", "rollback", GROUP, "snapshot3", "--force")
    assert count_chained_writes(read_volume(cluster, name, "gateway0") for name in VOLUMES) == counts["snapshot3"]
    with open_volume(cluster, "log", "gateway1"):
        assert_refused(cluster, "volume log has client", "snapshot", "rollback", f"{GROUP}@snapshot9")
    assert count_chained_writes(read_volume(cluster, name, "gateway0") for name in VOLUMES) == counts["snapshot3"]
    cluster.run_command("snapshot", "rollback", f"{GROUP}@snapshot9")
    assert count_chained_writes(read_volume(cluster, name, "gateway0") for name in VOLUMES) == counts["snapshot9"]
    cluster.run_command("snapshot", "delete", GROUP, "snapshot0")
    assert [get_volume(cluster, name)["snapshot_count"] for name in VOLUMES] == [len(bounds) - 1] * 3


def test_largest_group_with_the_longest_names(cluster):
    names = [f"{index:064}" for index in range(32)]
    for name in names:
        cluster.api.post("/v1/volumes", {"name": name, "size_bytes": MIB})
    assert len(cluster.query_object("snapshot", "create", ",".join(names), "s" * 64)["snapshots"]) == len(names)
    assert len(cluster.query_object("snapshot", "rollback", ",".join(names), "s" * 64)["volumes"]) == len(names)
    assert_refused(cluster, "at most 32 volumes", "snapshot", "create", ",".join([*names, "more"]), "other")
    assert_refused(cluster, "is invalid", "snapshot", "create", f"{names[0]},", "other")
