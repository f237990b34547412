# Index segments

## Problem

A volume's cost per write grew with its size. [The paged index](paged-index.md) rewrote its whole base after every 262,144 changes.
All figures here are thread CPU time on a machine with twice as many busy threads as cores, where equal runs differ by up to 1.7 times.
Index chunks are in memory, data chunks have no payload, and each volume has one extent per 4 KiB.

| Before | 2 GiB | 32 GiB | 1 TiB, extrapolated |
|---|---|---|---|
| Base | 13 MiB | 213 MiB | 6.7 GiB |
| Index bytes written per data byte | 2.6% | 21% | 670% |
| Merge, per write | 2.3 us | 35 us | 1.1 ms |
| A lookup that loads its page | 79 us | 146 us | |
| One step to start a merge, and one to end it | 3.6 and 1.6 ms | 5.3 and 15.6 ms | |

Scans also ran as client traffic and filled the page cache. The root listed every chunk of the base, and outgrew the catalog at 14 TiB.

## The plan, and where it was wrong

The plan was a base and a liveness table for each GiB, merged separately, and a list of addresses in each chunk so that GC would not scan.

### Segments alone save nothing

Random writes touch every segment, so rewriting only the touched ones still rewrites all. The traffic is the bytes per extent times the
extents rewritten per change. Only those two factors help.

| Bytes per extent | Option |
|---|---|
| 26.6 | A protobuf list. A fragmented page names as many chunks as it has extents. |
| About 4, not built | A serial, with the rest of the chunk ID in a table. A read then needs the table in memory, or a third disk read. |
| 7.6, chosen | Bit fields as wide as each page needs. Half of that is the chunk's random position. The page is searched without being decoded. |

A merge now waits for one change per 96 extents, which keeps its writes under a fifth of the data. The price is the overlay: 2.8 million
extents for a TiB, which an attach must load. At 16 TiB the memory budget ends it at 17 million, so by calculation a merge writes half as
much as the data there.

Segments still pay for local writes, and let snapshots share most of a base. They are cut by extent count, not by address: a sequential TiB
would otherwise have 1,024 chunks of one block.

### Liveness cannot be per segment

A flushed chunk has blocks of up to 1,024 segments, so their tables together would be as large as the index. There is one table, in pages, with
an entry per chunk. It now lists wholly live chunks too. A merge applies its changes to those counts, and counts everything again if
one would become negative or a page is lost.

Merging a few segments at a time would halve the overlay. But a chunk's references would then be partly in the overlay and partly in the base, and
an overlay count of zero would no longer mean that it is dead. A merge still takes the whole overlay, and commits once.

### Address lists

For a TiB, a lookup reads 0.83 pages, or 6,600 bytes, and takes 13 us. A half-live victim needs two lookups per moved block. One scan for each 96th
of the volume reads 660 bytes per moved block, sequentially, and takes 3 us. With a cached index of 32 GiB it is 4 us against 0.5. So GC keeps its scan.

The same sum applies to finding what a write replaces, which read a page per write. For a base of over a quarter of the memory budget, that now
waits for the merge, unless 1/64 of the extents is affected, the volume is idle, GC has moved blocks, or the cluster is nearly full.

## Short steps

| Was one step | Now |
|---|---|
| Copying the overlay for a merge | Later changes save what they replace, and build the next overlay as they come. |
| Copying it for a checkpoint | A run is read from the changing overlay. That is safe for runs, because replay repeats the later changes. It is not safe for a base. |
| Sorting GC's candidates | A heap, filled and emptied in steps |
| Freeing the old overlay, table and pages | In steps |

## Attach

Runs are read 32 at a time. Applying them to one slice of addresses after another took 1,014 ms for a TiB. Sorting each slice, so that the B-tree
is only appended to, took 561 ms in the next run, in which the unchanged steps were also 1.5 times faster. So its own gain is uncertain. Each generation of clones
used to add a run. A snapshot now rewrites the runs once there are 16.

## Result

[The manual](../../docs/performance.md) has the table. The cost per write stops growing at 192 GiB, but is not flat below that: 1.5, 4.6 and 10.7 us for
2 GiB, 32 GiB and 1 TiB.

A few steps per cycle still exceed 2 ms. In a run of 256 GiB, they were the one in which an attach's 32 reads end together, and the ones at the end of a scan
or a merge, which free memory. The allocator is the suspect for the latter, which was not confirmed.

Sweep records, the retention of a new snapshot and loss audits still scan a whole index, in the background. Their cost was not measured.

## What the tests found

- With segments of 32 extents, 60 seeds shared only 16 segments between bases. Two thirds of the seeds now use segments of 8, and 150 seeds shared 2,686.
- The segment list first stayed in memory for ever. A loss seed destroyed its chunk, and the volume went on reading blocks that the audit listed as lost.
  An idle index now forgets the list with its pages.

## BLOCK_STATUS

QEMU asks for one extent per request, and each request walked up to 16,384 extents. The count that the client needs now reaches the index.
`qemu-img convert` of 256 MiB with a random half of its blocks written took 7.7 s and 3.7 s of the gateway's CPU, against 29 s and 24 s for 0.1.0 (one run each).
