"""The resume service continues the guests that a volume has paused, after a migration, a block job or its restart."""

import json
import signal
import subprocess
from urllib.parse import unquote, urlsplit

import pytest

from bench.fault_injection import partition_network
from bench.local_cluster import MIB, wait_until
from cluster_control import list_nodes, poll_until
from guest_steps import boot_guest, migrate_guest, poll_write_status, start_destination, start_write, try_write
from known_defect import assert_promise
from qemu_guest import RESUME_PROGRAM
from support import run_in_background


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(gateway_count=2, settings=("gateway.write_timeout=3s",))
    get_qmp_directory(cluster).mkdir()
    return cluster


def get_qmp_directory(cluster):
    return cluster.directory.parent / "qmp"


def run_service(cluster, **options):
    return run_in_background(RESUME_PROGRAM, "--qmp-directory", get_qmp_directory(cluster), **options)


def make_options(cluster, volume_name, gateway):
    """Unlike -drive, -blockdev keeps the io-status of a disk's first error."""
    address = urlsplit(cluster.get_uri(volume_name, gateway))
    return ["-blockdev", f"driver=nbd,node-name=disk0,server.type=inet,server.host={address.hostname},"
            f"server.port={address.port},export={unquote(address.path[1:])},reconnect-delay=2",
            "-device", "virtio-blk-pci,drive=disk0,werror=stop,rerror=stop",
            "-qmp", f"unix:{get_qmp_directory(cluster)}/{gateway},server=on,wait=off"]


def boot_watched_guest(cluster, start_guest, volume_name, gateway):
    cluster.create_volume(volume_name, 64 * MIB)
    guest = boot_guest(start_guest, None, *make_options(cluster, volume_name, gateway))
    assert try_write(guest)
    return guest


def remove_write_quorum(cluster, gateway):
    return partition_network(cluster, [gateway], list_nodes(3))


def pause_by_write(guest):
    start_write(guest, delay_seconds=1)
    wait_until(lambda: guest.get_run_state() == "io-error", "an I/O error pauses the guest")


def pause_by_eio(cluster, guest, gateway):
    cluster.end_processes([gateway], signal.SIGTERM)
    pause_by_write(guest)
    cluster.start_processes([gateway])


def assert_resumed(guest):
    assert_promise(poll_until(lambda: guest.get_run_state() == "running", 30), "the guest stays paused")
    assert poll_write_status(guest) == "0"


def assert_never_resumed(cluster, guest):
    with run_service(cluster, stderr=subprocess.PIPE, text=True) as service:
        assert "guest_not_resumed" in service.stderr.readline()
    assert guest.get_run_state() == "io-error"


def test_migrated_guest_is_resumed(cluster, start_guest):
    with run_service(cluster):
        source = boot_watched_guest(cluster, start_guest, "guest", "gateway0")
        with remove_write_quorum(cluster, "gateway0"):
            pause_by_write(source)
            destination = start_destination(cluster, start_guest, None, *make_options(cluster, "guest", "gateway1"))
            migrate_guest(source, destination)
        assert_resumed(destination)
        assert source.get_run_state() == "postmigrate"


def test_guest_with_a_mirror_job_is_resumed(cluster, start_guest):
    with run_service(cluster):
        guest = boot_watched_guest(cluster, start_guest, "guest", "gateway0")
        guest.run_command("blockdev-add", {"driver": "null-co", "node-name": "target", "size": 64 * MIB})
        guest.run_command("blockdev-mirror", {"job-id": "copy", "device": "disk0", "target": "target", "sync": "full"})
        with remove_write_quorum(cluster, "gateway0"):
            pause_by_write(guest)
        assert_resumed(guest)


def test_service_resumes_guests_that_paused_while_it_was_stopped(cluster, start_guest):
    cluster.kill_processes(["gateway1"])
    guest = boot_watched_guest(cluster, start_guest, "guest", "gateway0")
    pause_by_eio(cluster, guest, "gateway0")
    with run_service(cluster):
        assert_resumed(guest)
    with remove_write_quorum(cluster, "gateway0"):
        pause_by_write(guest)
    with run_service(cluster):
        assert_resumed(guest)


def test_guest_that_another_disk_has_paused_stays_paused(cluster, start_guest):
    cluster.create_volume("guest", 64 * MIB)
    failing_disk = {"driver": "blkdebug", "node-name": "other", "image": {"driver": "null-co", "read-zeroes": True},
                    "inject-error": [{"event": "none", "iotype": "write"}]}
    guest = boot_guest(start_guest, None, "-blockdev", json.dumps(failing_disk), "-device",
                       "virtio-blk-pci,drive=other,werror=stop", *make_options(cluster, "guest", "gateway0"))
    pause_by_write(guest)
    assert_never_resumed(cluster, guest)


def test_fenced_guest_stays_paused(cluster, start_guest):
    guest = boot_watched_guest(cluster, start_guest, "guest", "gateway0")
    cluster.run_command("volume", "fence", "guest")
    pause_by_write(guest)
    assert_never_resumed(cluster, guest)


def test_destination_that_was_told_to_stay_stopped_is_not_resumed(cluster, start_guest):
    with run_service(cluster):
        source = boot_watched_guest(cluster, start_guest, "guest", "gateway0")
        with remove_write_quorum(cluster, "gateway0"):
            pause_by_write(source)
            options = make_options(cluster, "guest", "gateway1")
            destination = start_destination(cluster, start_guest, None, "-S", *options)
            migrate_guest(source, destination)
        assert_promise(not poll_until(lambda: destination.get_run_state() == "running", 15), "the guest was resumed")
