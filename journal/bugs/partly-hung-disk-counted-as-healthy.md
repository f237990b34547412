# A partly hung disk counted as healthy

**Found by** independent model-run tests, with a FUSE file whose reads hang, and with a frozen file system.

**Symptom.** A disk that had completed no read for 75 s counted towards 4 tolerated failures, and 4 stopped machines then made a volume unreadable. A disk whose writes hung stayed `up` for minutes
while clients read it. A disk file that hung while it opened never failed.

**Cause.** The scheduler had one progress time, which any completion advanced. Preallocation and the presence check bypassed it. And the controller takes a new generation as progress, which needs only the superblock.

**Fix.** The scheduler lists the operations in the device, including those two. The disk is also hung when the oldest is 5 s old, plus the time for its bytes. While an operation that began before the last
superblock update is overdue, the generation stops, so the disk fails even if only its data area hangs.

| Option | Why not |
|---|---|
| Extend the allowance by the bytes that complete meanwhile, as for slow operations | Reads of 800 KB/s would hide a hung write for ever. |
| 2 s, as for a complete stall | A device may reorder operations, and a hung disk refuses renewals. |
| Stop the generation with any overdue operation | A disk that is merely slow would fail. Its own superblock update takes as long as any other operation, so the chosen rule spares it. |
| The controller counts only generations as progress | It misses a hang of the data area, and the grace period would begin up to 3 s before the hang. |

Discards are not listed. One can take many seconds on a healthy device, and only its own sectors wait for it.

**Cost.** Two uncontended locks per device operation, not measured. A partial hang is detected about 3 s later than a complete one.

**Test.** `HungDiskTest`.
