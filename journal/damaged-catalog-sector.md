# One bad sector in the catalog failed a whole disk

**Found by** the work on [device errors](device-errors.md), and shown on real processes by an independent test of the control plane.

**Symptom.** With one unreadable sector in its catalog log, a disk failed at the next start of its node.

**Cause.** The catalog had one copy. Reading it back helps only while the node runs.

**Fix.** The unused log mirrors the current one, about a second behind. A checkpoint is followed by one XOR sector per 256. Every sector carries its region's nonce and checksums,
so a restored one proves itself, and the format needs no new field. An open that has restored a sector writes a new checkpoint.

Skipping the damaged commit was rejected: a lost record can leave a replaced fragment pointing at reused sectors.

**Cost.** The log is read and written once more in the background, in about one durable write per second. The first attempt did not sync the mirror, and the simulated crash lost it.

**What remains.** A disk still fails, and is rebuilt, for a bad sector in a commit that was not mirrored yet (about the last second before the stop, or a checkpoint was in progress), for two in one
group of a checkpoint, or for one in a checkpoint that an earlier release wrote. Mirroring before the acknowledgement would close only the first case, at a second write for every commit.

**Tests.** `test_bad_catalog_sector_fails_the_disk.py`, `DeviceFaultTest.AnyOneDamagedSectorOfTheCatalogIsRestoredAtTheNextStart`.
