"""On a full cluster, trims of 512 bytes do not use up the space that other trims need."""

import random

import pytest

from bench.local_cluster import BLOCK_BYTES, GIB, MIB
from cluster_control import poll_until
from known_defect import assert_promise
from support import write_until_full
from volume_io import EXTENT_BYTES, make_data, open_uri, run_requests, try_request, write_extents, write_volume

TRIM_BYTES = 256 * MIB


def trim_range(uri):
    with open_uri(uri) as handle:
        handle.trim(TRIM_BYTES, 0)


@pytest.mark.parametrize("restarts_gateway", [False, True], ids=["running", "restarted"])
def test_full_cluster_can_be_trimmed_after_many_sector_trims(start_cluster, restarts_gateway):
    cluster = start_cluster(disk_size_bytes=128 * MIB, settings=("gateway.write_timeout=4s",))
    other_uri, filler_uri = cluster.create_volume("other", 64 * GIB), cluster.create_volume("filler", 64 * GIB)
    write_extents(other_uri, TRIM_BYTES // EXTENT_BYTES)
    filled_bytes = write_until_full([filler_uri], make_data("filler", EXTENT_BYTES))
    offsets = range(0, filled_bytes, BLOCK_BYTES)
    with open_uri(filler_uri) as handle:
        run_requests(handle, lambda offset: handle.aio_trim(512, offset),
                     random.Random(1).sample(offsets, min(30000, len(offsets))))
    if restarts_gateway:
        cluster.restart_processes(["gateway0"])

    assert_promise(poll_until(lambda: any(try_request(trim_range, uri) for uri in (filler_uri, other_uri)), 25),
                   "aligned trims of both volumes keep failing")
    assert_promise(poll_until(lambda: try_request(write_volume, cluster, "other", make_data("write")), 60),
                   "writes do not resume after the trim")
