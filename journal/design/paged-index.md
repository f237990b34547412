# The paged index

## Problem

The first index was one B-tree per volume, loaded whole at attach. A fragmented volume has an extent per 4 KiB, so neither
its memory nor its attach time was bounded.

## Options

Only the last was built. The costs of the others are estimates.

| Option | Cost |
|---|---|
| Copy-on-write pages | A flush of 1,024 random blocks dirties up to 1,024 pages, which about doubles the bytes written on a large volume. A write must wait for its page. |
| Many sorted runs, all paged | A miss reads a page of every run, unless each has a filter. Liveness is known only at a merge. |
| An overlay in memory over one paged base | A miss reads one page. The base is rewritten once per quarter of its size in changes, or per 262,144 changes. |

A write never waits for a page: what it replaces in the base is subtracted in the background, so a chunk is deleted late and
never early. The base lists only chunks that are short or partly dead, so a sequential volume has no chunk table.

## A wrong guess

The first checkpoints were read from a changing index, and replay applied every record again. With two levels that is unsafe:
part of a chunk's references could be in the overlay and part in the base, and the overlay's count reaching zero would delete a
live chunk. A root now names the batch up to which it holds the changes, and a merge takes the overlay at one instant.

## Figures

`build/bin/strew_index_bench`, one run on a busy machine. The index is synthetic and its chunks are in memory, so the times
leave out the network.

| Index | Stored | Attach and first lookup | Memory | Page reads per lookup |
|---|---|---|---|---|
| 1 TiB, sequential | 6.4 MiB | 0.3 ms | 9.1 MiB | 0.003 |
| 16 TiB, 10 million extents, the largest overlay | 245 MiB | 37 ms | 353 MiB | 0.10 |
| The same with a 32 MiB budget | 245 MiB | 30 ms | 31 MiB | 0.93 |

[Segments](index-segments.md) later replaced the single base, the page format and the merge threshold.
