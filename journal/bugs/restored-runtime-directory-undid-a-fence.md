# Nodes that returned from copies confirmed a stale read

**Found by** independent model-run tests, from a known limit. A gateway and 4 members of its lane were cut off, and another gateway overwrote a block. 4 other members then returned on the first
gateway's side, with copies of their disks and runtime directories. The former owner returned the old block. That is 8 faults.

**Cause.** Without a controller, a restarted node takes its fences from the runtime directory. An entry was valid for the whole boot, so a restored copy of the directory revived one without the fence.

**Fix.** Beside each entry, the node stores the inode number and the change time of the entry's file. No program can give a copy those, so a restored entry is void, and the disk waits for a controller.
The entry's own format is unchanged, for a rollback of the release.

**Cost.** One more unsynced file write for each registration and each new fence. After the upgrade, a node's first start in a control outage finds no valid entry.

## What no fix can cover

A VM that is restored with its memory, or a file system that is rolled back by a snapshot without a reboot, is bit for bit the machine from before the fence. The former owner then talks to 8 members
that are exactly as if the other 4 were down and no takeover had happened. In that state it must serve reads without a controller. So it cannot refuse in the first case and serve in the second.

**Test:** `RestoredCopyOfTheDirectoryRevivesNoEntry`.
