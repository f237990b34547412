# An overwrite after a rollback deletes a live chunk

**Found by** two independent tests, of the core and of the operator's tools. Both started from the code.

**Symptom.** Delete an older snapshot, so that a newer one is compacted. Roll back to the newer one, delete it, and overwrite one
region. Another region then gives EIO for good, with 0 of 12 fragments, and health was `ok` until that read. No fault is needed.

**Cause.** A regression of a13145f, which is in no release. The index counts a chunk's references separately in its overlay and its
base, because all of them are in one of the two. Compaction used to merge a snapshot's runs into its base. Since a13145f it rewrites
each layer by itself, so that snapshots go on sharing them, but it still packs the blocks of several victims into one chunk.
Both layers then refer to that chunk. That is harmless in a snapshot, whose chunks are found by a scan. A rollback makes it the
volume's index, which deleted the chunk when either count reached 0. GC also saw such a chunk as two victims, one without references.

**Fix.** A compacted root has `split_end_serial`. A volume with such a root deletes a chunk below that serial only after a scan of
its whole index has found no reference, as it does after a snapshot's deletion. GC sees the chunk once, with the sum of both counts.
The next merge puts all references in the base, and clears the field.

**Rejected without being built.**

- Separate chunks for the victims of each layer: a victim can be in a run of one snapshot and in the base of the next.
- Merging in the compaction again: it unshares the bases, which kept a full cluster read-only.
- A merge before the first deletion: a full cluster may have no space for it, and could then free nothing.

**Cost, not measured.** Until that merge, such a chunk is freed up to a second and one index scan later. The volume's stored bytes count a split chunk twice meanwhile.

**Elsewhere.** The resolution of a snapshot's undecided blocks adds new chunks only to runs. A flatten and the rewrite of a loss merge the layers. A clone
never deletes its parent's chunks. The volume's own relocation commits each chunk with one record.

**Test.** `test_overwrite_after_a_rollback_deletes_a_live_chunk.py` overwrites either layer's references. Both cases failed without the fix.
The simulator's seeds rolled back to snapshots and compacted them, but did not find this. Random writes rarely end all references of one layer before the next merge.
So one volume of the snapshot workload now repeats the sequence: compact, roll back, delete, and overwrite the newer of the remaining blocks. With the fix disabled
(`delete-a-chunk-that-the-other-index-layer-needs` in `scripts/plant_bugs.py`), 1 of the first 16 seeds lost a chunk. Eight of them had snapshots, and ran 28 sequences.
