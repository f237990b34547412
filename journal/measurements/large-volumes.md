# Large volumes on a real gateway

## Problem

The benchmark of [the segmented index](../design/index-segments.md) ran the index alone. It showed 7 steps over 2 ms among 416,192, and could not hand a volume off.
`make bench-index` now runs two real gateways on a real cluster. Only the payload of data chunks is dropped, and the index starts as random writes would have left it.

**Wrong guess:** that those few steps were the allocator's, and all that was left. With 32 GiB, the gateway's iterations took 6 to 8 ms at p99.9, and up to 706 ms.

Unless they are called quiet, figures are from single runs at a load average of 30 to 55 on 32 cores, where a cache miss took about 300 ns and the same code ran
2 to 3 times slower. Long iterations were attributed by matching their times with the samples of `perf record -k monotonic`.

## What held the loop

| Cause, at 32 GiB | Before | Change |
|---|---|---|
| Snapshot compaction sorted, split and assigned all of its extents at once | 111 to 565 ms | 8 bytes per reference, grouped by victim, in steps |
| A released volume was destroyed at once | up to 31 ms | It is freed in steps, and the scans of its snapshots are cancelled |
| Many flush and GC records were built or applied in one iteration | 17 to 50 ms | One budget per iteration, and one large record per batch |
| Each flush scanned the whole memtable three times | 12% of the thread | A queue of the writes in journal order |
| A snapshot copied the memtable at one instant | not measured alone | Later writes save what they replace |
| Each changed extent went into a B-tree of changes | 0.2 to 0.5 ms per record | A list, merged in steps at the checkpoint |

These were measured together. The first five took the longest iteration from 706 to 12 ms, and most of the longest were then faults of huge pages. On quiet cores,
with all six, writes have 1.8 ms at p99.9 and 2.4 ms at most for 32 GiB, and 2.3 and 6.1 ms for a TiB.

Short steps alone would not do, because every task that yields resumes in the same iteration. A large record waits for the journal for at most 2 ms, so a slow journal
does not limit flushes.

What remains is the record itself: 1,024 scattered extents are applied when its batch is acknowledged.

| Option | Verdict |
|---|---|
| Sorted arrays of 1 KiB under a small B-tree, instead of a B-tree of extents | Kept. By calculation they take 18 to 24 bytes per extent instead of 32. **Wrong guess** that they would halve the time: 1.07 us per extent against 0.76, with twice the overlay. Two dependent misses remained. |
| Prefetching the array two extents ahead | Kept; not measured alone |
| Several records per chunk | Not built. Merges and sweep rely on one record committing a chunk. |
| Applying a record gradually after its acknowledgement | Not built. Checkpoints take every acknowledged batch as applied. |

## GC moved nothing in a TiB

The first full run of a TiB had an amplification of 1.0. GC's scan takes about as long as the interval between two merges. So a merge was always waiting for the base
lock when the scan ended, and the pass gave up after one step. Free space then fell below 2%, where every change was resolved at once: index reads rose to 156% of the data,
and writes fell from 38,000 to 17,000 per second.

| Option | Verdict |
|---|---|
| Let the merge wait for the pass | Not built. A pass is paced by the writes, and the overlay would grow meanwhile. |
| Address lists in the chunks | Not built. They still [read ten times as much](../design/index-segments.md#address-lists). |
| **Apply the overlay to the scan's result, then release the lock** | Chosen. The overlay after the merge has every change since the merge began. |

A pass also deletes its emptied victims itself, and resolution is deferred in proportion to the free space. Over the next run's two merge cycles, GC moved 1.04 blocks per write,
and the index wrote 21% and read 28% of the chunk bytes. GC moved in one cycle and scanned in the other. While it scans one volume, it collects no other.

The regression test first passed with the revalidation removed, because its passes were shorter than a merge. It fails with slower clients and trims, in two of four
settings that were tried, and uses one of those.

So the scan's cost per moved block is bounded, but not flat: a pass reads 16 extents per block up to 64 GiB, and 96 from 384 GiB. From 2 to 32 GiB, the CPU time per write rose by 14% on quiet cores.
A comparison with real payloads did not finish: a volume of 32 GiB was not aged within 430 s.

## Snapshots still scan

An owner finds the chunks of a snapshot by scanning its index: after its capture, after each attach, and after the deletion of another one. For a TiB that had not ended after 7 minutes,
at two cache misses per extent. With batches of 128 extents and prefetching, all scans after an attach took 99 s on quiet cores, and 419 s on the busy machine, so the gain is not established.
GC leaves the volume's older chunks alone until then.

The chunk tables would give the set of chunks without a scan, but only a lower bound of the blocks that several snapshots keep in each, and compaction selects by that number. This was not built.

## BLOCK_STATUS

`qemu-img convert` of 1 GiB with a random half of its blocks written took 22.6 and 21.9 s over a unix socket. From qemu-nbd, with the same blocks in a sparse file, it took 13.9 and 20.7 s, alternately.
