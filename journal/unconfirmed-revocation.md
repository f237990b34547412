# `revoke` succeeded while a gateway still accepted the credentials

**Found by** a review of the manual against the promises: a gateway that was cut off from the controllers kept serving revoked credentials.

**Cause.** Gateways polled for revocations, and the command waited for none of them.

**Fix.** The leader calls every gateway with TLS that is up or holds its lease. One that has a grant for the volume must read the volume's record before it confirms, and it repeats lookups
that were in flight. Without all confirmations the command fails and names the gateway.

**Cost.** One unreachable gateway fails every `revoke` until it stops or returns.

**Still open.** A gateway that reaches neither controllers nor nodes cannot be told from a stopped one, and can still forward. Members of the group `strew` can open every vhost-user socket,
also with `--nbd-tls` (`test_group_members_open_every_volume.py`): vhost-user has no credentials, and the released manual gives QEMU its access through that group.

**Test.** `test_revoke_succeeds_while_a_partitioned_gateway_accepts_the_credentials.py`.
