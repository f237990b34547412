# The check of a restarted disk ignored the fragment index

**Found by** a review of the [restart check](../design/restart-check.md). It was reproduced in the simulator, with a delayed cleanup and a long generation, and not on real processes.

**Symptom.** A drained disk became the home of another fragment index of its former ranges, and was then rolled back within one generation. Health was `ok` while 7 chunks had 11 fragments.

**Cause.** The digest covers only chunk IDs, so that the 12 members can be compared. The disk's former fragments had the same digest and size as the lost ones.

**Fix.** A node also returns the set of indexes that it holds in each range. A restarted member with any index but its own has the range reconciled before health is `ok`.

**Cost.** One field in each measured range.

**Test.** `FormerHomeDamageTest`. Its first version kept the generation interval of 3 s, which exposed the rollback and hid the bug.
