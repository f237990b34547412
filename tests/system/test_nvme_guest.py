"""Linux's NVMe/TCP host and nvme-cli, in an emulated guest."""

import contextlib

import pytest

from bench.local_cluster import BLOCK_BYTES, GIB, MIB, wait_until
from tests.system import raw_nvme
from tests.system.nvme_guest import (DEVICE, LOOPBACK_ADDRESS, HoldingProxy, make_connect_command, run_checked,
                                     start_nvme_guest, wait_for_paths)
from tests.system.qemu_guest import KERNEL_DIRECTORY
from tests.system.raw_nvme import HOST_NQN, attach_host
from tests.system.support import assert_fully_redundant, connect_nbd, run_tool, write_until_full

# Checksums are taken before the data reaches ext4, and are kept outside it.
WRITER = ("(index=0; while [ ! -e /tmp/stop ]; do name=file$((index % 12)); "
          "head -c $((300000 + index % 12 * 70001)) /dev/urandom >/tmp/buffer; "
          "echo \"$(md5sum </tmp/buffer | cut -c-32)  /mnt/$name\" >/tmp/$name.md5; "
          "dd if=/tmp/buffer of=/mnt/$name bs=1M conv=fsync 2>/dev/null; "
          "index=$((index + 1)); echo $index >>/tmp/progress; done; touch /tmp/stopped) &")


def wait_for_written_files(guest, file_count=3):
    def count_files():
        return int(guest.run_shell("cat /tmp/progress 2>/dev/null | wc -l"))
    target_count = count_files() + file_count
    wait_until(lambda: count_files() >= target_count, f"the guest writes {file_count} files", 300)


def count_refusals(cluster):
    return sum(cluster.get_log_path(name).read_text().count("nvme_command_failed") for name in ("gateway0", "gateway1"))


def write_block(letter):
    return f"yes {letter} | dd of={DEVICE} bs=4096 count=1 iflag=fullblock oflag=direct 2>/dev/null"


def read_first_block(uri):
    handle = connect_nbd(uri)
    data = bytes(handle.pread(BLOCK_BYTES, 0))
    handle.shutdown()
    return data


def test_ext4_survives_gateway_kills_a_resize_a_rebuild_and_a_full_cluster(start_cluster, start_guest, data_directory):
    cluster = start_cluster(machine_count=13, gateway_count=2, disk_size_bytes=128 * MIB,
                            settings=("gateway.write_timeout=2s", "controller.machine_grace_period=5s"))
    uri = cluster.create_volume("vm", 64 * MIB, "gateway0")
    attachment = attach_host(cluster, "vm", "--gateway", "gateway0,gateway1")
    guest = start_nvme_guest(start_guest, data_directory, options=("-smp", 2))
    run_checked(guest, make_connect_command(attachment, attachment["portals"][0],
                                            f"-g -G -C {attachment['dhchap_controller_secret']}"))
    run_checked(guest, make_connect_command(attachment, attachment["portals"][1]))
    wait_for_paths(guest, 2)
    assert run_checked(guest, "cd /sys/block && cat nvme0n1/uuid nvme0n1/queue/physical_block_size nvme0c*/ana_state") \
        == f"{attachment['uuid']} 4096 optimized non-optimized"
    run_checked(guest, f"/tools/mke2fs -q -t ext4 -b 4096 {DEVICE}")
    run_checked(guest, f"mount -t ext4 -o discard,errors=panic {DEVICE} /mnt")
    guest.run_shell(WRITER)
    wait_for_written_files(guest, 12)

    cluster.kill_processes(["gateway0"])
    wait_for_written_files(guest)
    cluster.start_processes(["gateway0"])
    wait_for_paths(guest, 2)
    wait_for_written_files(guest)
    cluster.restart_processes(["gateway0", "gateway1"])
    wait_for_written_files(guest)
    wait_for_paths(guest, 2)

    cluster.run_command("volume", "resize", "vm", "--size", 96 * MIB)
    wait_until(lambda: guest.run_shell("cat /sys/block/nvme0*n1/size").split() == [str(96 * MIB // 512)] * 3,
               "the guest sees the new size on both paths")
    run_checked(guest, f"dd if=/bin/busybox of={DEVICE} bs=1M seek=80 count=1 oflag=direct 2>/dev/null")

    cluster.kill_processes(["node3"])
    wait_until(lambda: any(disk["state"] == "failed" for disk in cluster.get_disks().values()), "the disk has failed")
    wait_until(lambda: cluster.get_status()["tolerated_failure_count"] == 4, "the rebuild has ended", 300)
    wait_for_written_files(guest)
    cluster.start_processes(["node3"])

    refusal_count = count_refusals(cluster)
    filler_uri = cluster.create_volume("filler", 4 * GIB, "gateway1")
    filled_bytes = write_until_full([filler_uri], b"f" * MIB)
    guest.run_shell("dd if=/dev/urandom of=/mnt/large bs=1M count=24 conv=fsync 2>/dev/null & large_pid=$!")

    def refill_and_check_refusal():
        """GC and the end of the rebalance may free enough space for the guest after the filler was refused."""
        nonlocal filled_bytes
        filled_bytes = write_until_full([filler_uri], b"f" * MIB, filled_bytes)
        return count_refusals(cluster) > refusal_count

    wait_until(refill_and_check_refusal, "a write of the guest is refused", 300)
    cluster.run_command("volume", "delete", "filler", "--force")
    wait_for_written_files(guest)
    run_checked(guest, "wait $large_pid")

    guest.run_shell("touch /tmp/stop")
    wait_until(lambda: guest.run_shell("ls /tmp/stopped 2>/dev/null"), "the writer has stopped", 300)
    run_checked(guest, f"umount /mnt && echo 3 >/proc/sys/vm/drop_caches && mount -t ext4 {DEVICE} /mnt && "
                "cat /tmp/*.md5 | md5sum -c -s && umount /mnt && nvme disconnect-all")
    image_path = data_directory / "image"
    run_tool("nbdcopy", uri, image_path)
    run_tool("/sbin/e2fsck", "-f", "-n", image_path)
    with open("/bin/busybox", "rb") as busybox:
        assert image_path.read_bytes()[80 * MIB:81 * MIB] == busybox.read(MIB)
    assert_fully_redundant(cluster)


@pytest.mark.parametrize("held_pdu_type", [raw_nvme.COMMAND, raw_nvme.HOST_DATA], ids=["command", "data"])
def test_write_held_on_a_reset_path_replaces_no_later_one(start_cluster, start_guest, data_directory, held_pdu_type):
    """It runs on Debian's default kernel, which has no DH-HMAC-CHAP."""
    cluster = start_cluster(gateway_count=2)
    uri = cluster.create_volume("vm", 16 * MIB)
    attachment = attach_host(cluster, "vm", "--unauthenticated-address", "127.0.0.1")
    guest = start_nvme_guest(start_guest, data_directory, KERNEL_DIRECTORY)
    with contextlib.closing(HoldingProxy(attachment["portals"][0])) as proxy:
        # The target must not end the first path for its silence.
        run_checked(guest, make_connect_command(attachment, proxy.portal, "-k 600"))
        run_checked(guest, make_connect_command(attachment, attachment["portals"][1]))
        wait_for_paths(guest, 2)
        proxy.held_pdu_type = held_pdu_type
        guest.run_shell(f"({write_block('A')} && {write_block('B')}) & writer_pid=$!")
        assert proxy.is_holding.wait(120)
        proxy.reset_host_connections()
        run_checked(guest, "wait $writer_pid")
        proxy.is_released.set()
        assert proxy.has_target_answered.wait(120)
        assert read_first_block(uri) == b"B\n" * (BLOCK_BYTES // 2)


def test_wrong_secret_is_refused_and_a_paused_host_cannot_write_after_its_detach(cluster, start_guest, data_directory):
    uri = cluster.create_volume("vm", 16 * MIB)
    attachment = attach_host(cluster, "vm")
    portal = attachment["portals"][0]
    guest = start_nvme_guest(start_guest, data_directory)
    for secret in (attachment["dhchap_controller_secret"], ""):
        run_checked(guest, "! " + make_connect_command(attachment | {"dhchap_secret": secret}, portal))
    assert guest.run_shell("ls /sys/block") == ""

    manual_command = cluster.run_command("volume", "attach", "vm", "--host", HOST_NQN).splitlines()[-1]
    run_checked(guest, manual_command.replace("127.0.0.1", LOOPBACK_ADDRESS) + " -c 1")
    wait_for_paths(guest, 1)
    run_checked(guest, f"nvme id-ctrl {DEVICE} >/dev/null && nvme smart-log {DEVICE} >/dev/null && nvme flush {DEVICE}")
    run_checked(guest, f"{write_block('A')} && blkdiscard {DEVICE}")
    assert read_first_block(uri) == bytes(BLOCK_BYTES)
    guest.allows_io_errors = True
    guest.run_shell(f"(while {write_block('A')} && {write_block('B')}; do :; done) & writer_pid=$!")
    wait_until(lambda: read_first_block(uri) != bytes(BLOCK_BYTES), "the guest writes")
    guest.run_command("stop")
    cluster.run_command("volume", "detach", "vm", "--host", HOST_NQN)
    handle = connect_nbd(uri)
    handle.pwrite(b"C" * BLOCK_BYTES, 0)
    handle.shutdown()
    guest.run_command("cont")
    wait_until(lambda: guest.run_shell("ls /sys/class/nvme") == "", "Linux has removed the controller")
    assert read_first_block(uri) == b"C" * BLOCK_BYTES
