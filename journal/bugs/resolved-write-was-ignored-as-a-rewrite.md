# A resolved write was ignored as a rewrite

**Found by** an independent test of takeovers: two gateway crashes with 5 slow links lost an acknowledged write, with no report, in half of its attempts.

**Cause.** If the last kept record of a block is a carry-forward, the resolver repeats it as a rewrite, so that older entries stay. That
rewrite changes the content. The next takeover ignored an undecided rewrite of a block that an earlier record had written, and applied the root
that followed it, which no longer listed the block.

**Fix.** Only a tentative rewrite is ignored. No known record was submitted after it was applied, so the root in force still has the entry, and
the resolver runs again. Clearing the flag in the resolver was rejected: it would end older entries, and would not help with stored journals.

**Cost.** A committed carry-forward without 8 slices blocks its addresses even while its original is still in the journal.

**Test:** `UndecidedHistoryTest.ReadsMatchAPlainMap`.
