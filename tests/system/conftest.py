"""Fixtures that start clusters of real processes and always stop them."""

import contextlib
import os
import shutil
import tempfile
from pathlib import Path

import pytest

from bench.local_cluster import BINARY_DIRECTORY, GIB, ClusterShape, run_local_cluster
from tests.system.qemu_guest import initramfs_path, kernel_path, libvirt_uri, start_guest  # noqa: F401
from tests.system.vhost_bridge import apply_test_frontend

pytest.register_assert_rewrite("support")

LOG_DIRECTORY = BINARY_DIRECTORY.parent / "test-logs"
SUBJECT_DIRECTORIES = {path for path in Path(__file__).parent.iterdir()
                       if path.name not in ("acceptance", "independent")}


def is_fault_scenario(test_item):
    """The tests in the directories of the subjects take long, and most of them leave their cluster with a fault."""
    return test_item.path.parent in SUBJECT_DIRECTORIES


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    for item in filter(is_fault_scenario, items):
        item.add_marker(pytest.mark.slow)


@pytest.fixture(scope="session")
def strew_binary():
    return Path(os.environ.get("STREW_BINARY", BINARY_DIRECTORY / "strew"))


@pytest.fixture
def data_directory():
    """A directory for disks and images. It is on tmpfs where that is large enough."""
    default_parent = "/dev/shm" if shutil.disk_usage("/dev/shm").free > 8 * GIB else None
    parent = os.environ.get("STREW_TEST_DIRECTORY", default_parent)
    with tempfile.TemporaryDirectory(prefix="strew-test-", dir=parent) as directory:
        yield Path(directory)


def save_logs(cluster_directory, output_directory):
    shutil.rmtree(output_directory, ignore_errors=True)
    output_directory.mkdir(parents=True)
    for path in cluster_directory.rglob("*.log"):
        shutil.copy(path, output_directory / "-".join(path.relative_to(cluster_directory).parts))


@pytest.fixture
def start_cluster(request, strew_binary, data_directory):
    """Starts a cluster with the given ClusterShape fields. Its logs are kept in build/test-logs/."""
    with contextlib.ExitStack() as stack:
        def start(parent_directory=data_directory, **shape):
            shape["settings"] = (*os.environ.get("STREW_TEST_SETTINGS", "").split(), *shape.get("settings", ()))
            directory = Path(tempfile.mkdtemp(dir=parent_directory))
            stack.callback(shutil.rmtree, directory)
            stack.callback(save_logs, directory, LOG_DIRECTORY / request.node.name)
            cluster = stack.enter_context(run_local_cluster(strew_binary, directory / "cluster", ClusterShape(**shape)))
            cluster = stack.enter_context(apply_test_frontend(cluster))
            if is_fault_scenario(request.node):  # A graceful shutdown without a write quorum waits for its timeouts.
                stack.callback(lambda: cluster.kill_processes(cluster.get_pids()))
            return cluster

        yield start


@pytest.fixture
def cluster(start_cluster):
    """The smallest cluster: 12 machines with one disk each, and one gateway."""
    return start_cluster()
