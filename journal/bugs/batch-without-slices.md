# A batch without slices blocks all volumes of its journal

**Found by** a review of the documented limits. If no slice of one batch remains, or 10 disks of a lane are destroyed, no volume of that journal is
readable until `strew loss revert`. Both are far beyond the fault bound of 4.

**No fix is possible.** Let 10 disks of a lane be destroyed after its gateway has died, and take any block of any volume of the journal.

- Run 1: the gateway's last act was to acknowledge a write to that block, with its slices and markers on those 10 disks.
- Run 2: there was no such write.

All remaining bytes are equal in both runs. The block's stored content is wrong in run 1, so a takeover must not return it, and that holds for every block.
Only a copy of each write's address on an eleventh machine before its acknowledgement would separate the runs. Writes would then stop with 2 of 12 machines down,
and the same argument would hold for 11 disks.

If later batches survive, the blocks that they overwrite are known. Serving only those would not make a volume usable, so it is not built. Snapshots can still be
cloned, and `loss revert` serves the old content on an operator's decision.

**Tests:** `CommittedBatchWithoutSlicesNeedsAllAnswersAndAnOperator`, `LaneWithTenDamagedDisksIsAPossibleLoss`.
