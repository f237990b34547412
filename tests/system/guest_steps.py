"""Steps of the tests that boot a guest with a shell, or drive a vhost-user queue themselves."""

import select
import tempfile

from bench.local_cluster import BLOCK_BYTES, wait_until
from cluster_control import get_volume, poll_until
from qemu_guest import FAST_MIGRATION, SHELL_OPTIONS
from vhost_bridge import BlockDevice


def boot_guest(start_guest, uri, *options):
    guest = start_guest(uri, *SHELL_OPTIONS, *options)
    guest.read_console_until("ready")
    return guest


def start_destination(cluster, start_guest, uri, *options):
    channel = f"unix:{tempfile.mkdtemp(dir=cluster.directory.parent)}/migration"
    guest = start_guest(uri, *SHELL_OPTIONS, "-incoming", channel, *options)
    guest.channel = channel
    return guest


def start_migration(source, destination, parameters):
    source.run_command("migrate-set-parameters", parameters)
    source.run_command("migrate", {"uri": destination.channel})


def finish_migration(source, destination):
    source.run_command("migrate-set-parameters", FAST_MIGRATION)
    source.wait_for_migration("completed")
    wait_until(lambda: destination.get_run_state() != "inmigrate", "the destination has loaded the state")


def migrate_guest(source, destination):
    start_migration(source, destination, FAST_MIGRATION)
    finish_migration(source, destination)


def get_disk_bytes(guest):
    return int(guest.run_shell("blockdev --getsize64 /dev/vda"))


def start_write(guest, offset=0, delay_seconds=0):
    """The delay lets the shell answer before a failed write pauses the guest."""
    guest.run_shell(f": >/tmp/status; (sleep {delay_seconds}; dd if=/dev/urandom of=/dev/vda bs=4k count=1 "
                    f"seek={offset // BLOCK_BYTES} oflag=direct conv=notrunc 2>/dev/null; echo $? >/tmp/status) &")


def poll_write_status(guest, timeout_seconds=60):
    """Returns the exit status of start_write as a string, which is empty if the write has not completed."""
    poll_until(lambda: guest.run_shell("cat /tmp/status"), timeout_seconds)
    return guest.run_shell("cat /tmp/status")


def try_write(guest, offset=0, timeout_seconds=60):
    start_write(guest, offset)
    return poll_write_status(guest, timeout_seconds) == "0"


def wait_for_owner(cluster, volume_name, gateway):
    wait_until(lambda: get_volume(cluster, volume_name)["gateway"] == gateway, f"{gateway} owns {volume_name}")


def get_socket_path(cluster, volume_name, gateway="gateway0"):
    return cluster.get_vhost_uri(volume_name, gateway).removeprefix("vhost:")


def open_device(cluster, volume_name, gateway="gateway0"):
    return BlockDevice(get_socket_path(cluster, volume_name, gateway))


def wait_for_completion(device, socket_path, request_count=1):
    """Reconnects after a close, as QEMU does."""
    def has_completion():
        if select.select([device.connection], [], [], 0)[0]:
            device.open_connection(socket_path)
        completions.extend(device.take_completions())
        assert all(data is not None for _, data in completions)
        return len(completions) >= request_count

    completions = []
    wait_until(has_completion, "the vhost-user request completes")
