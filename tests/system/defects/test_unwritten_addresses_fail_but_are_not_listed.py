"""After the loss of the last index page, the unwritten addresses behind it are readable or listed as lost."""

import pytest

from bench.local_cluster import BLOCK_BYTES, MIB
from cluster_control import list_losses, poll_until
from known_defect import assert_promise
from test_lost_index_chunk_makes_intact_and_new_addresses_unreadable import (VOLUME_NAMES,
                                                                             start_cluster_with_lost_indexes)
from volume_io import read_with_retries

INDEXED_BYTES, UNWRITTEN_OFFSET = 24 * MIB, 48 * MIB


@pytest.mark.long
def test_unwritten_addresses_behind_a_lost_index_page_are_readable_or_listed(start_cluster):
    def are_all_readable_or_listed():
        listed_names = {loss["volume"] for loss in list_losses(cluster) if loss["lost_bytes"] > INDEXED_BYTES}
        names[:] = [name for name in names if name not in listed_names
                    and not read_with_retries(cluster.get_uri(name), BLOCK_BYTES, UNWRITTEN_OFFSET, 0)]
        return not names

    cluster, names = start_cluster_with_lost_indexes(start_cluster), list(VOLUME_NAMES)
    assert_promise(poll_until(are_all_readable_or_listed, 45), f"{names} return EIO at an unlisted address")
