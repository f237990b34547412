# Snapshots and clones

## The problem

A chunk died when the volume's index dropped its last block, GC moved blocks by rewriting that one index, and a sweep record
listed what that one index referred to. Snapshots break all three: several indexes refer to one chunk, and a clone's index is on
another gateway. Deleting a snapshot is the hard case. After random overwrites no chunk is wholly dead, so space comes back
only if blocks move, and a block that moves for one index alone is then stored twice.

## Options

Only the last was built. The others were rejected on paper, so they have no measurements.

| Option | Why not |
|---|---|
| A chain of frozen layers, each with its own chunks | Every chunk has one owner, which is attractive. But a cold read loads a page of every layer, indexes must store holes apart from zeros, and a deletion merges layers under running clones. |
| Each layer a volume of its own | GC and sweep would work unchanged. But a chunk ID names its volume, so merging two layers copies data: rotating out the oldest snapshot would copy the whole volume. |
| Retained roots, and a table that redirects moved blocks | No index is rewritten, but every read consults a table that needs its own paging and GC. |
| Retained roots, each collected by itself | Simple, and multiplies the space of every collected block by the number of snapshots. |
| Retained roots, compacted together; a clone copies the root | Chosen. The reader, the writer and the journal's format are unchanged. |

The invariants are in `docs/snapshots.md`. Four decisions kept the design small:

- **A clone has no parent pointer on its read path.** Its index names the parent's chunks. Indexes are keyed by a chunk's serial,
  so a clone's epochs start above its parent's. The price is that clones on one gateway do not share cached index pages.
- **The chunks of a cloned snapshot do not move.** Otherwise a clone would have to fetch a new root after a failed read, and would
  fail while the controllers are down. The price is that such a snapshot's garbage stays until its last clone is deleted.
- **Liveness is recomputed, never counted.** There are no stored reference counts to keep atomic with anything. The owner scans
  the snapshots' indexes, and treats all older chunks as retained until it has. A new snapshot costs one scan; a deletion or a
  compaction scans all of them. That is why the limit is 100.
- **The captured root travels in the reply to the controller's request.** If the owner sent it in a request of its own, a delayed
  copy could store a snapshot after the owner had given up and freed its chunks. A listing says whether a reply is still awaited.

A rollback applies only to a detached volume, so it reuses the handoff and adds no rule to the journal or the takeover.

## The cut

Stopping writes, flushing and checkpointing, as a handoff does, would have needed no new code, but pauses clients for two chunk
writes or more. Instead the capture keeps references to the memtable's buffers at one instant and flushes those. The volume
adopts the new chunks for the blocks that have not changed since, so nothing is written twice.

The first version let that flush use all 16 flush slots, on the guess that more parallel writes shorten the snapshot. They do
not. Three snapshots of a 2 GiB volume under 4 KiB random requests, 3 s apart, in two alternating rounds on a busy host:

| Chunks in flight | Snapshot | Client p99 meanwhile | Longest request |
|---|---|---|---|
| 16 | 0.13 to 0.28 s | 43, 80 ms | 57, 103 ms |
| 4 | 0.13 to 0.22 s | 23, 25 ms | 26, 35 ms |
| 2, chosen | 0.13 to 0.18 s | 11, 10 ms | 14, 18 ms |

With disks throttled to 250 MB/s and links to 10 Gb/s, 2 chunks gave 0.11 to 0.14 s and a p99 of 8.7 ms, in one run.

## Deleting at 90% usage

A 384 MiB volume had three snapshots, with 63% of its blocks overwritten between them. Deleting the middle one during a rebuild
took its stored bytes from 963 MiB to 823 MiB, where the test stops waiting; about 152 MiB were exclusive to that snapshot. No
sample was above the start. A second run went from 966 MiB to 805 MiB, with a peak of 982 MiB: one pass of 16 MiB. On a cluster with room the same deletion frees little, because chunks that are 37% live are above
GC's threshold of 25%.

## What the tests found

The simulator found no fault in snapshots: about 6,400 seeds with 82,000 captures, 39,000 compactions and 27,000 rollbacks. To
show that it can, three bugs were planted. Sweep records without the snapshots' chunks, and an attach that forgets the
snapshots, both failed seed 1; a listing that hides a capture in progress failed 3 of 25 seeds.

Before GC skipped shared chunks, it moved them for the volume alone, and `SnapshotTest` failed on the doubled space.

## Left open

- An owner that stops between the swap of the snapshots' roots and its own relocation leaves one pass of blocks stored twice. So
  does a snapshot taken in that interval. Closing it needs the roots and the volume's index in one commit.
- The set of retained chunks, about 70 bytes per chunk, is outside the index's memory budget.
- A snapshot has no figure for the space that deleting it alone would free.
