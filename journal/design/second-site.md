# Sending snapshots to a second site

A stream that is truncated, damaged or meant for another base must change nothing, and a receiver may be killed at any step. A volume cannot shrink, only its owner writes its chunks, and no request swaps the
content of two volumes.

## Where the copy runs

| Option | Why not |
|---|---|
| Gateways exchange chunks | The sites have different data keys and chunk IDs, and it needs a protocol between clusters. |
| A shell recipe of `nbdinfo` and `qemu-io`, as for backups | It cannot name its base, or undo itself. |
| **The command line reads and writes NBD exports** | Chosen. Dirty bitmaps exist, and the cluster gains one string per snapshot. |

## Recognizing the base

Names fail once a nightly job reuses one. A hash of the content would read the whole volume for each increment. So each snapshot has an `origin`: its own identity, or the one that it was received with. It also
matches when a copy is sent on to a third site, or back to the first.

Whether the copy was written since the base is decided by a dirty bitmap against a temporary snapshot. A bitmap may mark blocks that GC was moving, so the dirty blocks are compared too.

## Changing nothing

This section describes 0.3.0. [receive-transaction.md](receive-transaction.md) has what replaced its series of commands.

| Option | Why not |
|---|---|
| Verify the whole stream in a local file first | The host needs room for terabytes. |
| Receive into a clone, and swap the names | The clone would lack the older snapshots, and each increment would add a generation. |
| Receive into a scratch volume, then copy | It writes every byte twice, and the copy can still be killed. |
| **Write in place, under another name, after an undo snapshot** | Chosen. |

The rename keeps anyone from booting partial content by name. The fence does so for a URI, and stops an earlier receiver that still runs, since each of its requests names the export.
The catalog alone tells how to end a receive: the undo snapshot's origin names the awaited snapshot, and if that is missing, the volume is rolled back. Only data beyond the old size goes through a scratch volume, because a resize cannot be undone. A receiver that is
killed while it copies that data leaves the volume larger, with its old content.

One trap in the format: a running CRC that covers the stored CRCs returns to a constant after each frame, so it would accept reordered or missing frames. The running value therefore skips them.

## What the independent reading found

Each gave wrong content, and was fixed before the feature was merged.

- After growth from a size that is no multiple of 4 KiB, the copy from the scratch volume included the whole first block, and zeroed old bytes.
- The first rule was "complete if any snapshot is newer than the undo snapshot". A nightly job that snapshots all volumes made a failed receive look complete.
- The fence came after the undo snapshot, and only open connections counted as clients. So undoing a failed receive could discard the writes of a guest that had been reconnecting.
