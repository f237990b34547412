"""The controller's probe of an HTTPS client does not wait for a delayed TCP acknowledgement."""

import contextlib
import http.client
import ssl
import time

from bench.local_cluster import wait_until

MIN_DELAYED_ACK_SECONDS = 0.04


def test_some_changing_https_request_is_faster_than_a_delayed_acknowledgement(start_cluster):
    cluster = start_cluster(settings=["cluster.encryption=always"])
    context = ssl.create_default_context(cadata=cluster.run_command("ca-certificate"))
    address = cluster.cluster_settings["api_addresses"][0]

    def measure_request_seconds():
        with contextlib.closing(http.client.HTTPSConnection(address, context=context)) as connection:
            connection.connect()
            start_time = time.monotonic()
            connection.request("DELETE", "/v1/trash", headers={"Authorization": f"Bearer {cluster.api_token}"})
            assert connection.getresponse().status == 200
            return time.monotonic() - start_time

    # A load on the host can slow down most requests, but only the defect slows down all of them.
    wait_until(lambda: measure_request_seconds() < 0.9 * MIN_DELAYED_ACK_SECONDS, "a request takes under 36 ms")
