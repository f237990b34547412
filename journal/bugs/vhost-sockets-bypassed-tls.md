# Each member of the gateway's group opened every vhost-user socket

**Found by** a review of the manual against the promise that credentials open only their volume.

**Cause.** vhost-user has no credentials, and every QEMU is in the group `strew`. `--nbd-tls` did not apply to these sockets.

**Fix.** The gateway checks the user ID of each peer. With `--nbd-tls` a socket admits only the user of `volume socket --user`. Without TLS the group can open every volume over NBD anyway,
so the released default stays there, and `--user` narrows it. A gateway cannot give a file to another user, and a secret path would show in QEMU's command line.

**Cost.** An upgrade step for vhost-user on a gateway with TLS. Guests whose QEMUs share a user are not separated, as they could read each other's credentials too.

**Test.** `test_group_members_open_every_volume.py` connects as other users. It replaces a check of the socket's mode.
