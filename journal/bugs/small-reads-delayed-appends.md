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
Why was not examined. Such a burst then delayed appends again.

**Second fix.** The limit applies only while the disk has a volume's large request in progress, and no longer beside flushes, GC or repair alone. The overload test has no large request, so the limit does not touch it.
By then the miss rate was far above the estimate of a sixth: the vote failed for 3 of 8 first seeds, so any change of a message could have failed CI.

| `--gtest_random_seed` 10, 20, ... 80 | Before | After |
|---|---|---|
| Seeds that miss a limit | 32 of 68 | 0 of 24 |
| Slowest write beside large reads: lowest, median, highest | 12.2, 19.1, 38.2 ms | 5.0, 6.5, 16.4 ms |
| Highest p99 | 19.7 ms | 7.2 ms |
| Large reads | 159 to 220 MiB/s | 161 to 219 MiB/s |

The vote runs more seeds after a miss, which is why the counts differ.
