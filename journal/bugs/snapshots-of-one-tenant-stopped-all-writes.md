# The snapshots of one tenant stopped the writes of all

**Found by** independent model-run tests. The manual admitted it.

**Symptom.** A tenant with a quota of 32 MiB stored 429 MiB by overwriting and taking snapshots, and another tenant got ENOSPC.

**Cause.** The quotas counted only volumes and their sizes.

**Fix.** A snapshot, a clone of the volume itself and an incremental receive are refused while the tenant retains more than its size quota. These are the requests that pin blocks. A write is never refused.
Deleted volumes with clones count whole. Other entries of the trash count with their snapshots, since a tenant could otherwise park them there and restore them.

| Option | Why not |
|---|---|
| Charging each snapshot its whole size | Exact without reports, but 30 nightly snapshots would need 30 times the quota. |
| A third quota | Existing tenants would stay unbounded until each was changed. |

**Cost.** A tenant whose snapshots already exceed its quota gets no further one until it deletes some, or the quota is raised. Each snapshot sums the tenant's volumes.

**Limits.** The check uses the last reported usage, so a tenant overshoots by what it writes until the next report. A tenant without a size quota is unbounded. A new volume or clone still has no I/O limit.

**Test.** `test_snapshots_beyond_the_size_quota_refuse_further_ones_and_no_write`.
