"""After 0.3.0's package is installed, `systemctl reload strew-gateway` exits with 0, and ends a running 0.2.0 gateway
for good.

Trigger: the new unit and binary are installed while the 0.2.0 gateway runs, and the operator reloads it. The
control restarts it.

Cause: packaging/systemd/strew-gateway.service. ExecReload sends SIGHUP, which kills 0.2.0. systemd counts that
signal as a clean exit, so Restart=on-failure does not apply. RestartForceExitStatus=SIGHUP would make it a restart.
"""

import os

from cluster_helper import IS_CONTROL, exit_with_verdict
from systemd_guest import SystemdGuest

SETUP_SCRIPT = """mv /usr/bin/strew /usr/bin/strew.dpkg-new; mv /previous /usr/bin/strew
rm /etc/strew/*; strew init /etc/strew --controllers 10.0.0.1,10.0.0.2,10.0.0.3; chown strew /etc/strew/*
echo 'OPTIONS="--listen 10.0.0.1:7703 --nbd-listen unix:/run/strew/nbd.sock"' > /etc/default/strew-gateway
systemctl disable etcd
systemctl mask strew-resume-guests
"""
CHECK_SCRIPT = f"""systemctl start strew-gateway; strew --version; echo before=$(systemctl is-active strew-gateway)
mv /usr/bin/strew.dpkg-new /usr/bin/strew
systemctl {"restart" if IS_CONTROL else "reload"} strew-gateway; echo exit_status=$?
sleep 15; echo after=$(systemctl is-active strew-gateway); systemctl show strew-gateway -p Result"""

with SystemdGuest(SETUP_SCRIPT, CHECK_SCRIPT, extra_files={"previous": os.environ["PREVIOUS_STREW"]}) as guest:
    output = guest.get_check_output()
print(output)
assert "before=active" in output
is_active = "after=active" in output
exit_with_verdict(
    not is_active, "the gateway runs" if is_active else "the gateway has ended, and systemd does not restart it"
)
