# A node wrote to a device in its arguments, or to one that another was loading

**Found by** independent model-run tests. Both were left by [two](refused-device-was-already-written.md) [earlier](restarted-node-wrote-to-a-moved-added-disk.md) fixes.

| Symptom | Cause | Fix |
|---|---|---|
| A disk in `--disk` that belonged to another cluster, or was open on another machine, got its crash recovery before it was refused. | Disks must open while no controller answers, and nothing on the disk told the node's own from another's. | The superblock has a hash of the name and address of its last node. With another node's hash, the node observes it for 6 s before any write. |
| A moved disk's former machine booted while the new one loaded the catalog. Both wrote, and healthy disks failed. | The leader listed the disk for the former machine until it had registered elsewhere, and a loading disk does not update its superblock. | A node reports the UUID from the start of its observation. The leader then omits the disk from the former machine's list, and tells an observer if another machine is opening the disk too. |

After the observation the node stores its own hash before it loads. A former machine that has the disk in its arguments then observes too, and learns of the conflict from the leader.

**Options that failed.**

| Option | Why not |
|---|---|
| Observing every disk | Each start, and the return from a power loss, would take 6 s longer. |
| Waiting for the leader's reply | A leader needs the holders' disks before it can answer. |
| A list of UUIDs in the state directory | It still has a disk that moved while the machine was down. |
| Only a claim in the superblock | Two nodes can each read before the other's write, and slow reads make that window seconds long. |

**Cost.** The first start after a change of a node's name or address, with moved disks, or on copies takes 6 s longer, so `strew recover` now waits up to 10 s for opening disks. The superblock has 8 more bytes, which 0.3.0 ignores and writes as zeros, so no version is needed.

**What remains.** A disk that 0.3.0 has used last has no hash, and opens at once; `DiskOfAnotherClusterWithoutANodeHashIsRefusedUnchanged` is expected to fail.
Another cluster's idle disk is opened if no leader accepts the node within the 6 s. The observation misses a paused user.
A former machine with the disk in its arguments is missed if it starts in about the last second of the observation.

**Tests.** `DeviceIdentityTest.DiskOfAnotherClusterInTheArguments*`, `DiskInTheArgumentsThatAnotherMachineUses*`, `DiskThatAnotherMachineIsOpening*` and `MovedDiskIsObservedOnlyAtItsFirstOpening`,
and `MembershipTest.DiskThatAnotherMachineIsOpeningIsWithheldAndContested`.
