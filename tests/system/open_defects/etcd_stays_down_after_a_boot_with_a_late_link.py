"""The etcd member of docs/deployment.md exits at boot if its link comes up a few seconds late, and is never restarted.

Trigger: step 3 of docs/deployment.md, systemd-networkd, and a carrier that appears 15 s after the network service
has started. The control has the carrier from the start.

Cause: the manual binds etcd to the machine's address, and uses Debian's etcd.service unchanged. That unit has only
After=network.target, and Restart=on-abnormal, which excludes exit status 1. Strew's own units wait for
network-online.target. A fix is found here if it is a drop-in under packaging/systemd, or part of the sh blocks of
step 3.
"""

import re
import time

from cluster_helper import IS_CONTROL, exit_with_verdict
from systemd_guest import SOURCE_DIRECTORY, SystemdGuest

section = re.search(r"## 3\. etcd(.*?)\n## ", (SOURCE_DIRECTORY / "docs/deployment.md").read_text(), re.DOTALL)[1]
setup_script = "".join(
    f"cat > /etc/default/etcd <<'END'\n{block}END\n" if block.startswith("ETCD_") else block
    for block in re.findall(r"```sh\n(.*?)```", section, re.DOTALL)
)
CHECK_SCRIPT = """for attempt in $(seq 20); do ss -ltn | grep -q :2380 && break; sleep 1; done
ip -brief address show eth0; ss -ltn | grep :2380; systemctl show etcd -p ActiveState,NRestarts
journalctl -b -u etcd -o cat | grep -E 'bind|Main process exited'"""

with SystemdGuest(setup_script, CHECK_SCRIPT, is_link_up=IS_CONTROL) as guest:
    guest.wait_for_text("console", r"Reached target .*network\.target")
    time.sleep(15)
    guest.set_link(True)
    output = guest.get_check_output()
print(output)
assert "10.0.0.1/24" in output
is_listening = "LISTEN" in output
assert is_listening or "cannot assign requested address" in output
exit_with_verdict(not is_listening, "etcd listens" if is_listening else "etcd has failed at boot, and is not restarted")
