# A rollback to a damaged snapshot was neither refused nor listed

**Found by** independent model-run tests. After a loss was accepted and the volume restored, a rollback to an older snapshot succeeded. 12 of 16 MiB then returned EIO, at health `ok` and with an empty `loss list`.

**Cause.** The acceptance ended the audits, and only an unaccepted loss was shown. The marks stayed in the snapshot's index, where nothing looked for them. A clone had the same gap.

**Fix.** While the last audit has found lost blocks in the volume or in a snapshot, the owner audits again at each change of its snapshots, and after it loads the volume. So the record's list of damaged
snapshots stays current, also for a snapshot that is taken later and for a name that is reused. `is_damaged` shows it, and a rollback needs `--force`. A rollback or a clone also asks for
an audit that reports marked blocks as a new loss, which covers a forced rollback, and one in the seconds before a new snapshot is audited.

**An option that was dropped:** a flag in the snapshot's record, set at the acceptance. It misses the snapshots that are taken before the volume is restored, and the losses that 0.3.0 has accepted.

**Cost.** Such a volume scans its indexes once more at each change of its snapshots, until the damaged ones are deleted. A clone of a damaged snapshot needs its own acceptance.

**Tests:** `DamagedSnapshotTest`.
