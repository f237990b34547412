"""A gateway at its descriptor limit survives SIGUSR1."""

import signal
import time

import nbd

from bench.local_cluster import open_processes
from descriptor_limit import DATA, exhaust_descriptors
from known_defect import assert_promise


def test_gateway_survives_sigusr1_at_the_descriptor_limit(cluster):
    with exhaust_descriptors(cluster) as handle, open_processes(["gateway0"], cluster.get_pids) as gateway:
        handle.aio_pread(nbd.Buffer(len(DATA)), 0)  # Its connects take any descriptor that becomes free.
        for _ in range(5000):
            gateway.send_signal(signal.SIGUSR1)
            time.sleep(0.002)
        assert_promise("gateway0" in cluster.get_pids(), "the gateway has exited")
