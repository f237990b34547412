# A range with a failing copy was never scrubbed

**Found by** an independent review of storage.

**Symptom.** While a rebalance could not reach its target, corruption in its ranges went unnoticed at health `ok`.

**Cause.** A scrub waited for the range's task unless that was blocked, and such a copy is repeated without end.

**Fix.** A scrub does not wait for the retries of a range that is not degraded.

**Cost.** Such a range is scrubbed up to once an hour until the copy ends.

**What remains.** The moving fragment is verified only when its copy reads it.

**Test.** `PendingCopyScrubTest.RangeWhoseCopyKeepsFailingIsScrubbed`.
