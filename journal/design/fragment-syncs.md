# One sync for a group of fragments, local scrub, and discard

## Syncs

The device was opened with `O_DSYNC`. The scheduler cuts a fragment into pieces, so each piece was a sync, and the catalog
record one more. The goal was at most one sync per rebuilt fragment, with the record.

| Option | Syncs for a lone fragment | Outcome |
|---|---|---|
| Durable pieces, durable record | pieces + 1 | The released design. |
| Unsynced pieces, `fdatasync`, durable record | 2 | Not built. A real rebuild brings a disk one fragment every 19 ms, so groups would rarely form. |
| The same, with 50 ms of delay to form groups | 2, or 0.6 at that rate | Not built. A node's repair budget covers 55 ms of its link, so the delay would set the rebuild's pace. |
| Unsynced pieces and record, then one `fdatasync` | 1 | Chosen. `SyncTest` counts the event `disk.synced`. |

These are counts. The time saved on a real drive was not measured. A journal append is still one write, now with `RWF_DSYNC`.

With one sync, a power loss can keep a record and tear its data. Only the log's last commit can be in that state, so a disk
that opens verifies that commit's fragments. Four details came from working through the crashes:

- The first plan deleted a fragment that fails the check. But one flipped bit in an acknowledged fragment looks the same, and
  deleting it would turn one bad block into 128. It is marked incomplete instead: readable, unlisted, and replaced by any write.
- The check was to be skipped below the log length in the superblock. A log switch records that length before the marks are
  written, so a second crash would lose them. The last commit is always checked.
- A replacement must be synced before its record, or a torn copy could displace an intact one. It costs two syncs.
- A checkpoint captures fragments whose commit is not written yet. It now ends with a sync, which also replaces one per commit.

The simulated disk keeps the previous content of unsynced blocks, and a crash restores a random subset of their sectors.
100 seeds found 20 incomplete fragments. Five planted bugs each remove one sync or the check, and each is caught.

## Scrub

A scrub task read all 12 fragments of each chunk over the network. A loop on each node over its own catalog would need its own
cursor, retries and progress, and would not find missing fragments. So the controller's pass over the ranges stays, with its
listing. The task now sends each member chunk IDs, 8 at a time, and gets back those that failed. Only these chunks are read.

## Discard

Discarding before the release would delay reuse on a full disk. Freed extents therefore return to the allocator at once, and
only their 1 MiB zones are remembered. After an interval without a release in a zone, its free runs are taken out of the
allocator one at a time, discarded, and returned. A planted bug that returns them first destroys a fragment in the simulator.

The interval spares the zones that lane segments keep reusing. tmpfs is exempt, because a hole there only costs page faults.
So is a fully allocated file, whose owner has asked for the space. On a block device the call is the same `fallocate`, which
unmaps only where the drive can do so by writing zeros. No real drive was available to test that.
