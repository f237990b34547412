"""OpenStack's connector library, in an emulated guest."""

import json
from pathlib import Path

import pytest

from bench.local_cluster import BINARY_DIRECTORY, MIB
from tests.system.nvme_guest import DEVICE, LOOPBACK_ADDRESS, run_checked, start_nvme_guest, wait_for_paths
from tests.system.raw_nvme import HOST_NQN, attach_host
from tests.system.support import connect_nbd

IMAGE_PATH = BINARY_DIRECTORY.parent / "os-brick.img"


@pytest.mark.slow
def test_os_brick_attaches_with_the_hosts_secret_extends_and_detaches(start_cluster, start_guest, data_directory):
    assert IMAGE_PATH.exists(), f"run scripts/build_os_brick_image.sh {IMAGE_PATH}"
    cluster = start_cluster(gateway_count=2)
    uri = cluster.create_volume("vm", 16 * MIB)
    attachment = attach_host(cluster, "vm")
    properties = {"target_nqn": attachment["subsystem_nqn"], "vol_uuid": attachment["uuid"],
                  "portals": [[LOOPBACK_ADDRESS, portal.split(":")[1], "tcp"] for portal in attachment["portals"]]}
    host_config = [{"hostnqn": HOST_NQN, "hostid": HOST_NQN[-36:], "dhchap_key": attachment["dhchap_secret"],
                    "subsystems": []}]
    guest = start_nvme_guest(
        start_guest, data_directory, modules=["virtio-blk"],
        options=("-drive", f"file={IMAGE_PATH},format=raw,if=virtio,readonly=on"),
        files={"etc/nvme/config.json": json.dumps(host_config).encode(),
               "tmp/properties.json": json.dumps(properties).encode(),
               "tmp/steps.py": Path(__file__).with_name("os_brick_steps.py")})
    run_checked(guest, "mount -t ext4 -o ro /dev/vda /mnt && mount -t tmpfs none /mnt/tmp && cp /tmp/*.* /mnt/tmp")
    for directory in ("dev", "proc", "sys"):
        run_checked(guest, f"mount -o bind /{directory} /mnt/{directory}")
    run_checked(guest, "mount -t tmpfs none /mnt/etc/nvme && cp /etc/nvme/* /mnt/etc/nvme")
    guest.run_shell("mkfifo /tmp/input; exec 3<>/tmp/input; (set +e; PATH=/usr/sbin:/usr/bin:/sbin:/bin chroot /mnt "
                    "python3 /tmp/steps.py /tmp/properties.json; echo GUEST step exited $?) <&3 >/dev/console 2>&1 &")
    assert guest.read_console_until("step") == f"attached {DEVICE}"
    wait_for_paths(guest, 2)

    cluster.run_command("volume", "resize", "vm", "--size", 48 * MIB)
    print("echo >&3", file=guest.process.stdin, flush=True)
    assert guest.read_console_until("step") == f"extended {48 * MIB}"
    assert guest.read_console_until("step") == "exited 0"
    cluster.run_command("volume", "detach", "vm", "--host", HOST_NQN)
    assert connect_nbd(uri).pread(5, 0) == b"brick"
