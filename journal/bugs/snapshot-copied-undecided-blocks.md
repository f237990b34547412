# A snapshot copied undecided blocks

**Found by** an independent history checker, and by seed 91002466 of the random simulation. The snapshot of a detached volume returned old data
with success. Its clone gave old data or EIO.

**Cause.** Only the owner's capture checked for undecided blocks. For a detached volume the controller copies the root. An export ignored the
root's entries, and a clone looked up their records under its own ID, found none, and took that for a discarded batch.

**Fix.** The controller refuses while the catalog lists a former journal for the volume, and has the volume attached so that this can end. A first version mapped the blocks
of snapshots that were already stored as lost. That gave EIO for a write that was intact in the journal, so the image of df37df9 did not open whole. Now:

- The controller reads the undecided entries of the roots in its catalog, and keeps a journal while a snapshot, a clone or a rolled-back volume refers to it.
- It marks each inherited entry with its `ancestor`. A clone's entry is inherited exactly if the parent's snapshot has one for the same journal,
  since that journal was closed before the clone existed. Guessing the volume from the journal's records was rejected: two volumes can write the same addresses at the same epoch.
- The owner stores a snapshot's kept writes in chunks, and replaces its root with one that has a further run. That is safe under clones, because no chunk is dropped.
  Keeping the journal for the snapshot's lifetime was rejected, since nothing repairs a closed journal. An export waits for the new root.

**What no fix can restore.** df37df9 deleted the journal once the parent was resolved. Such blocks of a snapshot are mapped as lost. A clone that df37df9 has
already resolved to old data keeps no trace of the entry. If a clone was flattened with the entry, its ancestor is unknown, and blocks for which the
journal has a kept write of an older volume are mapped as lost.

**Cost.** A new leader searches each root for one field tag. **Tests:** `test_stored_snapshot_with_undecided_blocks_returns_old_data.py`, `test_released_formats.py`,
`DetachedVolumeGetsNoSnapshotBeforeTheDecision`, `EntryOfAParentOrOfADeletedJournalIsMappedAsLost`, and the seed.
