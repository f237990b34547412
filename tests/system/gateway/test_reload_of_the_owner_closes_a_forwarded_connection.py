"""A client of a forwarding gateway stays connected while the volume's owner is reloaded."""

import contextlib
import signal
import time

from bench.local_cluster import BLOCK_BYTES, MIB, wait_until
from cluster_control import get_volume, send_signal
from known_defect import assert_promise
from raw_nbd import READ, RawNbdClient
from reload_steps import install_binary, restart_from_installed_binary
from support import connect_nbd
from volume_io import make_data


def install_delayed_successor(cluster, path, delay_path):
    """The successor creates `delay_path`, and starts once that is deleted."""
    install_binary(path, f"""#!/bin/bash
case "$*" in *--reload-state*) touch {delay_path}; while [ -e {delay_path} ]; do sleep 0.05; done;; esac
exec {cluster.binary} "$@"
""".encode())


def test_write_that_has_waited_for_its_probe_survives_the_reload(start_cluster, tmp_path):
    def has_write_waited():
        local_handle.pread(BLOCK_BYTES, 0)  # A local request defers the handoff to gateway1.
        return get_volume(cluster, "disk")["writes"]["longest_wait_seconds"] > 3

    cluster = start_cluster(gateway_count=2)
    install_delayed_successor(cluster, restart_from_installed_binary(cluster, "gateway0"), tmp_path / "delay")
    local_handle = connect_nbd(cluster.create_volume("disk", 64 * MIB, "gateway0"))
    local_handle.pwrite(make_data("first"), 0)
    with contextlib.closing(RawNbdClient(cluster.get_uri("disk", "gateway1"))) as client:
        # The probe of the write waits behind the reply that the client does not receive.
        client.send_request(READ, 0, 32 * MIB)
        for _ in range(10):
            local_handle.pwrite(make_data("foreign"), 0)
            time.sleep(0.05)
        cookie = client.send_write(MIB, make_data("forwarded"))
        wait_until(has_write_waited, "the write has waited for 3 s")
        send_signal(cluster, ["gateway0"], signal.SIGHUP)
        wait_until((tmp_path / "delay").exists, "gateway0 has started its successor")
        client.receive_reply()
        time.sleep(0.5)
        (tmp_path / "delay").unlink()
        reply = None
        with contextlib.suppress(ConnectionError):
            reply = client.receive_reply()
        assert_promise(reply == (cookie, 0), f"the reply to the write is {reply}")
