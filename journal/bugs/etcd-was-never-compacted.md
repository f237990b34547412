# Controllers that restart often never compacted etcd

**Found by** a review of etcd faults.

**Cause.** Each process counted its own 64 MiB of commits before its first compaction, so the history of shorter-lived ones grew until etcd's quota.

**Fix.** The first compaction comes after 1 MiB, and removes the history of all earlier processes. One at the first commit would abort the leader's own paged read of the state.

**Cost.** One compaction for each start of a controller that leads.

**Test.** `EtcdStoreTest.CompactsLongBeforeItsFirstIntervalEnds`, which fails if the first interval is a full one.
