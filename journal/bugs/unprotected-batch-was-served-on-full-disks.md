# A batch without its spare slices was served

**Found by** independent model-run tests, which reproduced the gap that [an earlier fix](kept-batch-had-no-spares-on-full-disks.md) had left.

**Symptom.** A power loss left a 48 KiB write on 4 machines. 5 more returned while the storage under the sparse disks was full. A read returned the new block, and after the 4 machines had failed, it gave EIO.

**Cause.** Restarted disks cannot prove that they never had a batch, so the takeover had to keep it. It did so even if no spare slice fitted.

**Fix.** Such a batch is undecided, like one whose slices are on silent disks: its blocks can be overwritten but not read, and all others are served. The recoverer offers the spares again after a second,
and keeps the batch once they fit or enough of its holders answer. This applies only to self-contained and 3+9 batches without a known marker. If one of those was acknowledged, it needs no spares after 4 faults.

| Option | Why not |
|---|---|
| Let spares use the repair reserve | A wrong guess: lane segments already ignore all reserves. The space was missing under the disk. |
| Preallocate space for spares | Not built. It would make the wait rarer but not remove it: it is finite, and thin volumes and copy-on-write file systems do not honor it. |
| Discard the batch | An acknowledged write looks the same after 5 undetected rollbacks, and would silently return old data. |
| Wait before recording any end | All volumes of the journal would be unreadable. |

**Cost.** Availability. With no space, the same evidence fits an acknowledged write and one that 4 failures would destroy, so neither answer is safe. The reads of that write's blocks now wait and fail.
`AcknowledgedWriteIsKeptWithThreeKnownSlices`, with 5 rollbacks, 4 machines down and full disks, used to read its write at once. It now reads it when those machines return.

**Test.** `UnprotectedBatchTest`.
