"""The tests in this directory are `slow`, and most of them leave their cluster with a fault."""

from pathlib import Path

import pytest


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    for item in items:
        if item.path.is_relative_to(Path(__file__).parent):
            item.add_marker(pytest.mark.slow)


@pytest.fixture
def start_cluster(start_cluster):
    """Ends each cluster with SIGKILL, because a graceful shutdown without a write quorum waits for its timeouts."""
    clusters = []

    def start(**shape):
        clusters.append(start_cluster(**shape))
        return clusters[-1]

    yield start
    for cluster in clusters:
        cluster.kill_processes(cluster.get_pids())
