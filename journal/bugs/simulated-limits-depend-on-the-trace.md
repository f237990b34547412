# Simulated limits depend on the trace

**Found by** the tests themselves. Each measures one run of one seed, and any change of a message or a timer gives that seed another trace. The fixes since df37df9 made these fail:

| Test | Measured | Limit | Other seeds |
|---|---|---|---|
| `OverloadTest.LargeReadsKeepTheirThroughput/Links` | 0.86 of the peak | 0.9 | It fails for 4 of 5 at df37df9. |
| `OverloadTest.LargeWritesKeepTheirThroughput/Links` | A final p99 of 456 ms, the slowest of 12 requests. The others took at most 257. | 419 ms | 0 of 5 fail at df37df9, and 1 of 4 after the first fixes. |
| `OverloadTest.SmallReadsKeepTheirThroughput/Disks` | A final p99 of 47 ms | 43 ms | The same |
| `SlowRebuildTest.FaultDuringTheRebuildDoesNotSetItsPace/Disk` | 78 s | 60 s | 0 of 4 fail after the first fixes. df37df9 was not measured. |

So the first was there before, and the others may be regressions.

**Attempts.** More chunks or ranges did not help the large reads. Links are idle while they wait, probably for the gateway's one ingress window. The slow disk is marked after 22 s, and marking it
sooner did not help. With a sample of 20 s instead of 3, the small reads have a p99 of 41 to 47 ms both before and after the overload, but that would also dilute a slow recovery, so the test keeps 3 s.

For a while the four assertions were expected to fail. A log of each request, grant and device operation then showed four causes.

| Test | Cause | Change | Result |
|---|---|---|---|
| Large reads | A gateway granted responses in the order of their offers. All nodes offer at the same rate, so the node with the longest backlog got no more grants than the others, and was left to finish alone. | A read takes its place in the fair order when it is sent (`CallOptions::response_bytes`). | 9.96 MiB/s at depth 800 instead of 8.71. The check that no machine is marked slow now also runs on links. |
| Small reads, and small writes on disks with other seeds | A regression. The new scrub of lanes read each open segment in one burst of 36 KiB pieces, which take 35 ms each on these disks. | It reads one sector at a time, as does that of the catalog. That costs at most 20 reads per second and disk for each. | A final p99 of 23 to 27 ms with 4 seeds, from 34 to 47. Small writes have 15 to 16 ms, from 32 to 35. |
| Large writes | The test. The slow request was a read of data that the overload had written into a chunk of 2 MiB, so it used 4 links instead of 8. It also met the window's periodic probe. | Both idle samples begin by rewriting the volume, and last that much longer. | 259 ms in both samples |
| Slow disk | [A task had no spare source.](repair-task-without-spare-sources.md) | | 36 s |

`SmallWritesDoNotWaitBehind*` failed with other seeds. Its "p99" was the slowest of 36 writes, or the second slowest of 151, and in the traced failure that was the first write, which met the neighbor's initial burst.
Each phase now lasts 1.5 s, for 250 to 470 writes, with the same limit, and a new one of 20 ms on the slowest. The margin is small: the p99 is up to 9.5 ms against 10, since a write also waits for its marker.

`OverloadOfOneGatewayTest` on links kept 0.89 to 0.92 of its peak in 12 runs, against a limit of 0.9. A backlog of reads delays the acknowledgements of both a batch and its marker, so the journal's window saw twice
the queue and shrank. It now halves the latency beyond 20 ms, and five seeds keep 0.94 to 0.99. A later commit has 0.92. Under a backlog, a small write may therefore wait for up to 280 ms in queues instead of 150.

## What remains

| Test | Fails for | Cause |
|---|---|---|
| `SmallWritesDoNotWaitBehindLargeRequests/Disks` | 2 of 9 seeds, with 11 and 12 ms | In the one that was traced, a stalled large read made the gateway avoid the busiest disk, and reconstruct its blocks. [Fixed](small-reads-delayed-appends.md). |
| `LargeWritesKeepTheirThroughput/Links` | 1 of 9 seeds, with 390 ms against 388 | Not traced. The window's probe delays a read by about that much. |
| The two tests of large reads on links | 1 of 9 seeds | [A busy link is marked slow.](busy-link-marked-slow.md) |

## Judging limits over several seeds

Work on speed changes messages all the time, and each change draws a new sample of every test. To see how often that fails, the scripted tests ran with seeds 2 to 8
(`--gtest_random_seed`), on the code of f58c9f2 with the fix of the probe's reply. The random-fault tests and four long ones ran only with seed 2. Six of the 7 seeds failed at least one test.

| Test | Seeds that fail, of 7 | Values | Cause |
|---|---|---|---|
| `OverloadOfOneGatewayTest/Links` | 2 | 0.886 to 1.00 of the peak, median 0.956, against 0.9 | The spread of the measurement |
| `SmallWritesDoNotWaitBehindMediumRequests/Links` | 1 | A p99 of 7.8 to 10.2 ms, median 9.1, against 10 | The same |
| `SmallWritesDoNotWaitBehindLargeRequests/Disks` | 1 | A slowest write of 5.6 to 23.7 ms, median 13.6, against 20 | The same. Later half of the seeds missed, [until a burst of small reads was limited](small-reads-delayed-appends.md). |
| `FaultDuringTheRebuildDoesNotSetItsPace/Frozen` | 1 | 38 to 43 s, and once no end | The rebuild had ended after 41 s. One range had a damage record for its fragment on the frozen machine, and stayed degraded until that returned. The record's origin was not traced. |
| `LanesThatWereDrawnInARackOutage...` | 3 | | The test. It stopped three fixed racks of six, which in half of all clusters have 8 of the 15 holders, so no leader remained. It now stops those with the fewest, and passes 12 of 12 seeds. |
| `VolumeThatIsDeletedDuringItsTakeoverIsForgotten` | 1 | | The test. It expected a handoff after exactly the idle time of 1 s. It failed 2 of 40 seeds, and fails none with a further second. |
| `PartitionOfOneThirdBeyondGracePeriodMovesNothing` | 1 | 471 moves | [A bug.](end-of-a-mass-silence-moved-data.md) |

The first four are limits on a measured value, and their medians meet them. The table gives the probability that a test passes, by the fraction of seeds that meet all of its limits. It is computed, without the cap of 15 seeds.

| Rule | 0.2 | 0.4 | 0.5 | 0.75 | 0.9 | Runs if all pass |
|---|---|---|---|---|---|---|
| One seed, as before | 0.2 | 0.4 | 0.5 | 0.75 | 0.9 | 1 |
| A second seed after a miss | 0.36 | 0.64 | 0.75 | 0.94 | 0.99 | 1 |
| The majority of 3 | 0.10 | 0.35 | 0.5 | 0.84 | 0.97 | 2 |
| A lead of 2 | 0.06 | 0.31 | 0.5 | 0.90 | 0.988 | 2 |
| **A lead of 3** | 0.015 | 0.23 | 0.5 | 0.96 | 0.999 | 3 |

A second seed after a miss costs nothing, but weakens every limit. A symmetric rule is stricter than one seed wherever most seeds miss. It does notice less often that a minority of seeds miss.
The median of each value by itself was rejected, because it would pass code in which every seed misses another limit.

No limit has changed. Errors, lost fragments, suspect disks, the bytes that a rebuild writes and its balance must hold for each seed, so they now get three samples.

**Cost.** These tests take 730 CPU seconds instead of 274, and the longest 51 s instead of 20. The sanitized build, which is the critical path of CI, runs one seed as before.
