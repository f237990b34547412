# Why the slowest writes of a rebuild are slow

## Method

A temporary build recorded each write, batch, slice and reply in the gateways, each append in the nodes, the delay of everything that entered an emulated disk or link, and each main thread's wait for a core from
`schedstat`. For the slowest 1% of the writes, a script then followed every quorum that ended during the write to the member that completed it. Options changed every 50 to 250 ms in random order, so that all met the same rebuild.

**The host was shared.** The cluster had 14 cores of a 32-core EPYC VM, whose other 18 compiled at a load average of 100 to 400. That also disturbs Linux's choice of a core, since all 32 share a cache. The hypervisor stole 0 to 3% of those
cores unless stated. Each figure is one failure. "Eighth" is `quarter-rate --bandwidth-divisor 8 --iops 2625 --lost-mib 2048`, and "full" is `full-rate` with 9,000 IOPS and 1.3 to 1.5 GiB lost.

## Three causes

| The slowest 1%, mean ms | `small`, before | Eighth, before | Eighth, slow start and idle priority |
|---|---|---|---|
| The write | 75 | 25 | 9.9 |
| Until its batch is sealed; its quorum; its marker | 6; 32; 38 | 5.4; 10.6; 8.8 | 2.3; 4.0; 3.7 |
| Quorums that it waited for. Some overlap, so the rows below can exceed the write. | 4.7 | 2.8 | 2.7 |
| Their last members: in the disk's queue | **95** | **13.8** | 1.9 |
| In the links' queues | 1.4 | 1.0 | 5.3 |
| The node's main thread waited for a core | 21 | **13.8** | 2.2 |
| The gateway's did | 61 | 3.8 | 1.9 |

1. **The first 100 to 200 ms had disk queues of 15 to 40 ms, on all disks at once.** The disks' windows were 300 to 1,000 KiB where 25 to 40 were right. They had been measured during the unthrottled fill, and only halve in 5 s.
   It set the worst second of every profile with slow disks, and in a rebuild of 4 s also the overall p99. That is why no earlier option left the noise. A real disk whose write cache was empty at its last burst does the same.
   **Wrong guess:** that the failed disk's being in a journal lane mattered. The switch of lanes and the new segments appear in no slow write.
2. **Main threads waited for a core for 21 to 41% of the time, beside 3 idle cores.** `perf sched` showed them behind each other, and behind bulk threads for only an eighth of those waits. Linux wakes a thread on its waker's core when
   its own is busy, and hardly searches for an idle one on a loaded host.
3. **A write waited for three quorums in turn.** That matters only once the first two causes are gone.

## Each change by itself

| Change | Benchmark | Writes' p99 before, ms | After |
|---|---|---|---|
| [Slow start](#slow-start) | `small`, worst second | 72, 74 | 22 |
| | Eighth, the first second's disk queue, p99 | 7.2 | 1.9 |
| [Idle priority](../design/idle-bulk-threads.md), set from outside | Eighth, alternating, four rebuilds | 15.2, 12.9, 14.4, 29.7 | 6.7, 6.0, 6.8, 7.6 |
| [Two quorums](#two-quorums-instead-of-three), with the idle priority | Eighth, alternating | 9.4, with 1.15 batches per write | 7.9, with 1.21 |
| Its prototype, with the idle priority | Eighth with 14 gateways, alternating | 10.7 | 7.7 |
| Its prototype, without | Eighth; full, alternating | 22.1; 12.5 | 17.2; 19.4: no gain beyond the noise |

## Slow start

A disk's window that has limited no work for 1 s restarts from its minimum. Each piece that meets no queue beyond the target adds its size, up to the former window, until the first full sample. A fast disk has its window back within 2 ms in the model.
Shrinking faster after the first slow piece was rejected on paper: one burst of 20 ms is already 2% of a second. Links keep their rule, since no trace had a link queue of over 8 ms.
`FirstBurstAfterAnIdleSecondMeetsASlowerDeviceWithASmallWindow` has a client wait of 45 ms without it.

## Two quorums instead of three

A deferrable batch waits for the one in flight only until that is 1 ms old. A marker is sealed at once if the batch that needs it is 2 ms old. That corrects [the earlier prototype](../design/pipelined-batches.md), in which a batch that was sealed early
postponed its predecessor's marker. From a mean quorum of 8 ms on the old rule applies, so overloaded nodes get no more appends. Closed loops keep the old rule too.

- Without the 1 ms, a quiet cloud request took 11.02 RPCs, and `RequestCostTest` allows 11.
- If every quorum may seal a marker, the batches in flight bunch at their limit of 4, and new records wait again. So an early marker leaves one free.

## What did not help

| Option | Writes' p99, ms | Why it was not built |
|---|---|---|
| **Always 3+9,** with a marker 0.5 ms after the quorum, beside two quorums | 7.8 instead of 7.7; 6.0 instead of 6.6 | No repeatable gain, for 3 to 20% more batches. The twelfth slice waits in the same queues as a marker. |
| 3+9 for dense batches too | 21.7 instead of 8.1 in `small` | Its bytes saturate disks of 25 MB/s. |
| Windows that cover at most 1 ms of busy threads on links, and 0.5 ms on disks | 4.2 instead of 6.0 | 17% less repair |
| Nice 5; 10 for the nodes' bulk threads | 8.3 to 12.1; 9.5, instead of 12.9 to 15.2 | 10 to 18%; 26% less repair |
| Slices of 0.1 ms for main threads | 18.1 instead of 15.2 | |
| All main threads on 5 cores of their own | 40 to 74 | They need more. |

## What remains

- Without the wait for cores, the links' queues are the largest part: 3 ms at the 99th percentile in each direction. Most links of Eighth are never paced, and the others at up to twice their rate.
- A busy journal's write takes 4 to 5 ms with no fault, which is two commit intervals.
- In `small`, 24 nodes saturate these 14 cores at the start of the rebuild, and the gateways' main threads then wait for 25% of the time.

## The new checks cost too little to tune

In one profile of Full, with TLS, all of libgcrypt took 0.4% of the 14 cores, all CRC32C 0.9%, and `OwnedVolume::write` with `write_in_order` 0.14%. The kernel took 60%, of which 17 points were idle.
So the inverse cipher and the write's own task were left as they are. Frame checksums apply only without TLS, and were not profiled. Nor were large sequential writes, where the cipher weighs more.
