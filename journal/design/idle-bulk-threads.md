# Busy bulk threads get the idle priority and a core, while a node lacks cores

## Problem

In [the slowest writes of a rebuild](../measurements/single-writes-in-a-rebuild.md), the nodes' main threads waited for a core. [Yielding](yielding-bulk-threads.md) shortens the wait behind a bulk thread. But Linux does not wake a
main thread there: it moves it to its waker's core, where other main threads already queue. Only a core whose threads all have `SCHED_IDLE` counts as free.

## Options

Set from outside, on 14 cores of a shared host. That entry has the method.

| Bulk threads of nodes | Eighth: writes' p99, ms; MB/s per link | Full: the same |
|---|---|---|
| Unchanged | 12.9, 14.4, 29.7; 97, 79, 72 | 12.9, 12.2; 186, 199 |
| Nice 5 | 9.9, 11.9, 12.1; 88, 66, 59 | |
| `SCHED_IDLE` | 6.0, 6.8, 7.6; 78, 81, 82 | 6.3, 5.2; **87, 101** |
| Each bound to one core | | 28.1; 378 |
| **Both** | | **5.9; 276** |

`SCHED_IDLE` alone halved the rate with 33 to 41% of the cores idle, presumably because bulk threads are then woken on each other's cores. The last two rows alternated within one rebuild.

## Design

A low priority [was rejected](../measurements/rebuild-latency-by-stage.md) because other processes then starve a rebuild. So it is a state that a thread must keep earning, and `BulkPriorityMonitor` checks that every 10 ms:

- Nothing changes unless the main thread has waited for a core for 5% of a sample within 10 s. A node with spare cores runs as before.
- A bulk thread has the idle priority, and one core, only after a sample in which it ran for 5% of the time. So starvation lasts for at most two samples.
- One that has waited three times as long as it ran, for 200 ms, keeps the normal priority for 2 s.
- The core follows from the node's port, so the nodes of one host use different ones.
- The monitor has its own thread, because a starved bulk thread may hold a mutex of the main thread. It also restores the threads that inherited the policy, such as the workers of io_uring. `SCHED_RESET_ON_FORK` does not reset it.
- Returning from `SCHED_IDLE` takes `CAP_SYS_NICE` or `LimitNICE=+0`. Without either, the monitor ends at its start.

## Costs and risks

- An idle node has one more thread, which wakes 20 times a second.
- Beside other busy processes, a bulk thread may get as little as a quarter of the time that it is runnable before the backoff applies.
- A node that is killed in this state exits at the idle priority. Beside a busy thread of its own scheduling group, that takes seconds: an independent model-run test measured 4 to 8 s instead of 0.03 in 9 of 17 kills, beside 2 busy processes per core.
  The signal ends the monitor too, so the process cannot prevent it. Its peers see a pause instead of a reset. It is a known issue, with `open_defects/killed_node_exits_at_the_idle_priority.py`.
- Only the policy has a test in CI. One with real threads would depend on the host's load.

## Results

Whole runs on those 14 cores, with the slow start and two quorums too, against the code before all three. One failure each.

| | Before: projected, s; worst second's p99 of reads; writes, ms | After | Stolen: before; after |
|---|---|---|---|
| Eighth | 205; 16.4; 32.3 and 264; 26.1; 39.9 | **163; 9.0; 9.7** | 0.2 and 1.5%; 0.1% |
| Full | 646; 10.8; 14.8 | **591; 4.6; 6.8** | 1.6%; 0.1% |
| Full, under `perf`, with a p99 of 34 ms before the fault | | 982; 67.6; 75.8 | 7.8% |
| `small` | 542; 23.0; 71.7 and 543; 25.6; 60.4 | 496; 21.0; 49.2 and 513; 16.9; 38.9. Traced: 494; 24.1; 32.3 and 508; 7.0; 11.0 | Under 2% |
| `small` beside 14 spinning processes | 545; 64.5; 112.6 | 584; 67.6; 73.7 | 0.1% |

`small` still misses 10 ms there. Its rebuild lasts 0.5 s, and the slowest writes fall in the first 100 ms, presumably before the monitor has taken its two samples of 50 ms.

On an otherwise idle 32-core VM, alternating, both with the slow start and a prototype of two quorums. Each run has the projected seconds, the worst second's p99 of reads and writes, and the most stolen cores of a second.

| | Without | With |
|---|---|---|
| `quarter-rate` | 151, 10.0/12.8, 2.9; 156, 15.6/20.0, 4.7; 132, 9.5/10.8, 0.2 | 164, **7.6/9.2**, 3.6; 143, **5.8/7.2**, 0.1; 146, **6.3/8.7**, 0.2 |
| `full-rate` | 410, 14.1/20.5, 5.7; 370, 7.2/11.5, 0.3; 371, 9.7/16.9, 2.0 | 640, 10.5/16.4, 3.9; 414, **4.1/6.9**, 0.2; 435, 13.3/22.0, 0.4 |

So `quarter-rate` meets 10 ms in all three runs, and `full-rate` in one. **The rebuild is 8 to 17% slower, and was 56% slower while cores were stolen,** presumably because a bound thread cannot leave a stolen core.
It was adopted because a rebuild's time counts only under 10 ms. The worst second of the last `full-rate` run, whose overall p99 was 5.8 and 9.7 ms, was not traced.

For starvation, a small program ran the monitor with 2 bulk threads beside 5 spinning threads of the same scheduling group, on 4 cores for 5 s. Each bulk thread got 0.19 to 0.40 of a core instead of 0.34,
and its longest pause was 14 to 40 ms instead of 27.
