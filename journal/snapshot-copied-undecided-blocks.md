# A snapshot copied undecided blocks

**Found by** an independent history checker, and by seed 91002466 of the random simulation. The snapshot of a detached volume returned old data
with success. Its clone gave old data or EIO.

**Cause.** Only the owner's capture checked for undecided blocks. For a detached volume the controller copies the root. An export ignored the
root's entries, and a clone looked up their records under its own ID, found none, and took that for a discarded batch.

**Fix.** The controller refuses while the catalog lists a former journal for the volume, and has the volume attached so that this can end. The
list covers every stored root, so the root stays opaque to the controller. For snapshots that are already stored:

- An export maps the blocks as lost.
- New entries name their volume. One without a name counts as inherited if the journal has no record of this volume and epoch, but a kept write of
  an older volume to those blocks. Its blocks are mapped as lost. A clone's first epoch would be the exact test, but is not stored.

**Cost.** None. **Tests:** `DetachedVolumeGetsNoSnapshotBeforeTheDecision`, `EntryOfAParentOrOfADeletedJournalIsMappedAsLost`, and the seed.
