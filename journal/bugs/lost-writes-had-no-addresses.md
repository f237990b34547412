# Lost journal writes were listed without addresses on 9 machines

**Found by** an independent test of loss reports.

**Symptom.** A write had 10 slices, its gateway died, and 3 of the 12 machines were destroyed and removed. The write returned EIO, but `loss list` had no range for 35 s, and an acceptance emptied the list.

**Cause.** Only the audit reports ranges. It did not run before the volume's adoption, which needs a write quorum.

**Fix.** A recovered volume with lost writes is audited before its adoption. That audit rewrites nothing.

**Cost.** One more scan of the index in such a takeover, repeated about every 30 s until the adoption.

**Second fix.** An independent test found no addresses for clones and for volumes that ever had a snapshot, because only the recorded owner could list snapshots.
The recoverer may now list them too, but replace no root.

**Tests.** `test_lost_writes_have_no_ranges_*.py`, `RecovererListsSnapshotsButReplacesNoRoot`.
