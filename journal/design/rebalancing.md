# Rebalancing

## Problem

The map records locations, so a disk that joined after the first map received data only as a target of repair. It has to
reach its share, with at most 1.1 times that share moved, and without ever competing with a rebuild.

## Options

| Option | Verdict |
|---|---|
| Move whenever fill is uneven | Not built. Writers already even out fill, and data would move without a cause, which is the churn that the design forbids. |
| Recompute the map from the ring and move the difference | Not built. The load bound makes choices depend on each other, so old disks would exchange data too. |
| Balance the number of ranges | Not built. Ranges are split by repair and differ in bytes. |
| Balance bytes from the disks' `used_bytes` | Not built. It includes journal segments, and lags behind moves until former homes are cleaned. |
| Measure every range, and move only to or from a disk that changed | Chosen. A new leader gets the same loads from the map, so only one marker per disk is durable. |

Bytes alone are not enough: in an empty cluster a new disk would get no range, and so no write. Empty ranges are therefore
balanced by their length on the ring, after the bytes.

A copy must not make health `degraded`. The state of the former home cannot tell a copy from the rebuild of a disk that has
since returned, so the move records it in `is_copy_source`.

## Measurements

One run, on a machine shared with other builds (load average 37 to 52 on 32 cores). 24 machines with 4 disks of 256 MiB,
25 MiB/s per disk, 125 MiB/s per link, 6 GiB of volumes, 1,000 IOPS of 4 KiB with 30% writes.

| Change | Moved / share | Read / written | Fill afterwards | Time | Read, write p99 |
|---|---|---|---|---|---|
| None | | | -0.7% to +1.0% | | 6.0, 5.4 ms |
| One disk, 95 MiB | 0.96 | 1.00 | -1.0% to +1.2% | 4.4 s | 10.0, 13.1 ms |
| One machine, 366 MiB | 0.97 | 1.00 | -0.8% to +2.5% | 4.9 s | 10.5, 10.2 ms |
| One disk drained while another fails | | | | 2.2 s | 70, 70 ms |

A second run at load average 34 had the same bytes and fills, and these read and write p99s: 4.4 and 5.8 ms with no change,
3.6 and 4.0 ms for the disk, 15 and 28 ms for the machine, and 15 and 23 ms for the drain with a failure.

The share is computed from `used_bytes`, which includes journals. The goal of a p99 under 10 ms was met in only one of these cases; how
much of that is the shared machine was not determined.

## Client latency

`make bench-rebalance` showed that the misses above were waits for a core. On 6 cores, the nodes' loop iterations during a drain
took up to 26 ms of wall time for 7 ms of processor time, and mostly 3 to 15 ms for 1 or 2.

| Setup | Write p99: add a machine | Drain | Drain and fail |
|---|---|---|---|
| 6 cores | 11.0 ms | 34 ms | 61, 64 ms |
| 10 cores | 7.8 ms | 22 ms | 36 ms |
| 18 or 32 cores, with [prefaulted huge pages](../measurements/stalls.md) | 4.2 to 5.9 ms | 7.2 ms | 9.0 to 15.6 ms |
| `experiments/rebuild` with `drain=1` and `drain=2`: no processor cost | | 5.2 ms | 7.4 ms |

The evacuation of a journal flushes up to 16 chunks at once, which looked like the cause of the last column. In the model,
16, 2 and 1 chunks at once gave 6.4, 7.0 and 7.2 ms, so that was left alone.

The fill first seemed to miss its 5%, at 7 to 9%. It did so before any change too: the journals were a tenth of the data.

## Wrong guesses

- A new third disk of one machine among 14 received 0.80 of "its share". The guess was rounding: many sources, each with less
  than half a range too much. The relaxed last passes were added for that and changed nothing in this test. The test was wrong:
  a machine holds one fragment of a range at most, so 3 disks of 29 cannot hold 3/29 of the data.
- The check before stopping a machine first rested on health alone. Health shows a stop after 2 s, so a quick script could
  have stopped several machines. The check now waits for a fresh report of every disk.
- A drain beside a rebuild finished sooner than its disk could be read. The rebuild's hedged reads had marked the busy disk as
  slow, so its fragments were decoded instead. A drain now ignores that mark. The last row above is from before this change.
- A few ranges stayed degraded until a concurrent drain ended. Two guesses came first: reads queued at the old priority, for which
  a promoted copy task is now restarted (2 of 3 runs were then clean), and a node's read budget, for which fewer copy tasks per
  node changed nothing. The cause was ranges whose copy had the failed disk as its target, and kept the drain's priority.

## Open

- A rebuild that had to exceed the rack limit is corrected only by the next rebalance, and status does not count such ranges.
- A disk that returns halfway through its rebuild is not refilled until `strew disk rebalance`.
- A plan for 2,400 disks was tested with 96,000 ranges, not with the million of the default map.
