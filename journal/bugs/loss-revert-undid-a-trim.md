# `loss revert` undid an acknowledged trim

**Found by** an independent review of the commit rule, and reproduced: a trim shared a batch with a small write, 3 machines were destroyed, and
after `loss revert` the trimmed block had its old data.

**Cause.** The revert ended the journal before the batch. That also dropped flushes and roots, whose replaced chunks may be deleted, and later batches.

**Fix.** The batch is kept without the data records that cannot be decoded. Whether a batch is reverted does not depend on the recorded end, so a
later recoverer gets the same result. A batch of version 1 still ends the journal, since its other records are coded with the data.

**Cost.** None. **Tests:** `DamagedDisksDoNotCountAsAbsent`, and the reproduction in `tests/system/defects`.
