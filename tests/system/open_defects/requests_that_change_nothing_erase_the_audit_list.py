"""A tenant without volumes removes every other entry from the audit list, with requests that change nothing.

Trigger: an operator deletes a volume. A tenant's token then sends `DELETE /v1/trash` 10,000 times, with an empty
trash. A repeated `volume detach`, `volume attach`, or a transfer through a gateway with TLS adds such entries too.

Cause: `Command::apply_and_log` (src/controller/http/command.cc) adds an entry for each change function that
succeeds, also if it staged nothing, and `AuditLog::add_entry` has one bound for all tenants.

Control: the token sends `GET /v1/trash` as often.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from api_helper import ApiClient, create_tenant
from cluster_helper import IS_CONTROL, Cluster, exit_with_verdict

WORKER_COUNT = 25
REQUEST_COUNT = 10_000


def send_requests(client):
    for _ in range(REQUEST_COUNT // WORKER_COUNT):
        assert client.run_request("GET" if IS_CONTROL else "DELETE", "/v1/trash") in ([], {"purged_count": 0})


with Cluster(gateway_count=1) as cluster:
    token = create_tenant(cluster, "acme")
    cluster.run_command("volume", "create", "db", "--size", "1M")
    cluster.run_command("volume", "delete", "db", "--permanent")
    start_time = time.monotonic()
    with ThreadPoolExecutor(WORKER_COUNT) as pool:
        list(pool.map(send_requests, [ApiClient(cluster, token) for _ in range(WORKER_COUNT)]))
    elapsed_seconds = time.monotonic() - start_time
    entry_count = len(cluster.get_json("audit", "list", "--volume", "db"))
exit_with_verdict(
    entry_count == 0,
    (
        f"after {REQUEST_COUNT} requests without an effect in {elapsed_seconds:.0f} s, the audit "
        f"list has {entry_count} of the 2 entries of volume db"
    ),
)
