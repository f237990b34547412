"""The changelog's upgrade from 0.2.0, whose program this test builds: one restart of all processes under guests."""

import dataclasses
import signal

import pytest

from bench.local_cluster import BINARY_DIRECTORY, MIB, REPOSITORY_ROOT, ClusterShape, run_local_cluster, wait_until
from qemu_guest import KERNEL_ARGUMENTS
from reload_steps import reload_gateway
from support import assert_fully_redundant, run_tool

RELEASE_DIRECTORY = BINARY_DIRECTORY.parent / "f58c9f2"


@pytest.mark.long
@pytest.mark.timeout(3600)
def test_nbd_and_vhost_guests_see_no_error(strew_binary, data_directory, start_guest):
    run_tool(REPOSITORY_ROOT / "scripts/build_release.sh", "f58c9f2", RELEASE_DIRECTORY)
    shape = ClusterShape(machine_count=14, gateway_count=2, nbd_transport=None)
    with run_local_cluster(RELEASE_DIRECTORY / "strew", data_directory / "cluster", shape) as old:
        new = dataclasses.replace(old, binary=strew_binary)
        for name in ("nbd", "vhost"):
            old.create_volume(name, 128 * MIB)
        guests = [start_guest(uri, "-append", KERNEL_ARGUMENTS + " FILE_COUNT=24")
                  for uri in (old.get_uri("nbd", "gateway0"), old.get_vhost_uri("vhost", "gateway1"))]
        for guest in guests:
            guest.read_console_until("filling")

        names = [name for role in ("controller", "node", "gateway") for name in old.get_pids(role)]
        old.end_processes(names, signal.SIGTERM)
        guests[1].wait_for_blocked_write()
        new.start_processes(names)
        for guest in guests:
            guest.wait_for_completed_writes()
        wait_until(lambda: len({group["version"] for group in new.query_object("upgrade", "status")["processes"]}) == 1,
                   "all processes report the new version")
        for name in new.get_pids("gateway"):
            reload_gateway(new, name)
        guests[0].wait_for_writes()  # It also checks that QEMU has counted no failed request.
        for guest in guests:
            guest.reboot_and_check_files()
        for name in ("nbd", "vhost"):
            run_tool("nbdcopy", new.get_uri(name), data_directory / "guest.raw")
            run_tool("/sbin/e2fsck", "-f", "-n", data_directory / "guest.raw")
        assert_fully_redundant(new)
