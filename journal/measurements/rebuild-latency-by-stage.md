# Where a request's milliseconds go during a rebuild

## Question

In `quarter-rate` the links moved 72% of their rate where the pacer aims at 93%, and the median read still took 3 ms. [The first breakdown](where-the-time-goes.md) had not separated a low capacity estimate from late threads.

## Method

A temporary build of 5774243 kept a histogram for each stage in each thread, and took its settings from a shared file, so that one cluster ran several. An idle 32-core EPYC VM, `quarter-rate` with 1,536 MiB lost instead of 3,072, so
the start and the tail weigh twice as much. **Each row is one failure,** and a p99 varies by a third between equal ones. The rebuilds' results were not verified; the clients' reads were.

## `quarter-rate`

| Stage, ms | Median | p99 |
|---|---|---|
| The node's incoming link | 0.0 | 2.7 |
| The disk's queue, for one commit | 0.0 | 1.7 |
| An append in the node: up to two commits, and their wake-ups | 0.1 | 3.7 |
| The node's outgoing link | 0.0 | 2.0 |
| A timer of the node's main thread is late by | 0.1 | 2.4 |
| That of a gateway | 0.1 | 1.2 |
| **One append, as the gateway sees it** | **1.2** | **6.9** |
| One fragment read; one renewal | 1.3; 0.8 | 6.9; 5.9 |
| **A client's read** | **3.2** | **9.0** |
| **A client's write** | **5.8** | **13.6** |

No stage has a standing queue, and none dominates. A request is slow because it waits for the last of several messages, each of which crosses five stages: a read for 6, and a write for 10 or 12, up to three times in turn.
So a write's p99 under 10 ms needs an append's under 5 ms.

The 28 bulk threads ran for 42% of the time, and waited for a core for 30%, although 10 cores were idle. Their timers were late by 4.9 ms at the 99th percentile. A link's piece took 4.9 ms in the median, so the incoming
window, of 1.5 MiB, was the limit for half of the time. In the other half the pacer was, at 247 MB/s instead of 290. **So both suspects are guilty.** The late threads also cause the queues: what they have delayed arrives as a burst.

| Change, each by itself | Projected, s | In, MB/s | Reads: median, p99 | Writes: median, p99 | Main thread late, p99 |
|---|---|---|---|---|---|
| None | 155 | 189 | 3.2, 9.0 | 5.8, 13.6 | 2.4 |
| No pacing | 147 | 200 | 3.8, 11.0 | 6.8, 22.5 | |
| The true capacity, windows of 2 MiB, and 1.5 ms of catching up | | 210 | | An append: 1.2, 7.4 | 2.7 |
| Slices of 0.1 ms for the main threads, and the default policy for bulk threads | 162 | 182 | 4.2, 11.8 | 7.6, 18.9 | 2.7 |
| All processes in one session | 151 | 195 | 2.6, 7.6 | 4.4, 12.0 | 1.6 |
| That, the short slices, and bulk threads at nice 10 | 149 | 198 | 1.9, 5.8 | 3.4, 14.1 | 0.7 |
| One session, and bulk threads under `SCHED_IDLE` | 155 | 191 | 1.9, 6.4 | 3.4, 11.8 | 0.6 |

`strew local up` gives each process a session, and with Linux's autogroups a thread's priority then counts only within its process. So one node's bulk threads delay another's main thread as equals, which real machines do not have.
That was left as it is, since it is the benchmark's method.

Lower priorities were **rejected**. They gained nothing on one node (below), and on a host that other processes kept busy, nice 10 made a small rebuild 3.6 times as long.

## One node

`bench.single_node --cores 8 --seconds 4 --baseline-seconds 2 --iops 3000`, on the same VM. Without repair, an append's p99 was 0.48 ms and the busiest thread 0.57.

| Change | Repair, GB/s | Paced at, MB/s | Append p99 | In the node, p99 | Incoming link, p99 | Busiest thread |
|---|---|---|---|---|---|---|
| None | 1.00 | 1,159 | 3.3 | 2.4 | 1.7 | 0.67 |
| Short slices and nice 10 | 0.93 | **1,057** | 3.1 | 2.4 | 0.1 | 0.70 |
| `SCHED_IDLE` | 0.92 | **1,044** | 3.3 | 2.2 | 0.0 | 0.71 |
| The true capacity, short slices and nice 10 | 1.03 | | 3.2 | 2.4 | 1.0 | 0.70 |
| The true capacity, `SCHED_IDLE`, and no allowance for threads in the disks' windows | 1.03 | | **2.0** | **1.6** | 0.8 | 0.74 |
| That, with 6 latency threads and 4 bulk threads | 0.81 | | 2.4 | 1.1 | 1.5 | 0.59 |

Here the disk decides. Each gets 3,300 appends per second, so most wait for two commits, each behind a window of 1.1 ms. Two of three estimates of the link were also 10% too low.

## Further options

Another such VM, with prototypes behind switches, and one failure of 1.5 GB for each figure. The unchanged code ranged from 141 to 162 s, and its writes' p99 from 13 to 24 ms, so **no option left the noise during the rebuild.**

| `quarter-rate` | Projected, s | Writes' p99, ms | The same before the fault |
|---|---|---|---|
| Unchanged | 162, 144, 141 | 13.1, 17.9, 24.1 | 4.7, 4.9, 4.6 |
| A capacity of at least the peak rate | 149, 140 | 21.0, 17.9 | 4.7, 4.9 |
| A small batch waits at most 2 ms for the one in flight | 145, 150 | 17.4, 28.2 | 4.6, 4.6 |
| That, and 3+9 for dense batches | 168, 147 | 25.6, 18.4 | 12.8, **2.9** |
| All three | 143 | 13.8 | **3.1** |
| All three, and smaller windows for links and disks | 140 | 11.0 | **3.1** |

The prototype of the peak rule paced incoming links at 396 to 452 MB/s, although they carry 312, so it hardly paced them.

| `node`, 3,000 IOPS | Repair, GB/s | Append p99, ms | Busiest thread |
|---|---|---|---|
| Unchanged | 1.01, 1.03 | 4.8, 5.0 | 0.70, 0.71 |
| The peak rule, smaller disk windows, and 6 latency threads | 1.05 | 4.3 | **0.54** |
| That, at 95% of the link | 1.09 | 4.9 | 0.53 |
| 5 latency threads and 5 bulk threads | 0.94 | 10.7 | 0.60 |

## Smaller windows

A third VM, with 6 latency threads and the merged peak rule. One run for each row. A window's allowance for busy threads was limited to the given time, and "yield" is that of bulk threads every 0.2 ms.

| `node`, 3,000 IOPS | Repair, GB/s | Append p99, ms | In the node | Incoming link | Busiest thread | Disk window, KiB |
|---|---|---|---|---|---|---|
| Unchanged | 1.04 | 3.5 | 2.7 | 0.4 | 0.53 | 281 |
| Yield | 1.01 | 4.7 | 2.7 | 2.0 | 0.54 | 301 |
| Yield, and no allowance for disks | 1.02 | 4.3 | 2.2 | 2.4 | 0.55 | 219 |

| `quarter-rate` | Projected, s | Reads' p99, ms | Writes' p99 | An append in the node, p99 | Incoming links paced at, MB/s |
|---|---|---|---|---|---|
| Unchanged | 134 | 8.7 | 17.9 | 6.9 | 451 |
| Disks 0.5 ms | 143 | 9.5 | 21.5 | 6.4 | 434 |
| That, and links 1.5 ms | 143 | 10.0 | 22.5 | 3.5 | 437 |
| The same three with yield | 200, 141, 154 | 7.7, 11.5, 10.5 | 17.4, 23.6, 23.0 | 5.9, 8.7, 8.7 | 377, 480, 460 |

The journal's [options](../design/pipelined-batches.md) alternated during these failures. The earlier 11.0 ms with smaller windows did not repeat, so **that change was not made.**
The links carry 312 MB/s, so the merged peak rule did not pace incoming links either.

On one node, an append's two commits alone exceed the target of 2 ms, also without any allowance. A second open segment for each disk would remove one of them, and was not built.

What delays the slowest appends of `quarter-rate` was not found. Two suspects were cleared on a busy host, at the full bandwidth:

| Suspect | Measured |
|---|---|
| After a switch of lanes, segments grow from 64 KiB, and each may wait for the catalog | 1 of 260 openings waited |
| A long step of a main thread | At most 1.2 ms of processor time in a node, and 8 ms in the gateway that evacuates a lane |

## What followed

[The pacer's estimate](../design/link-pacing.md#threads-that-wait-for-a-core) was changed.
