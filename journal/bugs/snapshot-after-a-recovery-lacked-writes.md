# A snapshot just after a recovery lacked acknowledged writes

**Found by** simulator seed 3069391, before the change that caused it was released. The tests of that change and 15 other seeds had passed.
13 of 363 seeds and 2 group snapshot tests failed with wrong content, without progress, or with a crash of the workload after its wrong read. Those that were traced had a recovery just before, and all pass with the fix.

**Symptom.** After a power loss and a recovery, a snapshot lacked the 7 writes since the volume's last handoff. The volume itself had them.

**Cause.** A recovery [withdraws the address](rehearsal-replaced-the-control-state.md) of each gateway that has not reported, so that a rehearsal contacts nothing of the original.
The capture used an empty owner's address to mean a detached volume, and copied the catalog's root. No other reader of that address gives an empty one a meaning of success.

**Fix.** The capture waits for the owner or its takeover, and asserts that a volume whose root it copies has no journal.

**Test.** `ControlRecoveryTest.SnapshotWaitsForAnOwnerThatHasNotReportedSinceTheRecovery`.
