# A kept batch had no redundancy on full disks

**Found by** a review of the project's own records. It was not reproduced on processes.

**Cause.** A takeover had to keep a batch of 8 slices, since it could have been acknowledged, and recorded it even if no disk had space for spare slices.

**Fix.** [Markers](rolled-back-disks-discarded-a-write.md) tell which batches were never acknowledged. If such a batch cannot get its spares, the journal ends before it.
A batch with a marker has had 10 slices, like any acknowledged write. Waiting for space was rejected, because only the adoption frees any.

**What remained.** A self-contained batch on fewer than 5 full machines was kept unless 3 disks that had not restarted lacked it. It is now [left undecided](unprotected-batch-was-served-on-full-disks.md).

**Cost.** None. **Test:** `BatchWithoutSpaceForSparesIsKeptOnlyIfItMayHaveBeenAcknowledged`.
