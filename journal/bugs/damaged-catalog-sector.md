# One bad sector in the catalog failed a whole disk

**Found by** the work on [device errors](../design/device-errors.md), and shown on real processes by an independent test of the control plane.

**Symptom.** With one unreadable sector in its catalog log, a disk failed at the next start of its node.

**Cause.** The catalog had one copy. Reading it back helps only while the node runs.

**Fix.** Each commit is written to the log and, concurrently, to a mirror at the end of a checkpoint slot. A checkpoint is followed by one XOR sector per 256. Every sector carries its region's nonce and checksums,
so a restored one proves itself, and the format needs no new field. An open that has restored a sector writes a new checkpoint. So does
the scrub if the mirror or the parity is damaged, and an open that finds them missing, as after an upgrade.

Skipping the damaged commit was rejected: a lost record can leave a replaced fragment pointing at reused sectors.

**Cost.** A second write for every commit, usually of 4 KiB. The scrub reads twice as much.

**Failed attempt.** The first mirror was the unused log, copied about a second behind. That left out the newest commits, and all during a checkpoint, when both logs are in use.

**Limits.** A disk still fails, and is rebuilt, for two bad sectors in one group or in both copies of a commit. So it does for one at the first open after an upgrade, because no second copy exists yet.

**Tests.** `test_bad_catalog_sector_fails_the_disk.py`, `DeviceFaultTest.AnyOneDamagedSectorOfTheCatalogIsRestoredAtTheNextStart`,
`NewestCatalogCommitIsRestoredAfterACrashAtItsAcknowledgement` and `MissingMirrorAndParityAreWrittenAtAStartAndByTheScrub`.
