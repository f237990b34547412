"""A client that connected in a control outage never reconnects to a volume that was rolled back under it."""

import contextlib
import signal
import time

import nbd

from bench.local_cluster import MIB, wait_until
from cluster_control import CONTROLLERS, get_volume, poll_for_stable_health, start_command
from support import connect_nbd
from volume_io import assert_content, make_data, wait_for_uri, write_volume


def run_stateless_gateway(cluster, gateway):
    """It has no --state-directory, in which it would record the clients that no controller knows."""
    return start_command(cluster, "gateway", "--name", gateway["name"], "--listen", gateway["address"],
                         "--nbd-listen", gateway["nbd_address"], log_name=gateway["name"])


def test_client_of_a_stateless_gateway_does_not_reconnect_after_a_rollback(cluster):
    [gateway] = cluster.api.get("/v1/gateways")
    cluster.create_volume("db", 16 * MIB)
    cluster.end_processes(["gateway0"], signal.SIGTERM)
    data = make_data("acknowledged")
    with run_stateless_gateway(cluster, gateway):
        uri = wait_for_uri(cluster, "db")
        cluster.wait_for_health("ok")
        write_volume(cluster, "db", make_data("snapshot"))
        cluster.run_command("snapshot", "create", "db", "nightly")
        wait_until(lambda: get_volume(cluster, "db")["clients"] == [], "the volume has no client")
        cluster.kill_processes(CONTROLLERS)
        allowed_contents = [data, None, make_data("snapshot")]
        with contextlib.suppress(nbd.Error):  # The gateway may refuse a client that it cannot record.
            handle = connect_nbd(uri)
            handle.pwrite(data, 0)
            allowed_contents.pop()
        time.sleep(1)
    cluster.start_processes(CONTROLLERS)

    with run_stateless_gateway(cluster, gateway):
        poll_for_stable_health(cluster, 20, 5)
        cluster.try_command("snapshot", "rollback", "db", "nightly")
        assert_content(uri, allowed_contents, timeout_seconds=3)
