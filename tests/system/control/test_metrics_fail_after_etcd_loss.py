"""On an erased etcd, /metrics reports that health is `unavailable`."""

import contextlib
import shutil

from bench.fault_injection import kill_and_restart
from bench.local_cluster import wait_until
from cluster_control import ETCD_MEMBERS, call_api, poll_until
from known_defect import assert_promise


def test_metrics_report_unavailable_health_on_an_erased_etcd(cluster):
    def has_health_metric():
        with contextlib.suppress(OSError):
            return 'strew_health{health="unavailable"} 1' in call_api(cluster, "GET", "/metrics")[1]

    cluster.wait_for_health("ok")
    with kill_and_restart(cluster, ETCD_MEMBERS):
        for member in ETCD_MEMBERS:
            shutil.rmtree(cluster.directory / member)
    wait_until(lambda: "strew recover" in cluster.try_command("status").stdout, "status advises a recovery")
    assert_promise(poll_until(has_health_metric, 10), "/metrics does not report the health")
