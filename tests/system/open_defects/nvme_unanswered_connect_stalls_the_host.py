"""A Linux 6.1 host that reconnects in an outage of over 10 s waits for 60 s, although the volume is served again.

Trigger: the gateway restarts while 5 nodes are stopped for 16 s, so that the Connect of an I/O queue waits for the
takeover. The control connects with a keep-alive timeout of 600 s instead of the default of 5 s.

Cause: QueueConnection::start_queue (src/gateway/nvme/nvme_connection.cc) starts the keep-alive timer with the admin
queue, but Linux 6.1 sends its first Keep Alive only after all I/O queues are connected (nvme_start_ctrl). So the
controller expires. The I/O queue then closes without a reply, "so that the host tries again". But Linux ignores a
closed socket while it connects (nvme_tcp_error_recovery), and waits for the command's timeout of 60 s.
"""

import contextlib
import io
import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
IS_CONTROL = "--control" in sys.argv[1:]
BASE_PORT = int(os.environ.get("BASE_PORT", 0))
MIB = 1 << 20


@contextlib.contextmanager
def run_cluster(directory, gateway_count):
    from bench.local_cluster import ClusterShape, LocalCluster

    cluster = LocalCluster(Path(os.environ["STREW"]), directory / "cluster", ClusterShape(), BASE_PORT)
    try:
        cluster.run_command(
            "local", "up", cluster.directory, "--machines", 12, "--disks-per-machine", 1, "--disk-size", "256M",
            "--gateways", gateway_count, *(["--base-port", BASE_PORT] if BASE_PORT else []),
        )
        yield cluster
    finally:
        cluster.try_command("local", "down", cluster.directory)


def fetch_packages(directory, name, script_name, *arguments):
    """Returns unpacked Debian packages: those in PACKAGE_DIRECTORY or the checkout's build, or else new ones."""
    source_directory = Path(os.environ["STREW_SOURCE"])
    path = Path(os.environ.get("PACKAGE_DIRECTORY", source_directory / "build")) / name
    if not path.exists():
        path = directory / name
        subprocess.run(
            [source_directory / "scripts" / script_name, path, *arguments], check=True, stdout=subprocess.DEVNULL
        )
    return path


@contextlib.contextmanager
def run_guest(directory, kernel_version):
    """Yields an emulated NVMe/TCP host with Debian's kernel_version, "6.1" or "6.12"."""
    from tests.system import nvme_guest, qemu_guest

    kernel_directory = nvme_guest.NVME_GUEST_DIRECTORY = fetch_packages(
        directory, "nvme-guest", "fetch_guest_kernel.sh", "linux-image-6.12-cloud-amd64", "nvme-cli", "libnvme1",
        "libjson-c5",
    )
    if kernel_version == "6.1":
        kernel_directory = fetch_packages(directory, "guest-kernel", "fetch_guest_kernel.sh")
    with contextlib.ExitStack() as stack:

        def start_qemu(_, *options):
            process = stack.enter_context(
                subprocess.Popen(
                    [
                        "qemu-system-x86_64", "-accel", "tcg,thread=single", "-m", "256", "-nodefaults", "-display",
                        "none", "-serial", "stdio", *map(str, options),
                    ],
                    stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, errors="replace",
                )
            )
            stack.callback(process.kill)
            console = qemu_guest.Console(process.stdout, process.stdin)
            console.allows_io_errors = True
            return console

        output_directory = Path(tempfile.mkdtemp(dir=directory))
        yield nvme_guest.start_nvme_guest(start_qemu, output_directory, kernel_directory)


def run_shell(guest, command):
    """Hides the console's output."""
    with contextlib.redirect_stdout(io.StringIO()):
        return guest.run_shell(command)


def poll_until(predicate, timeout_seconds):
    """Returns the seconds until predicate was true, or None after timeout_seconds."""
    start_time = time.monotonic()
    while not predicate():
        if time.monotonic() - start_time > timeout_seconds:
            return None
        time.sleep(0.2)
    return time.monotonic() - start_time


def connect_portals(guest, attachment, portals, options=""):
    from tests.system.nvme_guest import make_connect_command

    for portal in portals:
        output = run_shell(guest, f"{make_connect_command(attachment, portal, options)} 2>&1 && echo connected")
        assert output.endswith("connected"), f"nvme connect to {portal} failed: {output}"


def start_read(guest, device="/dev/nvme0n1"):
    """Starts a direct read of the first block. get_read_result returns "succeeded", "failed", or "" while it waits."""
    run_shell(
        guest,
        (
            f"rm -f /tmp/read; (if dd if={device} of=/dev/null bs=4096 count=1 iflag=direct 2>/dev/null; "
            "then echo succeeded; else echo failed; fi >/tmp/read) &"
        ),
    )


def get_read_result(guest):
    return run_shell(guest, "cat /tmp/read 2>/dev/null")


OUTAGE_SECONDS = 16
MAX_STALL_SECONDS = 15


def run_scenario(directory):
    from cluster_control import list_nodes, send_signal
    from raw_nvme import attach_host
    from support import connect_nbd

    with run_cluster(directory, 1) as cluster, run_guest(directory, "6.1") as guest:
        uri = cluster.create_volume("vm", 64 * MIB)
        attachment = attach_host(cluster, "vm", "--unauthenticated-address", "127.0.0.1")
        connect_portals(guest, attachment, attachment["portals"], "-k 600" if IS_CONTROL else "")
        assert poll_until(lambda: run_shell(guest, "ls /dev/nvme0n1 2>/dev/null"), 60) is not None
        run_shell(guest, "dd if=/bin/busybox of=/dev/nvme0n1 bs=4096 count=1 oflag=direct 2>/dev/null")
        send_signal(cluster, list_nodes(5), signal.SIGSTOP)
        try:
            cluster.restart_processes(["gateway0"])
            start_read(guest)
            time.sleep(OUTAGE_SECONDS)
        finally:
            send_signal(cluster, list_nodes(5), signal.SIGCONT)
        connect_nbd(uri).pread(4096, 0)
        read_seconds = poll_until(lambda: get_read_result(guest), 180)
        print(f"The host's read ended {read_seconds} s after an NBD client had read the volume.")
        print(
            *(line for line in cluster.get_log_path("gateway0").read_text().splitlines() if "nvme_" in line), sep="\n"
        )
        print(run_shell(guest, "dmesg | cut -d] -f2- | grep -i 'timeout\\|reconnect' | tail -8"))
        return read_seconds is None or read_seconds > MAX_STALL_SECONDS


def main():
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        source_directory = Path(os.environ["STREW_SOURCE"])
        sys.path[:0] = [str(source_directory / name) for name in ("", "tests/system", "tests/system/cinder_driver")]
        with tempfile.TemporaryDirectory(dir=os.environ["DATA_DIRECTORY"]) as directory:
            has_bug = run_scenario(Path(directory))
    except BaseException:
        traceback.print_exc()
        return 2
    print("BUG: the host has no working device in time" if has_bug else "OK: the device works")
    return int(has_bug)


if __name__ == "__main__":
    sys.exit(main())
