# A vhost-user write got EIO after another client had overwritten it

**Found by** a review of the write tags, and listed as a known issue. The write's reply was lost, a takeover left it undecided, and another client overwrote it. Its repeat waited for disks, or failed.

**Cause.** The repeat was applied whole or not at all, so it needed to know whether the first attempt had been kept.

**Fix.** No read sees an undecided block. So where an acknowledged write has replaced one, the pending write counts as having come just before, whether it was kept or not. The repeat writes only the other blocks, under the whole write's tag.

**What remains.** If those blocks are not adjacent, the repeat still waits for the decision: several records could not share the tag, and a further repeat could apply one of them twice.
A repeat whose tag has been dropped still gets EIO if its blocks have other data. Nothing stored tells whether they were overwritten or never written.

**Test.** `UndecidedRepeatTest.RepeatSucceedsAfterAnOverwriteByAnotherClient` and `RepeatChangesNothingIfAnOverwriteHasEndedTheDecision`, which used to expect the error.
