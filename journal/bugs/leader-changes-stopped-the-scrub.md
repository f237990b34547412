# Repeated changes of leader stopped the scrub

**Found by** a review of the scrub scheduler.

**Symptom.** With terms of 20, 50 or 100 s, `scrub_progress` was still 0 after half a period.

**Cause.** Each term first waited for the time of one range, which is 3.5 hours with 96 ranges and the default period. And a term of under a minute never stored its cursor.

**Fix.** The cursor includes the time that has been waited. It is stored after 5 s, and then at intervals that double up to a minute.

With only that, the pass stopped at 12 ranges. Each term ended with its last scrubs still pending in the stored cursor, and their repeats took all task slots
just when the next range was due. Pending ranges are now also repeated after each store.

An earlier version also stored the cursor from the start of a cluster's first term. That gave every simulation [another trace](simulated-limits-depend-on-the-trace.md), in which
`LargeWritesKeepTheirThroughput/Links` kept 0.898 of its peak, against a limit of 0.9. The first term now stores nothing before its first range, as it did before. That test's margin is as small as it was.

**Cost.** One write to etcd per minute, also in a small cluster. A change of leader still delays the pass by up to a minute.

**Test.** `RepairTest.ScrubAdvancesAcrossShortTerms`.
