# A forced upgrade took a lost key for a deletion

**Found by** a review of the control log, and reproduced by an independent test of the control plane.

**Symptom.** After over 256 deletions, the upgrade from 0.1.0 needs `recover --force`. The nodes then swept the chunks of a volume
whose key etcd had lost.

**Cause.** An allocated ID without a record counted as deleted, and format 1 has no digest.

**Fix.** Such a recovery stores `last_unproven_volume`. Up to that ID, only a `DeletedVolume` key frees chunks.

**Cost.** The space of a volume that 0.1.0 had deleted but not yet swept is never freed.

**Why the volume cannot be brought back.** In format 1 the key is the only copy of the volume's size, epoch, snapshots and released root. Chunks hold no addresses, and nothing
on the disks says which index chunks are current, so two volumes with different content can leave the same disks: one that was rolled back to a snapshot, and one that was not.
A key from a backup fits only until the volume's journal is taken over without it, which the forced recovery allows. After that it would return old data with success.
So the key must be put back before `recover --force`, as status says, and nothing changes until the operator has chosen
(`test_volume_key_that_was_lost_before_the_upgrade_deletes_nothing`).

**Tests.** `releases/test_lost_key_of_release_0_1_0_deletes_a_volume.py`. It first failed with the fix, at 84 of 89 fragments,
because it counted 5 second copies.

**Regression.** An independent test of the operator's tools showed that single fragments of such a volume held the ranges of every later rebuild, so that `disk remove` was refused.
Nothing can read those chunks, so they now hold no range (`RepairTest.UndecodableChunkThatNothingNeedsHoldsNoCommit`).
