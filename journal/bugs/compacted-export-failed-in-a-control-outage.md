# The export of a compacted snapshot failed in a control outage

**Found by** an independent test of clients. An open export gave EIO for intact data when no controller answered, if its chunks had been compacted at any time since it was opened.

**Cause.** The session learned of a replaced root only after a failed read, and only from a controller.

**Fix.** It checks the volume's snapshot revision and owner every 2 s. If no controller answers after a failed read, it asks that owner, and then the leader through a node.
The check alone would leave a window, because the owner deletes the old chunks at once. An owner's listing is used only if its revision is newer, so a replaced owner changes nothing.

**Cost.** One lookup per open export every 2 s.

**Test:** `test_snapshot_export_fails_in_control_outage_after_compaction.py`. Its second case cuts the exporting gateway off before the compaction, so that only the owner can answer.
