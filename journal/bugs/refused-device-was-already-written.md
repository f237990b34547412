# A refused device had already been written

**Found by** independent model-run tests, with a second, slower path to the disks in use.

**Symptom.** `disk add` failed with "the disk is a copy of", but had overwritten a commit of the live disk's catalog. After a restart of 12 such machines, an acknowledged write was lost.

**Cause.** UUIDs and cluster IDs were compared after the disk had opened. An opening repairs superblocks, raises the format version, seals segments and may start a checkpoint.

**Fix.** A `Disk` only reads its superblock, and `DiskSet` then admits or refuses it. The same mistake had three more cases:

| Case | Now |
|---|---|
| An added disk of another cluster | It is refused unchanged. |
| A shared device that another machine has open, whether it is added or reopened | The node observes the superblock for two generation intervals, and refuses it if it changes. |
| An older copy beside its original in the node's arguments | The faster one won. Now the higher generation does, unless the other already takes writes. |

Asking the controller whether another machine has the disk was rejected. It needs a new message, a leader may need that disk before it can answer, and it does not see a machine that is only cut off from it.

**What remains.** Disks must open while no controller answers. So a disk in the node's arguments gets its crash recovery, and format version 3, before a controller can refuse it as foreign or in use.
[A later fix](argument-device-was-written-before-its-refusal.md) covers most of that.

**Cost.** `disk add` of a disk that has moved from another machine takes 6 s longer.

**Tests.** `DeviceIdentityTest.*IsRefusedUnchanged`, `FailedDiskThatAnotherMachineHasTakenIsNotReopened` and `OriginalReplacesAnOlderCopyThatOpensFirst`.
