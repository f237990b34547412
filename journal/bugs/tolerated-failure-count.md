# `tolerated_failure_count` was 4 while writes had 10 fragments

**Found by** an independent check of client histories.

**Symptom.** A gateway was cut off from the controllers and from 2 nodes. Status tolerated 4 failures, and 4 failures made its writes unreadable.

**Cause.** The count summed known damage, so a missing report counted as none. Neither did it count pending checks, restarted disks, fragments
that share a machine, or a journal that is kept for undecided blocks.

**Fix.** `redundancy_bound.cc` computes an upper bound of the damage. What is unreported or unchecked counts as a write quorum of 10, and each restarted
machine as one more loss until its check.

The [simulator's comparison](../design/status-monitor.md) then found the count at 2 for a batch with 8 slices: its gateway was dead, and 4 disks had returned as recent copies. A lane member of a silent gateway now
counts as lost unless the last report shows that it has not restarted. So the count is usually 0 until the takeover ends.

It also found the count at 1 for a chunk with 8 fragments, whose range had been held while it had 7. A held range now counts as 0 from any change of its disks until its next task ends, and for as long as no owner can be
asked about the chunk.

**Cost.** The count is more often too low, because unknown and known damage are added although they may be the same fragments.

**Tests.** `test_tolerated_failure_count_is_too_high.py`, `RedundancyTest.GatewayWithoutAReportMayHaveWrittenOnlyTenFragments`.
