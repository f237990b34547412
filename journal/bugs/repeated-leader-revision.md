# A former leader could write to a recovered etcd

**Found by** a review of etcd faults. It was reproduced only in the simulator, by giving the leader key the revision that a paused leader knew.

**Cause.** A transaction compared only the revision of the leader key. An erased or restored etcd counts through the same revisions again, so a leader that resumes
within one renewal of the right moment replaces its successor's key.

**Fix.** The transaction also compares the key's value, which has the term and a random process ID.

**Cost.** Each transaction carries the leader record twice.

**Tests.** `ElectionTest.PausedLeaderCannotWriteWhenItsRevisionRepeats` and `EtcdStoreTest.PreconditionWithAValueNeedsThatValue`.
