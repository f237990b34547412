# The bill left out what a snapshot holds

The manual bills space by `live_bytes` plus `snapshot_bytes`. With a volume of 64 MiB, a snapshot, and 90% of the blocks then overwritten at
random, only the snapshot held 57.6 MiB, and `snapshot_bytes` was 0. It counted the chunks in which the volume had no block left, and under
random writes nearly every chunk keeps one. A test even asserted that 0.

The right figure is the union of the snapshots' blocks, less those that the volume's index still refers to. The owner already had the union, as
one bitmap per chunk. The question was how to keep the second term current.

| Option | Cost | Why not |
|---|---|---|
| Count in the scan that follows a change of the snapshots | None | The figure would stay 0 from a snapshot until the next one. The reproduction would have passed, since it takes a second snapshot. |
| Repeat that scan while the volume is written | About 30 ns and 8 bytes read per extent, so an estimated 8 s and 2 GiB for a fragmented TiB | Too dear, or hours late |
| Look up the old location at each write | A page read per write | The index exists to avoid that read. |
| One scan, then the live block count of each chunk | A visit per chunk, at most once per 100 µs times their number | Chosen |

The index never gains a reference to a retained chunk between two scans. So if all of its blocks in a chunk were in a snapshot, the chunk's
live count, which GC keeps anyway, is the common count from then on. That premise fails after a rollback to a snapshot that is then deleted:
the volume and a later snapshot hold different blocks of one chunk. A change to such a chunk, or the release of a split one, requests another
scan, at most once per 100 µs times the number of extents.

Two more errors of the same figures were found by reading the code:

- A new owner reported `snapshot_bytes` as 0, and a clone's inherited chunks as its own, until it had scanned. It now reports no usage until then.
- A chunk that died during the scan stayed counted as referenced until the next scan. Releases now apply to the scan in progress too.

An overwrite that is still in the memtable is not counted. That would take a lookup per block, to gain at most the 5 minutes until an idle flush.
