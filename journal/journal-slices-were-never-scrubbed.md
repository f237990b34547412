# Corrupt journal slices were never found

**Found by** an independent test of the core. One flipped bit in a slice survived three background passes and `strew verify` at health `ok`. Four machine losses then lost the acknowledged write.

**Cause.** Only fragments and the catalog were read back. A lane's segments were read at a start, in a takeover and in their compaction, and the compaction dropped a corrupt slice without telling the owner.

**Fix.** Each disk reads back the slices that are older than its last pass, at 20 sectors per second and at most every 5 s. Any corrupt slice gives the disk a new `open_id`, so the owners
rewrite their batches as after a restart, and are degraded until then.

**Cost.** Up to about 80 KiB/s of reads per disk while journals have old batches. A corrupt slice makes every journal on that disk flush.

**Tests:** `LaneTest.CorruptSliceIsFoundWithoutARecoveryAndShownToTheOwner`, `test_scrub_never_checks_journal_slices.py`.
