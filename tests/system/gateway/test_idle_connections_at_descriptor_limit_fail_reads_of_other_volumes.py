"""A gateway at its descriptor limit refuses new connections, and keeps serving the earlier ones."""

from bench.local_cluster import MIB
from descriptor_limit import DATA, exhaust_descriptors
from known_defect import assert_promise
from volume_io import try_read, try_request


def test_earlier_client_is_served_at_the_descriptor_limit(cluster):
    with exhaust_descriptors(cluster) as handle:
        assert_promise(try_read(handle, len(DATA)) == DATA, "the read of an earlier client failed")
        assert_promise(try_request(handle.pwrite, DATA, 16 * MIB), "the write of an earlier client failed")
