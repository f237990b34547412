# The processor cost of a rebuild

## Problem

`full-rate` projects to 391 s because its 14 machines share one processor. The bare loop (`make bench-repair-loop`) makes only the passes over the bytes. Its prototype took
1.54 CPU s/GB with 8 threads of a Zen 3 VM and 2.82 with 32, where the nodes' bulk threads took 3.99. All costs here are CPU seconds per GB read from helpers.

The figures below are from a 32-vCPU Emerald Rapids Xeon with a load average of 70 to 130. There the bare loop takes 1.3 s/GB with 3 threads.

## Method

Totals could not separate the changes: `bench.single_node --unthrottled` on 2 cores gave 1.79 to 2.44 s/GB in no relation to the switches, and the bare loop varied by 15% between repeats.
So each change is judged by the perf samples of its own part, in `full-rate` with 1.5 GiB lost, in one cluster and with switches that changed between failures.
The parts that no change touches are the control.

| Bulk threads, s/GB | Before, two runs | After, three runs | Changed by |
|---|---|---|---|
| Decode | 0.26, 0.26 | 0.17, 0.16, 0.16 | The single pass |
| Checksums, with those of flushes | 0.23, 0.24 | 0.14, 0.16, 0.13 | Deferred verification |
| Encrypt | 0.23, 0.26 | 0.23, 0.23, 0.22 | Prefetching |
| Decrypt | 0.23, 0.27 | 0.18, 0.17, 0.16 | Prefetching |
| Read from tmpfs | 0.41, 0.44 | 0.45, 0.41, 0.43 | Nothing |
| Write to tmpfs | 0.14, 0.16 | 0.16, 0.19, 0.17 | Nothing |
| Send and receive | 0.60, 0.65 | 0.74, 0.83, 0.70 | Nothing |
| General code, with no symbol above 0.03 | 0.56, 0.63 | 0.63, 1.06, 0.65 | Nothing |

Each of the three changes thus gains about 0.10 s/GB, of 2.8 to 3.0. The last two runs also had batches of 4 chunks, and the last a budget of 20 MiB instead of 48, which left the buffers as cold as before.
A first reading gave prefetching twice that gain, because the samples of the prefetch instructions had been counted as general code.

The host was busier in the later runs, and the last two rows show its effect. When a node gets less processor time its rate falls, the link's pieces shrink with the rate, and each byte costs
more messages. With all 14 nodes on 3 cores, the passes over bytes were only a third of the time. So a profile on fewer cores than the benchmark has is misleading.

## A single pass for the Clay repair

The general schedule repairs a codeword with about 160 kernel calls, through temporaries. With one lost fragment and 11 helpers, each of 16 layers is one linear map from 17 symbols to 4.
`repair_clay_layers` computes it in registers, and prefetches the next layer. The loop is one template, with GFNI and AVX2 as its two sets of operations. Other losses, and other processors, keep the schedule.

| One thread, three runs, s/GB | One chunk again and again | 1 GiB of chunks |
|---|---|---|
| The schedule, with the GFNI kernel | 0.09 to 0.13 | 0.17 to 0.21 |
| **Single pass, GFNI** | 0.05 to 0.06 | 0.11 to 0.12 |
| **Single pass, AVX2** | 0.12 to 0.14 | 0.14 to 0.18 |

With cold chunks GFNI moves 1.36 bytes per byte at 12 GB/s, so memory is its limit. The AVX2 loop has not run on a processor without GFNI, where the schedule calls ISA-L and builds its tables for every call.
Both loops are compared with the schedule for all 12 targets. The self-test at each start and the tests of faulty kernels go through the new one.

### Spills and cache sets

The first AVX2 loop stored all 64 tables to the stack in every iteration, because clang had moved the sums to its end. And the 11 replies of a batch were all aligned to 4 KiB, so the 11 lines of one step were in one set of a level 1 cache with 8 or 12 ways.
Now an iteration covers a whole aligned line, an empty `asm` fixes the order of the sums, and each reply starts at its own offset.

| One thread of a busy Zen 5 VM, 256 MiB of chunks, the best of 25, two runs, s/GB | GFNI | AVX2 |
|---|---|---|
| Before | 0.073, 0.076 | 0.113, 0.126 |
| Only the offsets | 0.072, 0.080 | 0.125, 0.144 |
| Only the new loop | 0.087, 0.094 | 0.094, 0.108 |
| **Both** | 0.068, 0.072 | 0.078, 0.095 |

A third run, while other processes shared the core, gave up to 0.10 and 0.23 in no relation to the variants. GFNI gains nothing that this method can show. The loop's 205 vector operations for each 352 bytes allow about 0.05 s/GB with AVX2.

## Verifying the sources only after a failed check

A decoded fragment must match its writer's checksums, so verifying 2.75 times as many source bytes serves only to name a corrupt source. The blocks are still in memory then, so nothing is read again,
unlike in the prototype, which gained 0.18 s/GB on another Xeon.

- **The prototype could store wrong bytes.** The 16 bytes of parity digests in each block are not coded. The decode takes their majority from the first blocks of three sources, and no check of a data
  fragment covers them. So the first block of each source is always verified, which is 3% of the bytes.
- The first failed or late read also verifies all sources, because a new plan mixes their blocks, and because the task must know whether the chunk still has 8 intact fragments.
- Copies, scrubs and format 1 always verify.
- A parity fragment rests on its 32-bit digest. A corrupt source passes that with the same probability with which a corrupt block passes its CRC.
- Damage in bytes that the result does not depend on is left to scrub, like damage in the three quarters that a repair does not read.

The check before the write stays. It costs 0.08 s/GB, with the fragments of flushes, and also covers the time in which the fragment waits in memory.
Prefetching each next block took a CRC of cold blocks from 0.098 to 0.080 s/GB, which would gain under 0.01, and was not built.

## Prefetching for the cipher

A helper's blocks wait for their grant, and a target's buffer was last used a whole budget earlier, so both are in no cache. The cipher now runs in steps, and prefetches both operands ahead of each.

| AES-GCM with one cold operand, s/GB | Encrypt | Decrypt |
|---|---|---|
| No prefetch | 0.126 | 0.140 |
| Steps of 768 bytes, 1,536 ahead | 0.110 | 0.104 |
| **Steps of 1,536 bytes, 3,072 ahead, into level 2** | 0.094 | 0.096 |
| The same into level 1; for writing | 0.102; 0.108 | 0.105; 0.114 |
| Steps of 4,096 bytes, 4,096 ahead | 0.104 | 0.107 |
| Both operands in the cache, no prefetch | 0.066 | 0.065 |

The bare loop, whose buffers are warm, gains nothing from it. The prototype gained 0.13 s/GB on a Xeon and nothing on Zen 3. Parts of a record under 6 KiB are not prefetched, so small requests pay nothing.

## Batches, threads and disk pieces

At first a batch was as many chunks as gave each helper one piece of the link. That was up to 4 on a fast link, and one on a node that was short of processor time, which then paid 4 times as many requests.

`bench.single_node` on 2 cores with 2 bulk threads, at 0.3 to 0.46 GB/s, two alternating runs. The figure is the bulk threads' perf samples outside the passes over bytes and the socket calls, divided by those in the passes, which
removes most of the host's noise. 0.1 is about 0.12 s/GB.

| Variant | General code | Verdict |
|---|---|---|
| **Batches by the piece size**, at this rate | 0.44, 0.36 | Kept |
| Batches of 1 chunk, as with small pieces | 0.51, 0.56 | |
| Batches of 4 chunks at any piece size | 0.44, 0.43 | Built and withdrawn. It gains about 0.12 s/GB where pieces are small, and nothing where they are large. |
| And all reads of a task on one bulk thread | 0.39, 0.33 | Not chosen. The gain is within the spread of the first row, and 12 tasks do not divide evenly among 8 threads, nor the last one among any. |
| And pieces of 132 KiB instead of 36 on disks without a journal | 0.36, 0.38 | Not chosen. A client's read would wait 5 ms for one piece of a disk at 25 MB/s. |

Fixed batches passed the simulations, but `test_first_reported_rate_of_a_rebuild_is_near_its_mean` failed in 2 of 3 runs, and passed both without them. With disks of 2 MiB/s, the first reported rate was
0.13 of the mean instead of about 0.8. The likely cause is that progress counts only whole replies, which then take 4 times as long. Progress would have to count pieces first. What size the batches of `full-rate` have on an idle host was not measured.

### Batches by the node's rate

Batches now have the bytes that the node has received in about 50 ms, up to 4 chunks ([later 2](yielding-bulk-threads.md#bounding-the-bursts)). A node with slow disks keeps single chunks, so that test holds, and a paced link or a busy processor no longer costs 4 times the requests.

`full-rate` with 1 GiB lost and 100 IOPS, on 6 shared cores of a Zen 5 VM, with windows and pieces fixed at their sizes on an idle VM. One failure each, under perf:

| Chunks per batch; memory per node | Bulk threads, s/GB | RPC code | TCP without its copies | Main threads |
|---|---|---|---|---|
| 1; 48 MiB | 2.20 | 0.19 | 0.46 | 0.44 |
| **4; 48 MiB** | 1.82 | 0.10 | 0.37 | 0.31 |
| 4; 24 MiB | 1.90 | 0.11 | 0.39 | 0.35 |
| 7; 84 MiB | 2.04 | 0.10 | 0.35 | 0.37 |

**A wrong guess:** 7 chunks were expected to save another 4%. They save 0.02 s/GB in TCP, and cost 0.10 in page faults, probably because the busiest senders outgrow their buffer pools.
The first two rows also bound what a protocol without offers, grants and acknowledgements could save at 4 chunks: all 5 messages of a transfer cost about 0.13 s/GB, or 7%.

### Writing on the thread that has decoded

Since a bulk thread can [allocate sectors](large-writes.md), it checks and writes each fragment right after its decode. The main thread then appends the records of the whole batch in one commit. A batch changes threads twice instead of 4 times.
In the profiles above, checksums fell from 0.050 to 0.037 s/GB. The main thread's share was within the noise, and so was the effect of reserving the vectors of a helper's read.

## The start and the tail

In the quietest run, of 1.52 s, the plan was done 9 ms after the failure and the first read came after 30 ms. The nodes had written 98% of their bytes between 1.36 and 1.44 s, the leader logged the end at 1.44 s, and the
benchmark saw it at 1.52 s, since it polls every 0.12 s while a status request takes over 10 ms. So there the start and the uneven end cost about 5%, and the polling as much again. An idle Zen 3 VM had shown 15%.

Nothing was changed for it, because a busy host gives every idle core to other work and so cannot show a gain. The candidates for an idle one are a `repair_window_factor` of 8, which starts all of a node's 24 tasks at once instead of
each after another's commit, and a dispatch spacing of 5 ms instead of 25.

## What stands in the way of 195 s

195 s is 7.9 GB/s. The clients and the control plane take about 8 of the VM's 32 cores, which leaves 3.0 CPU s/GB if no core is ever idle. The bare loop with TLS took 2.8 there.

### Larger pieces do not help on the idle VM

On 6 shared cores, forcing large batches, windows and pieces took the nodes from 3.64 to 2.66 s/GB, and from 28 to 12 sends per MB. That was the wrong place to look: a starved node shrinks its windows, and the idle VM's are large already.
One failure each on that VM, with 3 GiB lost and all client load, before the changes of this entry's later sections. Its run without any setting did not finish, and the first two rows waited 153 s for their host.

| Fixed, besides batches of 4 chunks | Projected, s | Nodes, s/GB | Worst second's p99 of reads; writes, ms |
|---|---|---|---|
| Nothing | 439 | 4.99 | 23; 32 |
| Link windows of 8 MiB, pieces of 1 MiB | 415 | 5.22 | 92; 109 |
| Disk windows of 1.5 MiB, pieces of 1 MiB | 431 | 5.46 | 25; 39 |
| Both, 96 MiB per node, all tasks at once | 373 | 5.44 | 86; 104 |
| The same with batches of 7 chunks | 324 | 4.63 | 41; 48 |
| The same with 4 chunks and 3 bulk threads | 328 | 4.75 | 20; 30 |
| Both, 24 MiB per node | 319 | 4.49 | 19; 29 |

The VM's speed varied more than the rows do, so they show only that no setting comes near the target, and that large link windows ruin the latency. In the last four rows 2 to 5 cores were idle between the start and the tail.

### Operations for each rebuilt fragment

`bench.single_node --unthrottled` with almost no clients, counted with `perf stat`. A fragment is 1.45 MB in each direction.

| | Counted | The least for batches of 4 |
|---|---|---|
| RPCs that the node makes | 2.75 | 2.75 |
| Disk reads | 72 to 80 | 77 with this order of layers, and 61 with [the Gray code](encryption-at-rest.md#fewer-disk-operations-built-and-withdrawn) |
| Disk writes | 5 | 1.5, with the catalog and its mirror |
| Sends; receives | 16; 21 | 5.5; 8, without offers, grants and acknowledgements |
| Polls of the ring; context switches; wake-ups of other threads | 5; 3.5; 1.2 | |
| Page faults | 0.1 | 0 |

### The remaining cost

The bulk threads in `full-rate` on Zen 5, from the row with 4 chunks and 48 MiB:

| | s/GB | What would remove it |
|---|---|---|
| Reading and writing tmpfs | 0.40 | A real disk's DMA. Mapping the files would speed up only the stand-in. |
| TCP, with its copies | 0.49 | Sending by reference, below. At most 0.07 is the pacer's messages. |
| GMAC, decode and checksums | 0.26 | Little: memory or the multiplier limits each. |
| The emulated link and disks, with one more copy | 0.08 | Nothing. It is the benchmark's method. |
| General code and context switches | 0.59 | Merging the chunks of a request into one disk transfer, and one state machine per batch, for an estimated 0.05 each. The first would blur which fragment has an unreadable sector. |

**Sending by reference was measured and not built.** Two threads moved 258 KiB at a time over loopback for 0.28, 0.34 and 0.43 s/GB with `send`, for 0.24, 0.26 and 0.40 with `vmsplice` and `splice`, and for 0.53 to 0.54 with `MSG_ZEROCOPY`,
which copies on loopback. That is 3% of a node, and after a broken connection the kernel could still send a buffer that has been reused.

Reading a helper's blocks only after their grant would keep them in the cache, but only on tmpfs: a real disk's data arrives in no cache.

Reed-Solomon cost 1.67 s/GB in the same setup with 512 MiB lost, and reads 2.9 times as much. Its target of 450 s needs 10 GB/s, which is the rate of the bare loop on all 32 cores.

`bench.single_node --cores 3 --unthrottled` on the busy Zen 5 host could not show the sum of these changes: 1.59 and 1.75 s/GB before, and 1.84, 1.23 and 1.71 after, beside 0.76 to 0.94 for the bare loop. The two new kernels matter only without AVX-512.

## A disk that hangs

`bench.rebuild --profile small --fault pause --failures 2 --machines 14 --iops 500 --fill-mib-per-disk 48` detected the two disks after 31.6 and 31.9 s, on a busy host.
