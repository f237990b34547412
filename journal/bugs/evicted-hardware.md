# A moved disk or a refused copy evicted working hardware

**Found by** independent tests of repair and of the control plane.

**Symptom.** A new machine with one of another machine's two disks was refused, and took that machine's identity at its next
restart. A copy that `disk add` had refused replaced the original in the same way.

**Cause.** Failed disks counted towards the majority that identifies a machine, but not towards its total. A node closed a
withdrawn device only after an I/O error.

**Fix.** Both counts use the same disks. A node closes a withdrawn device that has not registered.
An independent test of that fix showed that a copy added through the API is never withdrawn. So the controller also refuses an added
device that is an older copy of a disk, unless that disk has failed (`AddedCopyDoesNotReplaceTheDiskOfAStoppedMachine`).

**Cost.** None.

**Tests.** `membership/test_new_machine_with_moved_disk_evicts_the_old_machine.py`,
`membership/test_refused_disk_add_later_evicts_the_working_disk.py`.

## A machine's only `--disk`

An independent test of the fix moved that disk to a new machine, which started first. It got the old machine's record, so the old machine was never told to open its added device.
At that moment the move cannot be told from a rename, because a node learns of its added devices only from the reply. So the record keeps its former name and address. When a new
machine registers with both, it gets the added devices that have not been opened since. The name alone is not enough, since a node formats an empty added device.
Test: `membership/test_moved_disk_takes_the_old_machines_identity.py`.
