# A compaction of snapshots aborted the gateway

**Found by** the random simulation, in code that was never released.

**Symptom.** `invariant violated: !segments_.empty()`.

**Cause.** The estimate of the index's growth assumed that the scan of a snapshot had loaded its base. It has not if the runs cover all of the base's addresses, as after a trim of the whole volume.

**Fix.** The compaction loads the segment list itself. The other users of that list already did.

**Cost.** One more read for such a snapshot.

**Tests.** `FullClusterTest.DeletionFreesSpaceBesideASnapshotWhoseRunsHideItsWholeBase`.
