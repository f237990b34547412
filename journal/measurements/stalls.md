# Stalls of over 100 ms

## Problem

[Earlier runs](../design/fault-testing.md#stalls) had requests of 164 to 614 ms, which were put down to the loaded host without proof.

## Method

The cluster ran at `nice -15` on 6 cores, with a temporary log line for each iteration of an event loop over 3 ms, giving its
wall time and its processor time. A wait for a core shows as wall time alone.

## Finding

One of 14 runs missed the target, with 185 ms, and it had no fault. The benchmark's own thread was at most 6 ms late. A gateway had
three iterations in a row of 51 to 55 ms, each with 47 ms of processor time. Such iterations occurred only while its heap grew.

The gateway's heap is made of transparent huge pages. This VM returns free blocks of 2 MiB to its hypervisor, and the first
write to one faults it back in, in small pages:

| First write to 2 MiB, 500 samples | Median | Maximum |
|---|---|---|
| A huge page, first run of the test program | 7.3 ms | 11.8 ms |
| A huge page, right after the same amount had been freed | 0.10 ms | 8.0 ms |
| 512 small pages | 1.1 ms | 2.3 ms |

Encoding one chunk touches 3 to 5 new huge pages. The first guess, memory compaction, was wrong: the kernel had counted 30
compaction stalls among 72,000 huge page faults. That this also caused the earlier outliers is likely for those without a late
wake-up, but was not shown.

## Options

| Option | Verdict |
|---|---|
| No huge pages | Not chosen. Page faults were an eighth of the gateway's profile. |
| Make the whole heap resident at the start | Not built. Every gateway thread would take 768 MiB, also an idle one. |
| **A thread that stays 64 to 96 MiB ahead of the allocator** | Chosen. The event loop still takes one such fault per 32 MiB, because that page is how the thread sees the allocator's progress. |

The figures after the change are in [performance-0.1.0.md](performance-0.1.0.md#stalls-and-failover).
