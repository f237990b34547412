# An accepted loss left live blocks without redundancy at health `ok`

**Found by** an independent test of the control plane. After `loss accept` of a volume with a snapshot, health was `ok`. One more disk failure made further blocks
unreadable, and no loss was listed. A clone of such a snapshot could never be flattened.

**Cause.** The rewrite used GC, which does not move shared chunks, so it skipped them. Their acceptance stayed on record and covered all later damage. The flattener
copied every inherited extent, and failed on those that nothing had marked as lost.

**Fix.** The rewrite now handles shared chunks with the code of flatten. Snapshots without clones get new chunks and a new index, and the volume follows them or gets its
own copy. A cloned snapshot cannot change, so health stays `degraded`, with no tolerated failure, until its clones are gone. Further damage is
[listed again](loss-accept-destroyed-blocks-on-a-silent-disk.md). GC and flatten also report a chunk that they cannot read, so its loss is listed without a client's read.

**A bug of the fix.** An independent test returned all fragments of a cloned snapshot, and health stayed `degraded`: a replicated chunk that had been listed as unrepairable was never examined again.
One whose damage a read has shown now leaves the list when all of its copies can be read.

**Cost.** Each clone stores its own copy of the remaining blocks. A volume with a damaged chunk is audited every 30 s until that is gone.

**Tests:** `LossAcceptanceTest`, `test_accepted_loss_with_snapshot_leaves_live_blocks_without_redundancy.py`, `test_flatten_fails_for_good_after_accepted_loss.py`.
