# A restarted node wrote to an added disk that had moved

**Found by** an independent model-run review of [the earlier fix](refused-device-was-already-written.md), with dual-ported disks.

**Symptom.** A machine got 12 disks by `disk add` and went down, and the operator added their other ports to other machines. When it booted again, it ran its crash recovery on the live disks.
Healthy disks failed, and 1 or 2 acknowledged writes were lost, in 3 of 3 runs.

**Cause.** The path stayed in the machine's `added_devices` after its disk had registered elsewhere, and a node opened the devices of its first reply without any check.

**Fix.** The leader withdraws the path when the disk registers on another machine. That misses paths that an earlier release has left, and a second path to the same disk.
So the reply also lists the machine's disks, and the node refuses any other registered disk at a path of its first reply, before it writes.

Observing the superblock for 6 s, as `disk add` does, misses an owner that is paused or slow. It is used only without the list: under a leader of 0.3.0, and during the start in which a machine reclaims its added devices from an apparent rename.

**Cost.** Added disks that are exchanged between machines under the same paths need `disk add`, as does a move during which the node restarts. Under a leader of 0.3.0, a new node opens its added disks 6 s later.

**What remains.** Disks in a node's arguments open before any reply, as the earlier entry describes. A holder of the control log on an added device opens on the word of a new leader, whose state is outdated if etcd was restored from before the move.

**Tests.** `MembershipTest.AddedPathIsWithdrawnWhenItsDiskRegistersOnAnotherMachine`, `DeviceIdentityTest.AddedDiskThatIsRecordedAt*` and `AddedDiskInUseIsRefusedUnchangedIfTheReplyHasNoDiskList`.

**Found afterwards** by an independent model-run test, and open. Each has a script in `tests/system/open_defects/`.

- This fix withdraws a former path even if a newer request has added it for another disk, so concurrent `disk add` commands for exchanged disks lose one path (18 of 18 pairs). The fix stays, because the old bug wrote to a live disk. Proposed: withdraw a path only under the request ID with which the moved disk registered.
- The former machine is told of the disk until the new one has registered it. If it boots in the second in which the observation ends, both write, and the disk fails (7 of 7 runs with reads of 400 ms, and on 0.3.0). No acknowledged write was lost.
