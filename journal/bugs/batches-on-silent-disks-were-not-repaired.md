# A journal batch on 4 silent machines waited for their grace period

**Found by** an independent test of repair under faults.

**Symptom.** Four machines of a lane were killed in a cluster of 17. Chunks that had lost 3 fragments were rebuilt within seconds, but after 30 s an acknowledged batch still had 8 slices.
A fifth failure and a gateway crash then made its write unreadable.

**Cause.** A lane was evacuated only for failed disks, and only batches that were incomplete at their acknowledgement were rewritten.

**Fix.** A lane is also evacuated if 3 members are suspect or failed and do not answer the gateway, once the gateway has 3 equally healthy lanes with a write quorum.

**A failed attempt.** That rule alone wrote chunks in a partition of a third of the cluster, which `ChurnTest` forbids. So it does not apply while over 4 machines are suspect.
Counting only the machines of the gateway's lanes was not enough.

**Cost.** One flush of the journal, also for an outage of a few seconds.

**Test.** `SilentLaneTest.BatchWithFourSilentHoldersIsRewrittenWithinTheGracePeriod`.
