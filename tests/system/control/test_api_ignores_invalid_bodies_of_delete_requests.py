"""A DELETE request with a body that its route does not understand is refused, and changes nothing."""

from bench.local_cluster import MIB
from cluster_control import call_api
from known_defect import assert_promise

FORM_HEADERS = {"Content-Type": "multipart/form-data; boundary=part"}


def test_delete_request_with_an_invalid_body_changes_nothing(cluster):
    cluster.create_volume("vm", 16 * MIB)
    cluster.run_command("snapshot", "create", "vm", "daily")
    cluster.api.post("/v1/credentials/vm", {})
    usernames = cluster.api.post("/v1/credentials/vm", {})["usernames"]
    form = f'--part\r\nContent-Disposition: form-data; name="username"\r\n\r\n{usernames[0]}\r\n--part--\r\n'.encode()

    statuses = {
        "a form": call_api(cluster, "DELETE", "/v1/credentials/vm", form, headers=FORM_HEADERS)[0],
        "an unknown field": call_api(cluster, "DELETE", "/v1/losses", {"volume": "vm"})[0],
        "invalid JSON": call_api(cluster, "DELETE", "/v1/snapshots/vm/daily", b'{"dry_run": tru')[0],
    }
    assert_promise(all(400 <= status < 500 for status in statuses.values()), f"the statuses are {statuses}")
    assert_promise(cluster.api.get("/v1/credentials/vm")["usernames"] == usernames, "credentials were revoked")
    assert_promise(len(cluster.api.get("/v1/snapshots/vm")) == 1, "the snapshot was deleted")
