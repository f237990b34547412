"""Keeps a `volume flatten` in progress."""

import contextlib

from bench.local_cluster import MIB, wait_until
from cluster_control import start_command
from known_defect import assert_promise
from volume_io import EXTENT_BYTES, assert_extents_readable, write_extents

EXTENT_COUNT = 32


@contextlib.contextmanager
def start_slow_flatten(cluster):
    """Yields the command once it copies. The disks are throttled until assert_flatten_succeeds."""
    def get_written_bytes():
        return sum(disk["writes"]["total_bytes"] for disk in cluster.api.get("/v1/disks"))

    write_extents(cluster.create_volume("image", EXTENT_COUNT * EXTENT_BYTES), EXTENT_COUNT)
    cluster.run_command("snapshot", "create", "image", "golden")
    cluster.run_command("volume", "clone", "image", "golden", "vm")
    stored_bytes = EXTENT_COUNT * EXTENT_BYTES * 12 // 8
    wait_until(lambda: get_written_bytes() >= stored_bytes, "the disks have reported the image")
    cluster.set_throttle(2 * MIB, 0)
    with start_command(cluster, "volume", "flatten", "vm") as flatten:
        wait_until(lambda: get_written_bytes() >= stored_bytes + 16 * MIB, "the flatten copies")
        yield flatten


def assert_flatten_succeeds(cluster, flatten):
    cluster.set_throttle(0, 0)
    output = flatten.communicate(timeout=180)[0]
    assert_promise(flatten.returncode == 0, f"the flatten exited with {flatten.returncode}: {output}")
    assert_extents_readable(cluster.get_uri("vm"), EXTENT_COUNT)
