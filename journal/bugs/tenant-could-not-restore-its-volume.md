# A tenant within its quotas could not restore its only trash entry

**Found by** independent model-run tests, with 101 purged parents of clones. The error advised a purge, which would have destroyed the entry.

**Cause.** The bound on deleted volumes was part of `check_quota`, which a restoration calls, although it lowers that number.

**Fix.** The bound is a check of its own, for the changes that give a tenant a further record.

**Test.** `test_deleted_volumes_are_bounded_too`.
