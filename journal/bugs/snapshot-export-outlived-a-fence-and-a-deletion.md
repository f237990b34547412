# A snapshot export outlived a fence and a permanent deletion

**Found by** independent model-run tests.

**Symptom.** 20 s after `volume delete --permanent` of a clone, its export still returned inherited blocks. `volume fence` did not end an export either.

**Cause.** The session polled only `deletion_fence_count`. An erased volume has no record, and `kNotFound` was treated like an outage of the controllers.

**Fix.** `kNotFound` ends the session, and so does a new `snapshot_fence_count`. The poll goes through a node if no controller answers.

Comparing `fence_count` would have been shorter. But each incremental receive fences its volume, so a backup of a replica that takes longer than the interval of replication would never finish.
Only `volume fence` sets the new field. An earlier leader or gateway ignores it.

**Limit.** The command does not wait for the poll, so an export can read for about 2 s more.

**Test.** `test_snapshot_export_ends_at_a_fence_and_at_a_permanent_deletion_but_not_at_a_rollback`.
