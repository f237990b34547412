# Corrupt journal slices were never found

**Found by** an independent test of the core. One flipped bit in a slice survived three background passes and `strew verify` at health `ok`. Four machine losses then lost the acknowledged write.

**Cause.** Only fragments and the catalog were read back. A lane's segments were read at a start, in a takeover and in their compaction, and the compaction dropped a corrupt slice without telling the owner.

**Fix.** Each disk reads back the segments that are older than its last pass, at 20 sectors per second and at most every 5 s, and compacts a damaged one. Any corrupt slice gives the disk a new `open_id`, so the owners
rewrite their batches as after a restart, and are degraded until then.

**Failed attempt.** The first fix read only the live slices. An independent test flipped a bit in a commit's padding, which that missed, and for which a start drops the whole commit.

**Cost.** Up to about 80 KiB/s of reads per disk while journals have old batches. A corrupt slice makes every journal on that disk flush.

**Tests:** `LaneTest.SliceLeavesACommitWhosePaddingIsCorrupt`, `LaneTest.CorruptSliceIsFoundWithoutARecoveryAndShownToTheOwner`, `test_scrub_never_checks_journal_slices.py`.
