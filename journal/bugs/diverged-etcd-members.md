# Diverged etcd members counted as healthy

**Found by** an independent test of etcd faults.

**Symptom.** After 2 of 3 members lost their data, `recover` succeeded and health was `ok`, but the members had different keys.
The next leader read the old member and refused to serve.

**Cause.** The probe checked only that a member answers. The erased members seem to form a cluster with the same IDs, which the
third takes for its own; that was not traced in etcd.

**Fix.** The probe reads the state's keys and their revisions from every member at one revision. A member that differs
from the majority makes health `degraded`, and `recover` refuses to refill etcd. The manual says to erase all members.

**Cost.** The leader lists each member's keys, for about 2% of the time.

**Rejected and remaining.** Controllers still use a diverged member until the operator erases it.
The first version compared only the leader key. An independent test showed that this key becomes equal again on diverged members.
`recover` misses a member that does not answer yet; status reports it later.

**Tests.** `control/test_recovery_with_one_surviving_etcd_member_leaves_members_diverged.py`.
