# A forced upgrade took a lost key for a deletion

**Found by** a review of the control log, and reproduced by an independent test of the control plane.

**Symptom.** After over 256 deletions, the upgrade from 0.1.0 needs `recover --force`. The nodes then swept the chunks of a volume
whose key etcd had lost.

**Cause.** An allocated ID without a record counted as deleted, and format 1 has no digest.

**Fix.** Such a recovery stores `last_unproven_volume`. Up to that ID, only a `DeletedVolume` key frees chunks.

**Cost.** The space of a volume that 0.1.0 had deleted but not yet swept is never freed.

**Rejected and remaining.** The chunks stay, but no command brings the volume back after the forced recovery. Its key must be put
back before, as status says.

**Tests.** `defects/test_lost_key_of_release_0_1_0_deletes_a_volume.py`. It first failed with the fix, at 84 of 89 fragments,
because it counted 5 second copies.
