"""After a fence, the same host attaches the volume again, connects with success, and gets no usable device.

Trigger: `strew volume fence` while the host is connected with `-l -1`, as the manual demands, and then `strew
volume attach`. With Linux 6.1 that suffices. With 6.12 one of the portals must be down. The control disconnects
first.

Cause: each attachment is a new subsystem with the same NGUID and UUID (describe_namespace and make_identify_reply
in src/gateway/nvme/admin_pages.cc). Linux ignores a namespace whose identifiers another subsystem has
(nvme_init_ns_head). The old subsystem stays: Linux 6.1 ignores Do Not Retry in a reconnect, and a portal that is
down sends none. So the UUID still names the old device, whose I/O waits without limit.
"""

import contextlib
import io
import os
import subprocess
import signal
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


def check_kernel(directory, cluster, kernel_version):
    from raw_nvme import attach_host

    name = f"vm-{kernel_version}"
    options = ["--gateway", "gateway0,gateway1"]
    if kernel_version == "6.1":
        options += ["--unauthenticated-address", "127.0.0.1"]
    cluster.create_volume(name, 64 * MIB)
    with run_guest(directory, kernel_version) as guest:
        old_attachment = attach_host(cluster, name, *options)
        portals = old_attachment["portals"]
        connect_portals(guest, old_attachment, portals)
        assert poll_until(lambda: len(run_shell(guest, "ls /sys/block").split()) == 3, 60) is not None
        if kernel_version == "6.12":
            cluster.kill_processes(["gateway1"])
            portals = portals[:1]
        cluster.run_command("volume", "fence", name)
        if IS_CONTROL:
            run_shell(guest, f"nvme disconnect -n {old_attachment['subsystem_nqn']}")
        time.sleep(10)
        attachment = attach_host(cluster, name, *options)
        connect_portals(guest, attachment, portals)
        time.sleep(5)
        devices = run_shell(guest, f"grep -l {attachment['uuid']} /sys/block/nvme?n?/uuid | cut -d/ -f4").split()
        results = {}
        for device in devices:
            start_read(guest, f"/dev/{device}")
            poll_until(lambda: get_read_result(guest), 30)
            results[device] = get_read_result(guest) or "still waits after 30 s"
        print(
            f"Linux {kernel_version}: controllers: {run_shell(guest, 'cat /sys/class/nvme/*/state')}; reads from the "
            f"devices with the UUID: {results}; kernel log: {run_shell(guest, 'dmesg | grep -o ignoring.nsid.*')!r}"
        )
        return "succeeded" not in results.values()


def run_scenario(directory):
    with run_cluster(directory, 2) as cluster:
        return any([check_kernel(directory, cluster, kernel_version) for kernel_version in ("6.1", "6.12")])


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
