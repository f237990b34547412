# Revoked credentials work on a gateway that was cut off

**Found by** an independent test of revocation. `volume revoke` succeeded while the only gateway was cut off. The gateway then reached the nodes but no controller, and the revoked credentials read and wrote.

**Cause** (by the code). The controller counts a silent gateway without a lease as stopped. Without a second gateway nothing fences its journal, so it renews the lease.

**Fix.** The owner must always confirm, and the command waits for a takeover to end. The search for the same mistake found that a skipped gateway also serves snapshots, which need no owner.
A gateway now checks its credentials through a node when no controller answers.

**Cost.** `revoke` fails after 24 s while the volume's owner is down and no other gateway adopts the volume. The revocation is recorded nevertheless.

**Limit.** A skipped gateway can serve a snapshot between regaining the nodes and its next check. Waiting for it would let one dead hypervisor fail every `revoke`.
Two attempts did not reproduce this, with running and with stopped controllers. In the second, the journal of that gateway had been fenced, so it served no read.
It was later [reproduced and fixed](../design/confirmed-record-changes.md#revocations).

**Tests.** `security/test_revoked_credentials_work_on_a_cut_off_gateway.py`. Both cases failed before the fix.

**Regression.** An independent test of the fix found that `revoke` failed with 3 of 12 nodes down although the owner had restarted, because the adoption needs a write quorum.
It now succeeds during a takeover if the former journal is decided and every gateway with TLS has confirmed. If one was skipped, it still waits: the recoverer may load an older volume record.
Test: `security/test_revoke_fails_during_a_read_only_takeover.py`.
