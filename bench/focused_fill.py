"""Fills volumes through temporary gateways that write only into the placement ranges of given disks.

The disks then hold a twelfth of all stored bytes, as real chunks that were written by the product's own write path.
"""

import contextlib
import subprocess
from collections.abc import Iterator, Sequence

from bench.load_generator import LoadGenerator
from bench.local_cluster import LocalCluster, reserve_ports, wait_until

LOADER_COUNT = 8
LOADER_NAMES = [f"loader{index}" for index in range(LOADER_COUNT)]


def list_up_gateways(cluster: LocalCluster) -> set[str]:
    return {gateway["name"] for gateway in cluster.api.get("/v1/gateways") if gateway["is_up"]}


@contextlib.contextmanager
def run_loaders(cluster: LocalCluster, disk_ids: Sequence[int]) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        base_port = stack.enter_context(reserve_ports(2 * LOADER_COUNT))
        for index, name in enumerate(LOADER_NAMES):
            log_file = stack.enter_context(cluster.get_log_path(name).open("a"))
            process = stack.enter_context(subprocess.Popen(
                [cluster.binary, "gateway", "--config", cluster.config_path, "--name", name,
                 "--listen", f"127.0.0.1:{base_port + 2 * index}",
                 "--nbd-listen", f"127.0.0.1:{base_port + 2 * index + 1}",
                 "--benchmark-disks", ",".join(map(str, disk_ids))], stdout=log_file, stderr=log_file))
            stack.callback(process.terminate)
        wait_until(lambda: list_up_gateways(cluster).issuperset(LOADER_NAMES), "the loaders are up", 300)
        yield


def move_volumes(cluster: LocalCluster, load: LoadGenerator, volume_names: Sequence[str],
                 gateways: Sequence[str]) -> None:
    """Reads the volumes through `gateways`, in rotation, until their owners have handed them off."""
    expected_gateways = {name: gateways[index % len(gateways)] for index, name in enumerate(volume_names)}
    load.uris = [cluster.get_uri(name, gateway) for name, gateway in expected_gateways.items()]

    def have_volumes_moved() -> bool:
        load.run("--write-percent", 0, "--rate", 10 * len(volume_names), "--duration", 0.5, "--reconnect")
        return expected_gateways == {volume["name"]: volume["gateway"] for volume in cluster.api.get("/v1/volumes")}

    wait_until(have_volumes_moved, f"the volumes are attached to {gateways}", 300)


def fill_disks(cluster: LocalCluster, load: LoadGenerator, volume_names: Sequence[str],
               disk_ids: Sequence[int]) -> None:
    """Overwrites the volumes, and leaves them attached to the cluster's own gateways."""
    with run_loaders(cluster, disk_ids):
        move_volumes(cluster, load, volume_names, LOADER_NAMES)
        load.fill_volumes("--sizes", "4M", "--depth", 2, "--threads", LOADER_COUNT, "--timeout", 120)
        move_volumes(cluster, load, volume_names, list(cluster.get_pids("gateway")))
    # The gateway that takes over a loader's journal finds no volume in it.
    wait_until(lambda: list_up_gateways(cluster).isdisjoint(LOADER_NAMES), "the loaders are down")
