# Snapshots and clones with lost journal writes were not listed

**Found by** an independent test of takeovers.

**Symptom.** A snapshot was taken after a takeover had lost a write, and was cloned. The clone returned EIO there, and `loss list` named neither.

**Cause.** Lost writes are marks in the index, and no chunk is lost. The audit named only snapshots that refer to a lost chunk, and a clone inherited only chunks as suspects.

**Fix.** The audit names every snapshot with such a mark. The clone of a volume with unaccepted lost writes gets a reserved serial as a suspect. Its audit then reports lost writes if its own index has a mark,
so the clone of an older, intact snapshot is not listed.

**Cost.** Health stays `degraded` until a gateway has audited each such clone.

**Tests.** `test_clone_of_a_snapshot_with_lost_writes_is_not_listed.py`, `LossAcceptanceTest.OnlySnapshotsAndClonesWithALostWriteAreListed`.
