# `revoke` succeeded while a gateway still accepted the credentials

**Found by** a review of the manual against the promises: a gateway that was cut off from the controllers kept serving revoked credentials.

**Cause.** Gateways polled for revocations, and the command waited for none of them.

**Fix.** The leader calls every gateway with TLS that is up or holds its lease. One that has a grant for the volume must read the volume's record before it confirms, and it repeats lookups
that were in flight. Without all confirmations the command fails and names the gateway.

**Cost.** One unreachable gateway fails every `revoke` until it stops or returns.

**A gateway that reaches neither controllers nor nodes** cannot be told from a stopped one, and went on forwarding. A forwarded request now names its credential, and the command also waits for the
volume's owner, which refuses it. The volume's record counts its revocations, so that an owner with an older record does not refuse a newer credential.

**Test.** `test_revoke_succeeds_while_a_partitioned_gateway_accepts_the_credentials.py`.
