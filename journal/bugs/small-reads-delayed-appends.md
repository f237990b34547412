# A burst of small reads delayed journal appends

**Found by** `OverloadTest.SmallWritesDoNotWaitBehindLargeRequests/Disks`, whose slowest small write exceeded 20 ms for a fifth of the seeds.

**Cause.** A log of each disk operation showed it. A late read of 128 KiB is reconstructed from a quarter of each other fragment, so a large request becomes 11 reads of 36 KiB.
Those counted as small, and up to 256 KiB of them bypassed the scheduler: 10 ms of a 25 MB/s disk. Their bytes also earned the waiting large reads the right to exceed the window, which
added half as much again. An append then waited for up to 14 ms, and a write needs two in turn.

**Fix.** While pieces are in flight, the disk's window is measured, and small reads bypass the scheduler only within two windows. The others take their volume's turn.

| Seeds 2 to 19 | Before | After |
|---|---|---|
| Slowest write beside large reads: lowest, median, highest | 12.8, 18.6, 30.2 ms | 5.3, 6.1, 13.8 ms |
| Seeds over 20 ms | 3 | 0 |
| Large reads | 160 to 212 MiB/s | 160 to 217 MiB/s |

**Rejected on paper.** Classifying a read by its channel would fix only this source of bursts: a large read of an aged volume also consists of small runs.
A limit from the window alone would also apply to a disk without pieces, whose window is never measured and stays at 24 KiB.

**Open.** A disk that serves only small requests still lets 256 KiB of them bypass the scheduler.

**Reverted.** With the limit, `OverloadOfOneGatewayTest.SmallRequestsKeepTheirThroughput/Disks` served 3.9 to 4.4 MiB/s at a depth of 3,200, and without it 4.9 to 5.3, with 4 seeds each.
Why was not examined. So such a burst delays appends again, and the test that found it misses its limit for about a sixth of the seeds. A limit that applies only while large client reads are queued has not been tried.
