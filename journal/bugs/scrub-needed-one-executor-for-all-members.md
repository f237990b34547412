# A scrub needed one executor that reached all members

**Found by** independent model-run tests, from the gaps that [an earlier fix](scrub-stayed-on-a-partitioned-executor.md) had listed. It was reproduced only in the simulator.

**Symptom.** Under a partial partition, corruption could stay unnoticed for any number of passes, while status counted the fragment.

**Cause.** A range was verified only by a task that reached all 12 members. The executor rotated from the fourth attempt on, each leader counted from 0, and slow members were skipped.
A node that reached fewer than 8 members did not even verify its own disk. Ranges that stayed pending were read again every hour, and 8,192 of them stop the pass.

**Fix.** The scheduler adds up the members that its attempts have verified. A random unverified member runs the next attempt, since it reaches its own disk. Every second repetition runs on any member,
in case the leader cannot reach that one. A task that cannot repair still verifies the members that it reaches, and reports their damage. It lists the range again first, because a deleted fragment looks damaged.

Storing the attempt count was rejected: it changes the cursor's format, and solves only the first case. An older node sends no `verified_mask`, so its range stays pending as before.

**Cost.** None without a partition. A member that reaches too few others is checked for corruption, but not for missing fragments.

**Tests.** `ScrubDamageTest.ScrubReachesAMemberAlthoughTheLeaderKeepsChanging`, `ScrubEndsAlthoughNoNodeReachesAllMembers` and `CorruptionOnAMemberThatReachesNoOtherIsCounted`.
