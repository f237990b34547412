# An unacknowledged write made an intact block unreadable

**Found by** the random simulation, which then ran `loss revert` to get past it, and reproduced by an independent review of the commit rule. A write reached 7 disks
before a power loss. With one machine down, or three destroyed, its block gave EIO.

**Cause.** The missing disks could have held the rest of an acknowledged batch.

**Fix.** A batch without a [marker](rolled-back-disks-discarded-a-write.md) on any answering disk was never acknowledged, and is discarded. The simulator no longer
reverts anything within the fault bound, and fails on any report of a possible loss.

**What remains.** The last reply can always be lost. A coded batch with 10 or 11 slices and a marker counts as acknowledged even if its client saw no reply.

**Cost.** That of markers. With 5 to 7 disks of a lane silent and the others restarted, a takeover now waits, where it used to decide.

**Tests:** `BatchWithoutAMarkerIsDecidedWithinTheFaultBound`, `PartialBatchBlocksNoRead*`, `test_unacknowledged_write_makes_an_intact_block_unreadable.py`.
