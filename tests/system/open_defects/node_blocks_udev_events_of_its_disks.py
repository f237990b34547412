"""While a node runs, udev processes no event of its block devices, so `udevadm settle` blocks until its timeout.

Trigger: a change event for a disk of the node, as from `udevadm trigger`, a rescan or a resize. The control stops
the node first.

Cause: open_exclusively (src/runtime/linux/linux_device.cc) holds flock(LOCK_EX) for the life of the disk. On a
whole block device that is systemd's request to udev to postpone its events. O_EXCL already excludes a second node
there.
"""

import re

from cluster_helper import IS_CONTROL, exit_with_verdict
from systemd_guest import SystemdGuest

SETUP_SCRIPT = """echo 'OPTIONS="--listen 10.0.0.1:7702 --disk /dev/vdc"' > /etc/default/strew-node
systemctl enable strew-node
systemctl disable etcd
"""
CHECK_SCRIPT = f"""for attempt in $(seq 60); do
  journalctl -u strew-node -o cat | grep disk_opened && break; sleep 1
done
{"systemctl stop strew-node" if IS_CONTROL else ""}
udevadm settle; echo first_settle=$?
udevadm trigger --action=change --subsystem-match=block
udevadm settle --timeout=30; echo second_settle=$?"""

with SystemdGuest(SETUP_SCRIPT, CHECK_SCRIPT) as guest:
    output = guest.get_check_output()
print(output)
assert "disk_opened" in output
exit_status = int(re.search(r"second_settle=(\d+)", output)[1])
exit_with_verdict(exit_status != 0, f"`udevadm settle --timeout=30` exited with {exit_status}")
