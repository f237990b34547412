"""A Linux guest uses a volume as its disk. QEMU emulates the CPU, so the test needs no KVM."""

import contextlib
import hashlib
import os
import shutil
import signal
import time
from urllib.parse import unquote, urlsplit

import libvirt
import nbd
import pytest

from bench.fault_injection import kill_and_restart, partition_network, pause_processes
from bench.local_cluster import KIB, MIB, wait_until
from bench.rebuild_measurement import time_rebuild
from qemu_guest import FAST_MIGRATION, KERNEL_ARGUMENTS, RESUME_PROGRAM, make_exclusive_uri
from support import assert_fully_redundant, connect_nbd, run_in_background, run_tool
from tcp_proxy import TcpProxy

FEW_FILES_OPTIONS = ("-append", KERNEL_ARGUMENTS + " FILE_COUNT=24")


def assert_file_system_is_clean(cluster, uri):
    image_path = cluster.directory.parent / "guest.raw"
    run_tool("nbdcopy", uri, image_path)
    run_tool("/sbin/e2fsck", "-f", "-n", image_path)
    assert_fully_redundant(cluster)


def test_guest_fills_ext4_while_disk_fails_and_finds_it_intact_after_reboot(start_cluster, start_guest):
    cluster = start_cluster(machine_count=13)
    uri = cluster.create_volume("guest", 128 * MIB)
    guest = start_guest(uri)
    guest.read_console_until("filling")
    victim = max(cluster.get_disks().values(), key=lambda disk: disk["used_bytes"])
    time_rebuild(cluster, victim["id"], "fail", timeout_seconds=300)
    guest.reboot_and_check_files()
    assert_file_system_is_clean(cluster, uri)


@pytest.mark.slow
def test_guest_sees_no_error_when_its_gateway_restarts_or_holds_old_writes(start_cluster, start_guest):
    cluster = start_cluster(gateway_count=2)
    uris = [cluster.create_volume("guest", 128 * MIB, "gateway0"), cluster.get_uri("guest", "gateway1")]
    with contextlib.closing(TcpProxy(uris[0])) as proxy:
        guest = start_guest(proxy.uri)
        guest.read_console_until("filling")
        cluster.restart_processes(["gateway0"])
        guest.wait_for_writes()

        with pause_processes(cluster, ["gateway0"]):
            # The guest's next write stays in the socket of gateway0, which later finds its connection still open.
            wait_until(proxy.has_unanswered_request, "the guest waits for gateway0")
            proxy.switch_target(uris[1])
            guest.reboot_and_check_files()
            run_tool("nbdcopy", uris[1], cluster.directory.parent / "expected.raw")
        assert_file_system_is_clean(cluster, uris[0])
        run_tool("qemu-img", "compare", "-f", "raw", "-F", "raw", uris[0], cluster.directory.parent / "expected.raw")


@pytest.mark.parametrize("make_uri", [make_exclusive_uri, str], ids=["exclusive", "shared"])
def test_guest_reconnects_over_tls_when_its_gateway_restarts(start_cluster, start_guest, make_uri):
    cluster = start_cluster(settings=("local.nbd_transport=tls", "cluster.encryption=always"))
    uri = cluster.create_volume("guest", 128 * MIB)
    guest = start_guest(make_uri(uri))
    guest.read_console_until("filling")
    cluster.restart_processes(["gateway0"])
    guest.wait_for_writes()
    guest.reboot_and_check_files()
    assert_file_system_is_clean(cluster, uri)


@pytest.mark.slow
def test_rolling_restart_of_all_processes_causes_no_guest_error_and_no_rebuild(start_cluster, start_guest):
    cluster = start_cluster(machine_count=13)
    uri = cluster.create_volume("guest", 128 * MIB)
    guest = start_guest(uri)
    guest.read_console_until("filling")
    for name in cluster.get_pids():
        if name.startswith("node"):
            cluster.run_command("machine", "check-stop", name, "--wait")
        cluster.restart_processes([name], signal.SIGTERM)
        guest.wait_for_writes(256 * KIB)
    guest.reboot_and_check_files()
    assert_file_system_is_clean(cluster, uri)
    # A controller logs its event counters when it stops.
    cluster.stop()
    logs = "".join(path.read_text() for path in cluster.directory.glob("logs/controller*.log"))
    assert "controller.disk_suspect" in logs or "repair.damage_reported" in logs
    assert "disk_failed" not in logs and "repair.move_recorded" not in logs


@pytest.mark.slow
@pytest.mark.parametrize("make_uri", [make_exclusive_uri, pytest.param(str, marks=pytest.mark.long)],
                         ids=["exclusive", "shared"])
def test_guest_survives_a_cancelled_live_migration_and_then_migrates_to_another_gateway(start_cluster, start_guest,
                                                                                        data_directory, make_uri):
    cluster = start_cluster(gateway_count=2)
    uris = [cluster.create_volume("guest", 128 * MIB, "gateway0"), cluster.get_uri("guest", "gateway1")]
    source = start_guest(make_uri(uris[0]))
    source.read_console_until("filling")

    def start_migration(name, parameters):
        channel = f"unix:{data_directory / name}"
        destination = start_guest(make_uri(uris[1]), "-incoming", channel)
        source.run_command("migrate-set-parameters", parameters)
        source.run_command("migrate", {"uri": channel})
        return destination

    cancelled_destination = start_migration("cancelled", {"max-bandwidth": 64 * KIB})
    source.wait_for_migration("active")
    source.wait_for_writes()
    source.run_command("migrate_cancel")
    source.wait_for_migration("cancelled")
    assert cancelled_destination.process.wait() != 0
    source.wait_for_writes()

    destination = start_migration("completed", {"max-bandwidth": 1024 * MIB, "downtime-limit": 2000})
    source.wait_for_migration("completed")
    destination.wait_for_writes()
    wait_until(lambda: cluster.query_list("volume", "list")[0]["gateway"] == "gateway1", "the volume follows the guest")
    with kill_and_restart(cluster, ["gateway0"]):
        destination.reboot_and_check_files()
    assert_file_system_is_clean(cluster, uris[0])


def start_vhost_guest(cluster, start_guest):
    cluster.create_volume("guest", 128 * MIB)
    guest = start_guest(cluster.get_vhost_uri("guest"), *FEW_FILES_OPTIONS)
    guest.read_console_until("filling")
    return guest


def append_random_data(cluster, guest, size_bytes):
    """Grows the volume beyond the guest's file system, and returns the MD5 of the new part."""
    cluster.run_command("volume", "resize", "guest", "--size", 128 * MIB + size_bytes)
    data = os.urandom(size_bytes)
    handle = connect_nbd(cluster.get_uri("guest", "gateway0"))
    handle.pwrite(data, 128 * MIB)
    handle.shutdown()
    wait_until(lambda: int(guest.run_shell("blockdev --getsize64 /dev/vda")) == 128 * MIB + size_bytes,
               "the guest sees the new size")
    return hashlib.md5(data).hexdigest()


def hash_appended_data(guest, options=""):
    return guest.run_shell(f"dd if=/dev/vda bs=1M skip=128 {options} 2>/dev/null | md5sum").split()[0]


def test_vhost_guest_sees_a_resize_and_no_error_when_its_gateway_restarts(start_cluster, start_guest):
    cluster = start_cluster(gateway_count=2)
    guest = start_vhost_guest(cluster, start_guest)
    assert guest.run_shell("ls /sys/block/vda/mq | wc -l") == "2"
    assert cluster.get_vhost_uri("guest").endswith(f"/{guest.run_shell('cat /sys/block/vda/serial')}.sock")
    with pause_processes(cluster, list(cluster.get_pids("node"))[:3]):
        guest.wait_for_blocked_write()
        cluster.kill_processes(["gateway0"])
    cluster.start_processes(["gateway0"])
    guest.wait_for_completed_writes()
    cluster.restart_processes(["gateway0"], signal.SIGTERM)
    guest.wait_for_completed_writes()
    with pause_processes(cluster, ["gateway0"]):
        wait_until(lambda: cluster.query_list("volume", "list")[0]["gateway"] == "gateway1", "gateway1 takes over")
    wait_until(lambda: "the session has ended" in cluster.get_log_path("gateway0").read_text(), "the connection closes")
    guest.wait_for_completed_writes()

    assert append_random_data(cluster, guest, 8 * MIB) == hash_appended_data(guest, "iflag=direct")
    discarded_sector_count = int(guest.run_shell("cat /sys/block/vda/stat").split()[13])
    assert discarded_sector_count * 512 >= 128 * MIB  # By mke2fs.
    guest.reboot_and_check_files()
    assert_file_system_is_clean(cluster, cluster.get_uri("guest"))


def start_vhost_migration(cluster, start_guest, source, parameters):
    channel = f"unix:{cluster.directory.parent / 'migration'}"
    destination = start_guest(cluster.get_vhost_uri("guest", "gateway1"), "-incoming", channel, *FEW_FILES_OPTIONS)
    source.run_command("migrate-set-parameters", parameters)
    source.run_command("migrate", {"uri": channel})
    return destination


@pytest.mark.slow
def test_vhost_guest_migrates_with_the_pages_that_it_read_meanwhile(start_cluster, start_guest):
    cluster = start_cluster(gateway_count=2)
    source = start_vhost_guest(cluster, start_guest)
    expected_digest = append_random_data(cluster, source, 16 * MIB)
    destination = start_vhost_migration(cluster, start_guest, source, {"max-bandwidth": 12 * MIB, "downtime-limit": 0})
    source.wait_for_migration("active")

    def count_sent_pages():
        counters = source.run_command("query-migrate")["ram"]
        return counters["normal"] + counters["duplicate"]

    wait_until(lambda: count_sent_pages() * 4 * KIB >= 224 * MIB, "most pages have been sent")
    source.run_command("migrate-set-parameters", {"max-bandwidth": 64 * KIB})
    assert hash_appended_data(source) == expected_digest
    source.run_command("migrate-set-parameters", FAST_MIGRATION)
    source.wait_for_migration("completed")
    destination.wait_until_running()
    assert hash_appended_data(destination) == expected_digest
    destination.wait_for_completed_writes()
    destination.reboot_and_check_files()
    assert_file_system_is_clean(cluster, cluster.get_uri("guest"))


@pytest.mark.long
@pytest.mark.parametrize("is_gateway_killed", [False, True])
def test_vhost_guest_migrates_while_its_writes_lack_a_quorum(start_cluster, start_guest, is_gateway_killed):
    cluster = start_cluster(gateway_count=2, settings=("gateway.write_timeout=1s",))
    source = start_vhost_guest(cluster, start_guest)
    expected_digest = append_random_data(cluster, source, 4 * MIB)
    with kill_and_restart(cluster, list(cluster.get_pids("node"))[:3]):
        source.wait_for_blocked_write()
        # On each queue, these reads complete before any earlier write.
        for core_mask in (1, 2):
            output = source.run_shell(f"taskset {core_mask} dd if=/dev/vda bs=1M skip=128 iflag=direct | md5sum")
            assert output.split()[0] == expected_digest
        destination = start_vhost_migration(cluster, start_guest, source, FAST_MIGRATION)
        time.sleep(5)
        assert destination.get_run_state() == "inmigrate"
        if is_gateway_killed:
            cluster.kill_processes(["gateway0"])
            source.wait_for_migration("completed")
            cluster.start_processes(["gateway0"])
    source.wait_for_migration("completed")
    destination.wait_until_running()
    destination.wait_for_completed_writes()
    assert ("vhost_requests_recovered" in cluster.get_log_path("gateway1").read_text()) == is_gateway_killed
    destination.reboot_and_check_files()
    assert_file_system_is_clean(cluster, cluster.get_uri("guest"))


def try_write(handle):
    with contextlib.suppress(nbd.Error):
        handle.pwrite(bytes(4 * KIB), 0)
        return True
    return False


@pytest.mark.long
@pytest.mark.parametrize("transport", ["tcp", "tls"])
@pytest.mark.parametrize("make_uri", [make_exclusive_uri, str], ids=["exclusive", "shared"])
def test_only_the_guest_that_a_refused_write_paused_is_resumed(start_cluster, start_guest, data_directory, transport,
                                                               make_uri):
    cluster = start_cluster(settings=("gateway.write_timeout=3s", f"local.nbd_transport={transport}"))
    qmp_directory = data_directory / "qmp"
    qmp_directory.mkdir()

    def start_watched_guest(name):
        return start_guest(make_uri(cluster.create_volume(name, 128 * MIB)), "-qmp",
                           f"unix:{qmp_directory / name},server=on,wait=off", write_error_policy="stop")

    refused = start_watched_guest("refused")
    stopped = start_watched_guest("stopped")
    stopped.run_command("stop")
    other_client = connect_nbd(cluster.create_volume("other", MIB))

    with run_in_background(RESUME_PROGRAM, "--qmp-directory", qmp_directory):
        refused.read_console_until("filling")
        with partition_network(cluster, ["gateway0"], [*cluster.get_pids("node"), *cluster.get_pids("controller")]):
            wait_until(lambda: refused.get_run_state() == "io-error", "ENOSPC pauses the guest")
            for _ in range(50):
                time.sleep(0.1)
                assert refused.get_run_state() == "io-error"
        wait_until(lambda: try_write(other_client), "the cluster accepts writes")
        wait_until(lambda: refused.get_run_state() == "running", "the guest continues", 5)
        assert stopped.get_run_state() == "paused"
        refused.reboot_and_check_files()
    assert_file_system_is_clean(cluster, cluster.get_uri("refused"))


@pytest.mark.slow
def test_libvirt_guest_is_resumed_unless_an_operator_paused_it(start_cluster, libvirt_uri, kernel_path, initramfs_path,
                                                               data_directory):
    cluster = start_cluster(gateway_count=2, settings=("gateway.write_timeout=3s",))
    readable_kernel_path = shutil.copy(kernel_path, data_directory)
    other_uri = cluster.create_volume("other", MIB, "gateway0")
    with contextlib.ExitStack() as stack:
        def start_domain(name):
            address = urlsplit(cluster.create_volume(name, 128 * MIB, "gateway0"))
            domain = libvirt.open(libvirt_uri).createXML(f"""
                <domain type='qemu'><name>{name}</name><memory unit='MiB'>256</memory><features><acpi/></features>
                  <os><type>hvm</type><kernel>{readable_kernel_path}</kernel><initrd>{initramfs_path}</initrd>
                    <cmdline>console=ttyS0 no_timer_check</cmdline></os>
                  <devices><serial type='null'/><disk type='network'><driver type='raw' error_policy='stop'/>
                    <source protocol='nbd' name='{unquote(address.path[1:])}'>
                      <host name='{address.hostname}' port='{address.port}'/></source>
                    <target dev='vda' bus='virtio'/></disk></devices></domain>""")
            stack.callback(domain.destroy)
            return domain

        refused, stopped = start_domain("refused"), start_domain("stopped")
        stopped.suspend()
        stack.enter_context(run_in_background(RESUME_PROGRAM, "--qmp-directory", data_directory / "qmp",
                                              "--libvirt-uri", libvirt_uri))
        # The guest reads until it has mounted its file system, and an isolated gateway fails a read with EIO.
        wait_until(lambda: refused.blockStatsFlags("vda")["wr_bytes"] > 48 * MIB, "the guest writes files", 300)
        others = ["gateway1", *cluster.get_pids("node"), *cluster.get_pids("controller")]
        with partition_network(cluster, ["gateway0"], others):
            wait_until(lambda: refused.state() == [libvirt.VIR_DOMAIN_PAUSED, libvirt.VIR_DOMAIN_PAUSED_IOERROR],
                       "ENOSPC pauses the guest")
            wait_until(lambda: cluster.query_object("volume", "show", "refused")["gateway"] == "gateway1",
                       "a takeover ends the guest's connection")
            written_bytes = refused.blockStatsFlags("vda")["wr_bytes"]
        wait_until(lambda: try_write(connect_nbd(other_uri)), "the cluster accepts writes")
        wait_until(lambda: refused.state()[0] == libvirt.VIR_DOMAIN_RUNNING
                   and refused.blockStatsFlags("vda")["wr_bytes"] > written_bytes, "the guest continues", 5)
        assert stopped.state() == [libvirt.VIR_DOMAIN_PAUSED, libvirt.VIR_DOMAIN_PAUSED_USER]

        # Debian 12's libvirt sets no reconnect-delay, so a crash gives EIO.
        with kill_and_restart(cluster, ["gateway0"]):
            wait_until(lambda: refused.state() == [libvirt.VIR_DOMAIN_PAUSED, libvirt.VIR_DOMAIN_PAUSED_IOERROR],
                       "EIO pauses the guest")
            written_bytes = refused.blockStatsFlags("vda")["wr_bytes"]
        wait_until(lambda: refused.blockStatsFlags("vda")["wr_bytes"] > written_bytes + MIB, "the guest continues")
        assert stopped.state() == [libvirt.VIR_DOMAIN_PAUSED, libvirt.VIR_DOMAIN_PAUSED_USER]
