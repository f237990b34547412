# A rebuild at the real rate

## Problem and roofline

At the reference bandwidth with encryption, 0.1.0 projects to about 1,000 s. The links allow 88 s, and the target of 128 s needs 0.86 GB/s
in and out of each machine. `full-rate` runs 14 machines and their clients on one 32-core VM. The client path takes about 9 cores, so
repair must cost under 1.9 CPU seconds per GB read.

**The target is missed.** [Performance](../../docs/performance.md) has today's figure. This entry has the steps.

## Dividing a node among threads

| Option | Outcome |
|---|---|
| Shard by disk | Not built in the product. In a prototype of the path, small requests had a p99 of 0.8 to 1.1 ms on a thread that also moved bulk data, against 0.3 to 0.4 ms on their own. A connection also serves all 12 disks, and a rebuilt fragment needs 11 connections. |
| Keep all logic on one thread, and hand over only bytes | Rejected on paper: each piece would cost two wake-ups of 20 to 33 us, 7,600 times per GB. |
| One scheduler per thread, nothing shared | Rejected on paper: priorities would not hold across threads, and each thread's probe would measure the others' queue as base latency. |
| **Bulk threads own whole connections; schedulers are shared under a lock** | Built |

A helper's read never involves the main thread: it looks its fragment up under a lock that the main thread takes only to change the
index. The main thread never waits for a scheduler's lock; it adds its bytes to an atomic counter. A write goes to the main thread for
its extent, to a bulk thread for its checksums and the device, and back for its record.

Sockets and devices take the ring of whichever thread uses them, so a connection can do its handshake on one thread and then move.

## Steps

Idle VM, `full-rate` with 1.5 to 2 GiB lost. "Plain" is the projection of one failure, fixed costs included. Rows are different
VMs, whose speed differs, and each row also contains the unrelated changes of that hour.

| Code | Failures | Plain | Worst second's p99, reads and writes |
|---|---|---|---|
| 0.1.0 | 3 | 1,027 to 1,143 s | 54 to 80 ms, 76 to 86 ms |
| Bulk threads, merged reads, cached Clay schedules | 3 | 625 to 737 s | 33 to 48 ms, 52 to 65 ms |
| And [the record layer](cipher.md), the buffer pool, standby connections, group syncs, the gateway's bulk thread | 3, with different thread policies | 450 to 495 s | 7.4 to 9.2 ms, 7.8 to 11.0 ms |
| And direct socket calls on bulk threads, wider windows | 2 | 388, 402 s | 8.7 to 9.2 ms, 9.7 to 10.8 ms |

Single changes were separated only by profiles on a busy host: CPU seconds of the bulk threads for one rebuild that reads 3 GB.

| After | CPU s | What went |
|---|---|---|
| Threads, scaled from a rebuild of 4.5 GB | 18 | |
| The record layer | 23 | 5 s of OpenSSL and copies became 1.5. The total rose with 3.9 s of page clearing, which varies with the host. |
| The buffer pool | 13.6 | Page clearing and faults |
| A run that happened to need few handshakes | 7.3 | 2.2 s of handshakes, and less contention |
| Direct socket calls, wider windows | 5.7 | Small pieces. The two were not separated. |

The first three rows were system-wide profiles, and may include other clusters' threads.

## What remains

On the idle VM, with all 28 bulk threads busy, repair costs 3.7 to 4.3 CPU seconds per GB, the flushes included. The same code costs
about 2.2 where fewer threads run at once. In that profile half of the time is in loops over bytes or in the page lookups of tmpfs:

| Per GB read | CPU s |
|---|---|
| Cipher, both directions | 0.28 |
| Copies to and from the kernel | 0.23 |
| Decoding | 0.20 |
| Page lookups of tmpfs | 0.13 |
| Checksums | 0.09 |

The cipher runs at 6 to 9 GB/s there, and at 15 from the cache. The likely limit is memory bandwidth and shared cores: each node has 48 MiB
in flight in each direction, so a helper's buffer and a target's buffer are both cold when they are used. That is an inference; the VM has
no counters for it. Less in flight did not help: with 12 MiB and no merged reads a rebuild took 1.57 s, against 1.13 and 1.49 s before
and after it, on a host that became disturbed during the run.

The next design to try is a grant that travels with the request, so that a helper reads, encrypts and sends a piece without its leaving
the cache, and a target that decodes as each chunk completes. The obstacle is that the link's window would then include the helper's
disk time.

## Windows and busy threads

The first threaded rebuild took 10 s on a busy host. A piece that waits for a thread looks like a piece that waits in a queue. The window
shrank, pieces shrank with it, the cost per byte rose, and the threads became busier still.

| Rule, while the fastest pieces meet no queue | Busy host, `full-rate` | Model of `latency`: middle half, p99 of reads and writes |
|---|---|---|
| None | 9.8 and 11.8 s | 103 s, 5.9 and 6.3 ms |
| Allow 3 times the target delay | 2.3 s | 105 s, 8.2 and 9.0 ms |
| Allow 8 times | | 107 s, 8.3 and 8.9 ms |
| **Allow the measured delay of the event loop** | | 102 s, 7.6 and 6.3 ms (384 MiB lost instead of 512) |

The fixed allowances were a wrong guess: where the links are the limit they only lengthen the queues.

## Piece size against client latency

The model of `latency` in `experiments/rebuild`, which has no processor cost. One run each.

| Smallest piece: link, disk | Middle half | p99 of reads and writes |
|---|---|---|
| **32 KiB, 12 KiB** | 102 s | 7.6 and 6.3 ms |
| 64 KiB, 32 KiB | 102 s | 8.9 and 9.8 ms |
| 132 KiB, 132 KiB | 104 s | 18.2 and 31.1 ms |

No fixed size suits both rates, so pieces still follow the window. At the real rate they reach 300 to 500 KiB on links, and reads of
consecutive chunks are merged up to that size.

## Scheduling the threads

Idle VM, 1.5 GiB lost, one failure each.

| Bulk threads | Transfer | Worst second's p99, reads and writes |
|---|---|---|
| **2, `SCHED_BATCH`, 5 ms slice** | 1.43 s | 8.4 and 8.9 ms |
| 2, default policy, 5 ms slice | 1.30 s | 7.4 and 7.8 ms |
| 2, default policy and slice | 1.33 s | 9.2 and 11.0 ms |
| 2, `SCHED_IDLE` | 2.29 s | 4.0 and 4.8 ms |
| 1, `SCHED_BATCH`, 5 ms slice | 1.80 s | 4.6 and 5.2 ms |
| 1, default policy and slice | 1.98 s | 5.5 and 6.5 ms |

The long slice seemed to help, and was later [replaced by yielding](yielding-bulk-threads.md). The policy is within the noise. `SCHED_IDLE` would also let any other process stop flushes.

## Handshakes

With encryption on, `spread` at first did not finish in 25 s, against a roofline of 4.4 s. Its 200 nodes opened 40,000 connections at
the failure, and a handshake costs about 7 ms with the P-384 group that the test host's OpenSSL prefers. Real machines do 400 each, but
one host does them all. A local cluster may now keep all of them open, and the profile waits until it has.

## Unexplained

One `full-rate` rebuild, of about 40 that day, did not reach health `ok` before its benchmark ended, at most 60 s later. Its status
was not captured. That build had a slowness detector with false positives, which were fixed afterwards.

A brief attempt to repeat it failed: all 8 rebuilds of `bench.rebuild --profile small --failures 8 --quiet-seconds 0 --warmup-seconds 1 --small-lost-mib 0` ended, with no damaged chunk,
at a load average of about 55. So few runs of a smaller profile cannot rule out 1 in 40. A slow mark remains a possible cause, since [a slow disk can keep health `degraded`](../bugs/dropped-large-packets-keep-health-degraded.md) for longer than that benchmark waited.
