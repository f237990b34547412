# A second owner missed spare slices

**Found by** an independent review of the journal's design, as a suspicion, and reproduced in the simulator. An acknowledged write was reported as lost
although 8 of its slices were stored.

**Cause.** Two gateways owned volumes that waited for the same undecided journal, and each had read every member once. Only one reached the disk with the
eighth slice. It stored spare slices and recorded the batch as kept. When that disk was destroyed, the other decided from its earlier reading, which had no spares.

**Fix.** A recovery of a partly decided journal reads all members again before it declares a loss or asks for an operator.

**Cost.** One more reading of the journal, only before such a report. **Test:** `SecondOwnerReadsTheSparesThatTheFirstHasStored`.
