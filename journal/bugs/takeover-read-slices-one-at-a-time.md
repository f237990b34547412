# A takeover read interleaved slices one at a time

**Found by** independent model-run tests. With a second gateway on the same disks and 3,900 small batches, a restarted gateway served after 4.4 s with disks of 1 ms, and never with disks of 6 ms.

**Cause.** `LaneLog::read` awaited each run of adjacent slices before it started the next. A page was bounded by bytes and not by time, so one that took over 20 s timed out and was requested again from its start.
The opposite case was as bad: adjacent slices became one read of 2 MiB, behind which the appends and the control log of a disk of 125 KB/s waited for 17 s.

**Fix.** Up to 128 reads are in flight. A page is read in steps, from 32 KiB on, which grow fourfold while one takes under 50 ms, and it ends after 2 s. The lock on the segments is held for a step, so the pages of all lanes take turns.

**Not chosen.** A bound of 256 runs per page does not help a disk of low bandwidth. Readers that share the lock would multiply the queue that appends wait in by the number of lanes.

**Result.** The two restarts take 0.5 and 0.4 s (one run, on a shared host).

**Cost.** Four device round trips for a page of adjacent slices instead of one. No message changes.

**Tests.** `SlowDiskTakeoverTest.InterleavedSlicesAreReadConcurrently` and `PagesArriveWithinTheirTimeout`.

## The first fix took latency for a lack of bandwidth

**Found by** a review with real processes. With 48 MiB and 200 ms per disk request, the first read after a crash returned after 41 s instead of 6.

**Cause.** No step took under 50 ms, so every step read 32 KiB.

**Fix.** A longer step doubles the next one if it took under 1.5 times as long as the page's shortest. The read now returns after 7 s (on a shared host).

**Cost.** On a disk of low bandwidth, steps have 64 KiB instead of 32. Each page starts from 32 KiB again, so at well over 300 ms per request it ends before its steps are large.

**Test.** `SlowDiskTakeoverTest.ReadStepsGrowDespiteHighLatency`.
