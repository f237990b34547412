# Small pieces, stale windows and hedge storms

## Problem

`full-rate` projected to about 420 s, and Reed-Solomon to 952 s. Bulk threads cost 4.2 CPU seconds per GB while 8 cores stayed idle.
[bulk-threads.md](bulk-threads.md) blamed memory bandwidth at full parallelism.

## Wrong guesses

Idle Zen 3 VM, 2 GiB lost, one failure each, projected in proportion.

| Guess | Trial | Projected | Bulk CPU s |
|---|---|---|---|
| | No change | 435 s | 25.0 |
| The kernel packs threads onto few cores | Two cores for each node | 398 s | 25.7 |
| | One core for each bulk thread | 410 s | 25.7 |
| Bulk threads disturb the others | 22 cores for them and 10 for the rest | 423 s | 25.8 |
| Parallelism raises the cost | One bulk thread for each node | 762 s | 25.7 |

The cost is the same with 14 threads as with 28, so it was not memory bandwidth. No thread was more than about 60% busy on average.

Software prefetching in front of the cipher gained nothing repeatable in a microbenchmark on a busy Zen 4 host: a cold source took 0.21 to 0.26 s/GB
without it and 0.16 to 0.25 with it, and a cold destination became slower.

## The cause

Sorting the profile's samples by call stack, instead of by symbol, put 58% of the time in work per message and 40% in passes over bytes. A log
of the estimator's samples then showed why. The mean piece on a link had 128 KiB, not the 300 to 500 KiB that I had assumed.

- A piece's latency was 12 times the local loop delay, and the window allowed for 6. The other 6 are the peer's.
- A large piece takes over 1.25 ms of processor time, which counted as a standing queue. Whenever pieces reached 512 KiB, the window halved.
- Disks had the opposite fault. A window of 3.8 MiB from the unthrottled fill was never full, so it was never corrected, and a burst queued for 8 ms.

| Option | Outcome |
|---|---|
| Kernel timestamps or TCP's round-trip time, which exclude the threads | Not built. They do not pass through the emulated link, and they miss jitter. |
| A window from the peak delivery rate | Rejected on paper: 3 MiB at 7 ms of latency is still 0.45 GB/s. |
| A piece size from the fastest pieces | Rejected on paper: a token bucket's burst makes every isolated piece look fast. |
| Fixed sizes: 8 MiB and 544 KiB | 17.3 bulk CPU s on the busy host, against 20.4 and 21.8. It showed the gain, and needs the bandwidth. |
| **Pieces and acknowledgements carry the sender's loop delay** | 17.0 s, and a transfer of 1.40 s against 2.14 and 2.15 s, for 1.5 GiB on the busy host |

With it came three rules, which were not timed separately. Work is not divided while the window is half empty. A window shrinks also when it is not
full, after one window's bytes instead of four if the queue is long. It halves for each 5 s without a sample.

The model of `latency`, which has no processor cost, gave 107 s for the middle half and a p99 of 7.1 and 6.7 ms.

## What remains

CPU seconds per GB read, on the busy Zen 4 host, after the change:

| Part | s/GB |
|---|---|
| Strew's general code, with no symbol above 0.5% | 0.82 |
| Cipher, both ends | 0.65 |
| Sending; a third is the kernel clearing new pages | 0.64 |
| Reading tmpfs | 0.53 |
| Receiving | 0.40 |
| Decoding | 0.26 |
| Writing tmpfs; checksums | 0.13; 0.13 |
| Polling, interrupts, faults | 0.27 |

128 s needs 12 GB/s from 26 cores, or 2.1 s/GB. The passes over bytes alone take about that. On Zen 3, libipsec-mb 1.3 has no VAES
kernel for GCM, and its AVX2 one took 0.30 to 0.46 s/GB for each end, against 0.16.

| Not built | Estimated gain | Why not |
|---|---|---|
| Mapping tmpfs files | 0.35 | It would speed up only the stand-in. A real disk copies by DMA. |
| `vmsplice` | 0.2 | A buffer that is reused too early would put plaintext on the wire. |
| A grant that travels with the request | 0.4 | Half of the gain exists only on tmpfs, and the link's window would include the helper's disk. |
| An own GCM kernel for Zen 3 | 0.4 | Cryptography stays in a library. |

## Waiting for a core

With other work on the same cores, large client requests are far slower than in 0.1.0. The loop delay does not include the wait for a core, so I guessed that
the windows collapse. Adding half of the thread's mean run-queue wait, from `schedstat`, changed nothing, and was removed. 16 nodes and 4 gateways on 8 busy cores,
1 MiB sequential requests, alternately:

| | Reads, MiB/s | Node wake-ups per MiB | Writes, MiB/s | Node wake-ups per MiB |
|---|---|---|---|---|
| Without | 1,941; 1,876 | 4.7; 4.7 | 1,035; 1,168 | 31; 30 |
| With | 2,291; 1,853 | 3.8; 4.6 | 1,286; 1,082 | 29; 31 |

0.1.0 needs about 7 wake-ups per MiB written. The next suspect is the path of a fragment: an offer, a piece, and four handoffs between the main and bulk threads.

## Slow appends

On ext4 under journal load, every operation takes milliseconds. The disk's window fell to its minimum, and flushes became 20,000 writes of
12 KiB per second on a device that does 23,000 operations. `PieceFloor` lets pieces grow while they take no longer than appends that had no piece ahead.

- Comparing with all appends was rejected on paper: in a FIFO they wait for the pieces, so the floor would feed itself.
- The first version kept a measurement from an overload, because continuous GC left no append to measure. Idle writes then took 0.24 s instead of 0.15 s,
  which `OverloadTest` caught.
- Letting the measurement decay removed the floor under continuous flushes. Appends behind a piece now count if they lower it.

## Hedges

The model of 30 machines with one disk each, at 1/60 of the bandwidth, read 5.55 bytes per byte, with 1,672 hedges. Journals made some disks late,
reading around them tripled the bytes of those chunks, and that made other disks late. Hedges and the avoidance that follows them now share a budget of 1/16 of
the bytes read. Unreachable disks, those that the leader has marked, and reads that are 8 times later still are exempt. The same shape was repeated only with a quarter
of the client load, and then had no hedge at all, so the evidence for the bound is the unit test and a real `latency` run on a slow VM that read 2.89.

`make bench-slow-machine BENCH_OPTIONS="--lost-mib 400 --seconds 5 --during 3"` with the budget, one run on a busy host:

| Fault | Rebuild | Client p99 in it | Written per lost byte | Busiest disk over its share |
|---|---|---|---|---|
| None | 40.1 s | 434 ms | 0.998 | 1.08 |
| Link | 1.43x | 1.85x | 0.998 | 1.43 |
| Frozen | 1.49x | 1.36x | 0.998 | 1.43 |
| Cut off from half of the nodes | 1.44x | 1.06x | 0.998 | 1.42 |
| Processor | 1.30x | 1.25x | 0.998 | 1.41 |
| Packet loss | 1.03x | 0.96x | 0.998 | 1.06 |

## Smaller pieces on slow links

The model of 20 x 10 disks with links of 25 MB/s. The minimum window is 18 ms of such a link, so smaller pieces were expected to lower p99. They did not.

| Smallest piece, pieces per window | Middle half | p99 of reads and writes |
|---|---|---|
| **32 KiB, 6** | 104 s | 48 and 40 ms |
| 12 KiB, 6 | 129 s | 50 and 43 ms |
| 8 KiB, 9 | 127 s | 48 and 41 ms |

## etcd

etcd used a whole core during a rebuild, because each finished task started a write as soon as the last had ended. Writes are now 25 ms apart while 64 tasks
run. Its own gain was not measured.
