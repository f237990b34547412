# Bulk threads yield their cores

## Problem

In `full-rate` the worst second's p99 had risen from 12 and 18 ms in 0.2.0 to 23 to 44 ms for reads and 32 to 64 ms for writes. The suspects were [larger batches](repair-processor-cost.md#batches-by-the-nodes-rate),
[reads that wait for a batch](packet-cost.md) and [the pacer's peak rule](link-pacing.md#threads-that-wait-for-a-core). A noisy EPYC VM, 2 GiB lost, three runs each:

| Reverted | Projected, s | Worst second's p99 of reads; writes, ms |
|---|---|---|
| Nothing | 422, 476, 585 | 58; 76, 35; 45, 123; 156 |
| The batches | 426, 427, 386 | 25; 39, 47; 64, 43; 53 |
| The wait of reads | 417, 381, 396 | 22; 32, 50; 80, 50; 72 |
| All three | 422, 411, 338 | 14; 23, 23; 35, 80; 113 |

No revert restored the latency, and none was made.

## What a request waits for

On 8 cores of a busy host, with 14 machines and 2,500 IOPS, the clients' p99 was 19 to 34 ms. But the p99 of a small message's wait was under 0.1 ms in the emulated links, and 0.5 to 0.7 ms in the disks. So the requests waited for cores.

Bulk threads had `SCHED_BATCH` and a time slice of 5 ms, so that any other thread would preempt them. EEVDF does that only if the woken thread is eligible, which means that it has not had more than its share. Otherwise nothing
happens until the next tick, 4 ms later, or until the bulk thread sleeps. A write needs the last of 10 to 12 nodes and several wake-ups of its gateway, up to three times in turn. Presumably each gain in
efficiency made that worse, since it let the bulk threads run for longer without sleeping.

A small program showed it on Linux 7.3 with 250 Hz. Each of three sessions had two spinning bulk threads and one thread that worked 50 us at a time, on the core of another session's bulk thread.
The figure is how long the bulk thread ran while that thread was due. Two runs:

| Bulk thread's slice | It also | p99, ms | Its share beside a spinning thread of its own session |
|---|---|---|---|
| 5 ms, as before | | 3.0, 3.1 | 1.01 |
| The default of 2.8 ms | | 2.7, 2.6 | |
| 0.1 ms | | 2.3, 2.4 | |
| 5 ms, and 0.1 ms for the other thread | | 2.0, 2.2 | |
| 0.1 ms | Reads its processor time every 0.2 ms, which updates the scheduler's accounts | 2.1, 2.7 | |
| 5 ms | Sleeps for 5 us every 0.2 ms | 3.1, 3.2 | |
| 5 ms | Yields every 0.2 ms | 0.23, 0.21 | **0.05** |
| **0.1 ms** | **Yields every 0.2 ms** | **0.22, 0.21** | **0.71** |
| 0.1 ms | Yields every 0.1 ms | | 0.57 |

Only a yield helps. It forfeits the rest of the slice, so the slice must be short. Beside a thread of another session, the share was 1.0 in every case.

## Design

A bulk thread's loop calls `sched_yield` between two coroutines once they have run for 0.2 ms. Without a waiting thread that is one short system call. Linux before 6.12 ignores the request for a short slice, and **there the loop
does not yield,** because a long slice could starve it. No such kernel was measured.

A coroutine is not interrupted. In one rebuild, those of over 0.3 ms took 175 ms of about 5 s. The longest were 3 to 4 ms.

## Results

`full-rate` with 3 GiB lost from a disk in a journal lane, on an idle 32-core EPYC VM. A temporary build read its settings from a shared file, so that one cluster ran several. **Each figure is one failure,** and every answer was right.

| Variant | Projected, s | Median read; write, ms | Worst second's p99 of reads; writes, ms |
|---|---|---|---|
| Before | 352, 346 | 4.0; 7.4, 3.3; 6.4 | 30; 43, 35; 47 |
| **Yielding** | **366, 360** | **2.8; 5.2, 2.2; 4.9** | **12; 17, 9; 12** |
| And at most 1 MiB of a link's window for busy threads | 374 | 2.4; 5.0 | 10; 14 |
| And batches of 2 chunks | 338 | 2.2; 4.7 | 12; 19 |
| And 24 MiB per node instead of 48 | 334 | 2.3; 5.0 | 10; 14 |
| And link windows of 2 MiB, and 64 KiB of a disk's window for busy threads | 380, 357 | 2.2; 4.9, 2.1; 4.7 | 12; 15, 7; 11 |
| And link windows of 1 MiB, and batches of 2 chunks | 407 | 1.8; 4.6 | 7; 10 |
| And slices of 0.1 ms for the other threads | 346 | 2.8; 5.2 | 16; 23 |

Yielding cuts the p99 to a third, and may cost 4% of the rate. Link windows of 1 MiB cost 12% more, and cannot fill a faster link.

## Bounding the bursts

A link's window also covered up to 17.5 ms of waiting for busy threads. After such a wait, all of it can enter the link at once. Another VM, with yielding in every row:

| Nice of [the gateways' bulk threads](#a-gateways-flush) | Chunks per batch | Window for busy threads | Projected, s | Worst second's p99 of reads; writes, ms | Longest request, ms |
|---|---|---|---|---|---|
| 0 | 4 | Unbounded | 321 | 9; 13 | 29 |
| 5 | 4 | Unbounded | 339 | 15; 22 | 33 |
| 5 | 2 | Unbounded | 330 | 14; 21 | 31 |
| **5** | **2** | **1 MiB** | **349** | **6; 9** | **14** |
| 5 | 2 | 0.5 MiB | 349 | 6; 8 | 15 |
| 10 | 2 | 1 MiB | 373 | 6; 10 | 17 |

The bold row was built, for about 7% of the rate. The bound is what matters: neither smaller batches nor nice gained anything without it. Whether it needs them was not separated, and the second and third rows lost more time to the VM's host.
The bound is 1.25 ms of the rate where that is more, so that a fast link keeps a window in proportion.

| With yielding, 2 GiB lost | Projected, s | Worst second's p99 of reads; writes, ms |
|---|---|---|
| Reed-Solomon, nice 0, 3 GiB lost | 725 | 100; 129 |
| That, with batches of 2 chunks and 96 MiB per node | 748 | 51; 74 |
| Reed-Solomon, nice 5 | 662 | 54; 76 |
| Nice 10 | 696 | 15; 25 |
| **Nice 5, and the bound** | **768** | **8; 13** |
| `quarter-rate`, nice 0; 5 | 134; 138 | 12; 20, 9; 24 |
| The pacer's peak rule adds at most 15%, nice 0; 5 | 132; 133 | 9; 17, 9; 24 |
| It adds at most 1% | 147 | 9; 26 |

Reed-Solomon reads 2.9 times as many bytes, in large reads already, so no simple gain was found for its rate. The peak rule paces incoming links of 312 MB/s at 380 to 480, which is hardly pacing. But a limit for it gained nothing beyond the noise, and was not built.

## A gateway's flush

With or without yielding, most rebuilds on those 8 cores had one period of 200 ms in which requests took 70 to 170 ms. It also came when the failed disk was in no lane. Page faults were the first guess, and wrong:
the faults of the nodes' buffer pools were spread over the whole rebuild, and nearly all took at most 1 ms.

Samples of each thread's `schedstat` showed the cause. When a gateway flushes several chunks, its 4 bulk threads are all runnable. A process with its own scheduling group has one share of the cores, which its runnable threads divide.
So the main thread got 0.2 of a core where it needed 0.45, and its backlog grew until the flush had ended.

| One gateway at 5,250 IOPS, 768 MiB lost, 8 cores of a busy host | Longest request, ms |
|---|---|
| Without yielding | 87, 137 |
| Yielding | 32, 122, 90, 128, 33, 172, 110 |
| And 30 ms between the chunks of flushes | 122, 83 |
| And nice 10; 19 for the gateway's bulk threads | 44; 34 |
| And nice 5; 10 for all bulk threads | 69; 26 |
| Nice 10 for all bulk threads, without yielding | 35 |

Nice 10 for the nodes' bulk threads made one rebuild take 5 times as long, and stays [rejected](../measurements/rebuild-latency-by-stage.md).

A gateway's bulk threads now have nice 5, which leaves its main thread 43% of the share instead of 20%. A flush that falls behind slows the writes, and so gets the main thread's time. Nice 10 may be better for latency, but beside a spinning thread
of its own scheduling group a bulk thread then gets 0.09 of that thread's time, instead of 0.25. Handshakes also run there.
