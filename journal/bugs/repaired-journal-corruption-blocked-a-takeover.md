# Repaired journal corruption blocked a later takeover

**Found by** an independent test of the core. Six nodes restarted with one flipped bit each, one at a time and with health `ok` in between. A takeover with 4 other machines down then left
all volumes of the journal unreadable. After ten such restarts, the gateway's death alone did.

**Cause.** A disk that has lost slices of a lane can never again prove that a batch is absent from it. The owner rewrote its batches but kept the lane, so the damage accumulated until no
takeover could find the journal's end.

**Fix.** A lease renewal tells the owner that the member is damaged. Such a lane ranks below an intact one, and is evacuated and replaced, also if it is unused, because a takeover needs proof from every lane.
The journal is degraded until then.

**Not chosen.** Storing a sequence from which the disk's answers are complete again changes the disk format, and needs the owner's help anyway.

**Cost.** Up to three new lanes per journal of the damaged disk. **Test:** `test_repaired_journal_corruption_blocks_a_later_takeover.py`.
