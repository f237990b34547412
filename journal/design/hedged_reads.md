# When to reconstruct instead of waiting

A paused node must stall no read for 100 ms, and the controller needs longer than that to notice, if it is up at all. So the
reader reconstructs around a late disk. But a reconstruction costs 8 reads. If disks are late because they are overloaded,
reconstruction makes them later still.

## Options

Measured in the simulator with the tests of `tests/unit/chunk/read_test.cc`: 12 disks that each serve one request at a time,
and open-loop reads of one block. "Paused" is 10,000 reads with one data disk paused and no controller. "Overload" is 1,000
easy reads, then 10,000 at 125% of capacity. "Slow" is 1,000 reads at light load on disks that take 200 ms.

| Policy | Paused: slowest read | Overload: disk reads, p99 | Slow: disk reads, p99 |
|---|---|---|---|
| Fixed delays: 3 ms within a budget, 30 ms regardless | 4.2 ms | 120,385, 5.0 s (the request timeout) | 12,000, 260 ms |
| Adaptive delays, no budget | 4.6 ms | 11,341, 695 ms | 1,011, 200 ms |
| Adaptive delays and a budget (chosen) | 4.6 ms | 11,254, 668 ms | 1,011, 200 ms |

A fixed delay collapses. The adaptive delays are 3 and 8 times a running 75th percentile of latency over all disks, kept
per size class and apart for background reads. The 75th was chosen over the 99th because one paused machine of 12 makes 8%
of the reads late, which would carry a high percentile with it. An estimate per disk was rejected on paper: among 2,400
disks a gateway has too few samples of each, and a disk that turns slow would raise its own threshold.

The budget of 10% extra reads was expected to be the main protection, and in these tests it gains little. It stays because it
bounds the cost when latency has a heavy tail that the percentile does not show. That case has not been measured.

## Remembering a slow disk

A disk that loses to reconstruction three times in a row, stalls once or returns a transport error is avoided for 0.1 s,
doubling up to 2 s. Reads then reconstruct at once, without spending budget, and the first read after that time is the probe.
Avoidance is only a preference: with fewer than 8 other healthy disks, the avoided ones are asked. Reads and writes are
tracked apart, because a disk that is behind on background writes still serves client reads promptly.

## On real processes

16 nodes on one 32-core VM that was busy with other work, disks on tmpfs, fio over NBD at depth 8 for 5 s, with one node
stopped by SIGSTOP for 3 s. One run each.

| Workload | p99 | Slowest request |
|---|---|---|
| 4 KiB random read, no fault | 2.2 ms | 10.3 ms |
| 4 KiB random read | 1.8 ms | 9.6 ms |
| 1 MiB random read | 17.4 ms | 27.5 ms |
| 1 MiB random write | 26.3 ms | 38.4 ms |

## Known limits

- The 100 ms bound holds while the 75th percentile of that size class is below about 10 ms. Above it, waiting is deliberate.
- A read that spans several fragments reconstructs each lost one separately, so a degraded read of a whole chunk fetches 15
  fragments where 8 would do.
