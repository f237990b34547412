# Repair forgot a reported corruption when its own read failed

**Found by** an independent test of storage.

**Symptom.** A read reported a corrupt fragment on a node whose link dropped large packets. Health returned to `ok`, and the fragment was never replaced.

**Cause.** A task reported a fragment index as complete unless it had failed to rebuild it. One that it could not even verify never became a target.

**Fix.** An index that a scrub could not read is incomplete. The same mistake hid damage that a task found by itself and could not rewrite. Its reply now lists that,
and the controller records it.

**Cost.** None known.

**Tests.** `test_reported_corruption_is_forgotten_when_its_read_fails.py`, `RepairWorkerTest.MemberWhoseFragmentAScrubCannotReadIsNotComplete` and `DamageThatAScrubCannotRewriteIsReported`.
