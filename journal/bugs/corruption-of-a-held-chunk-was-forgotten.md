# Repair forgot the corrupt fragments of an undecodable chunk

**Found by** the [status monitor](../design/status-monitor.md), once it counted detected corruption.

**Symptom.** Repair found 3 corrupt parity fragments of a chunk while 2 of its disks were failed. The disks returned, and health was `ok` with 9 valid fragments.

**Cause.** A task reported corruption only for decodable chunks. The task after the return did not need the corrupt fragments.

**Fix.** A held range durably records such chunks as corrupt, so its next tasks read all of their fragments.

**Cost.** Those reads, at each check of the held range.

**Test.** `SpareMachineRedundancyTest.CorruptionThatOnlyRepairHasFoundInAHeldRangeIsRepaired`. It stops the gateways, whose audit would report the corruption too. Without the fix it ends with 9 valid fragments.
