# Overload failed requests that were advancing

**Found by** independent model-run tests, with throttled disks. A forwarded read got EIO after 25 s, although the same read at the owner succeeded. A small write got ENOSPC after 20 s behind a large one that then succeeded.

**Cause.** The forwarder gave its call a fixed timeout. The waiting write was credited only with whole forwarded writes that had succeeded.

**Fix.** The owner applies a read's timeout. A read may wait for credit there without one, so an overdue read also fails once the owner has let another one time out.
A write's time in the order counts only while the volume refuses writes.

**Test.** `WriteOrderTest.ForwardedReadsInQueuesThatAdvanceOutlastTheirTimeout` and `WriteBehindASlowOneOutlastsItsTimeout`.
