"""`strew recover` works while each controller gets 3 read-only requests per second on an outdated etcd."""

import contextlib
import shutil
import threading
import time

from bench.fault_injection import kill_and_restart
from bench.local_cluster import MIB
from cluster_control import CONTROLLERS, ETCD_MEMBERS, call_api, poll_until, run_until_success, start_command
from known_defect import assert_promise
from support import run_tool

REQUESTS_PER_SECOND = 3


@contextlib.contextmanager
def poll_controllers(cluster):
    def send_request(controller):
        with contextlib.suppress(OSError):
            call_api(cluster, "GET", "/v1/volumes/vm", controller=controller, timeout_seconds=10)

    def send_requests():
        while not should_stop.wait(1 / REQUESTS_PER_SECOND):
            for controller in CONTROLLERS:
                request_threads.append(threading.Thread(target=send_request, args=(controller,)))
                request_threads[-1].start()

    should_stop, request_threads = threading.Event(), []
    poller = threading.Thread(target=send_requests)
    poller.start()
    try:
        yield
    finally:
        should_stop.set()
        poller.join()
        for thread in request_threads:
            thread.join()


def test_recover_succeeds_while_clients_poll_the_api(cluster):
    with kill_and_restart(cluster, ETCD_MEMBERS):
        for member in ETCD_MEMBERS:
            run_tool("cp", "--archive", "--sparse=always", member, f"{member}.backup", cwd=cluster.directory)
    run_until_success(cluster, "volume", "create", "vm", "--size", 16 * MIB)
    cluster.wait_for_health("ok")

    with poll_controllers(cluster):
        with kill_and_restart(cluster, ETCD_MEMBERS):
            for member in ETCD_MEMBERS:
                shutil.rmtree(cluster.directory / member)
                (cluster.directory / f"{member}.backup").rename(cluster.directory / member)
        time.sleep(25)  # The requests accumulate.
        with start_command(cluster, "recover") as recovery:
            assert_promise(poll_until(lambda: recovery.poll() is not None, 60), "`recover` has not ended after 60 s")
            assert_promise(recovery.returncode == 0, f"`recover` failed: {recovery.stdout.read()[-300:]}")
    assert [volume["name"] for volume in cluster.api.get("/v1/volumes")] == ["vm"]
