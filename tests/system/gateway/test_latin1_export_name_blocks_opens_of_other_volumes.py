"""An export name that is not UTF-8 is refused like any unknown one, while other volumes open."""

import contextlib
import itertools
import subprocess
import time

from bench.local_cluster import MIB
from cluster_control import poll_until
from known_defect import assert_promise
from support import run_in_background
from volume_io import make_data, try_request, write_volume


def test_export_name_in_latin1_is_refused_and_blocks_no_other_open(cluster):
    def open_volume_and_check_clients():
        name = f"vm{next(volume_indexes)}"
        cluster.create_volume(name, MIB)
        assert_promise(try_request(write_volume, cluster, name, make_data(name)), f"{name} did not open")
        return all(client.poll() is not None for client in clients)

    uri, volume_indexes, clients = f"nbd://{cluster.get_nbd_addresses()['gateway0']}/caf%E9", itertools.count(), []
    with contextlib.ExitStack() as stack:
        for _ in range(8):
            clients.append(stack.enter_context(run_in_background("nbdinfo", "--size", uri, stderr=subprocess.DEVNULL)))
            time.sleep(0.025)
        deadline = time.monotonic() + 25
        assert_promise(poll_until(open_volume_and_check_clients, 25) and time.monotonic() < deadline,
                       "the name was not refused within 25 s")
    assert all(client.returncode == 1 for client in clients)
