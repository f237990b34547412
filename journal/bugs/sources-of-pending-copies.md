# Repair ignored the source of a pending copy

**Found by** an independent test of storage.

**Symptom.** While a rebalance copy could not complete, a rebuild put a second fragment on the machine of the copy's source, and a rollback of the source
went unnoticed. Health was `ok`, and 4 failures made data unreadable.

**Cause.** Until its commit, the source holds the only copy of the older chunks. The planner, the assessment and the restart check looked only at the range's layout,
which already names the target.

**Fix.** The planner avoids the machines of sources. If no other is left it uses one, and the range is degraded until the copy commits. A restart or rollback of a source marks its fragment
index as damaged.

**Cost.** Any restart of a source makes health `degraded` until its recorded copies are complete.

**Tests.** `test_stalled_copy_puts_two_fragments_on_one_machine.py`, `test_rolled_back_source_of_a_copy_is_not_repaired.py`, `StalledCopyTest`, `PendingCopyRedundancyTest`.
