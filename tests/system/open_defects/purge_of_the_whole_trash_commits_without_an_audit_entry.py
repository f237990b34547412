"""`trash purge --all` destroys entries before its audit entry exists, so a controller's crash leaves no record of it.

Trigger: a tenant's token purges a trash of 1,500 entries through the leader's API, and the leader is killed
meanwhile. Hundreds of entries are gone for good, and the audit list does not name the request.

Cause: `handle_trash_purge` (src/controller/http/trash_api.cc) commits after every 100 entries, and calls
`Command::apply_deletion`, which adds the audit entry, only after the last.

Control: the leader is killed after the request has returned.
"""

import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from api_helper import ApiClient, create_tenant
from cluster_helper import CONTROLLERS, IS_CONTROL, Cluster, exit_with_verdict, wait_until

ENTRY_COUNT = 1500
WORKER_COUNT = 30


def fill_trash(client, worker_index):
    for index in range(ENTRY_COUNT // WORKER_COUNT):
        name = f"acme-{worker_index}-{index}"
        client.run_request("POST", "/v1/volumes", {"name": name, "size_bytes": 4096})
        client.run_request("DELETE", f"/v1/volumes/{name}", {"force": True})


def request_purge(client):
    try:
        client.send_request("DELETE", "/v1/trash")
    except Exception as error:
        print(f"the purge request ended with {error!r}")


with Cluster(gateway_count=1) as cluster:
    token = create_tenant(cluster, "acme")
    leader = cluster.get_status()["leader"]
    leader_pid = cluster.get_pids()[leader]
    clients = [ApiClient(cluster, token, CONTROLLERS.index(leader)) for _ in range(WORKER_COUNT)]
    with ThreadPoolExecutor(WORKER_COUNT) as pool:
        list(pool.map(fill_trash, clients, range(WORKER_COUNT)))
    with open(cluster.directory / "logs" / f"{leader}.log") as log:
        log.read()
        thread = threading.Thread(target=request_purge, args=(clients[0],))
        thread.start()
        log_pieces = []

        def has_logged_several_commits():
            log_pieces.append(log.read())
            return "".join(log_pieces).count("trash_purged") >= 300

        assert wait_until(has_logged_several_commits, 20, 0.0005)
    if IS_CONTROL:
        thread.join()
    os.kill(leader_pid, signal.SIGKILL)
    thread.join()
    assert wait_until(lambda: cluster.get_status().get("leader") not in (None, leader), 60)
    purged_count = ENTRY_COUNT - len(cluster.get_json("trash", "list"))
    entries = [entry for entry in cluster.get_json("audit", "list") if entry["path"].startswith("/v1/trash")]
    assert purged_count > 0
exit_with_verdict(
    not entries,
    f"{purged_count} of {ENTRY_COUNT} entries are purged, and the audit list has {len(entries)} entries for /v1/trash",
)
