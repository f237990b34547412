# Opening a failed disk again

## The problem

Five disks that returned EIO for 5 s stayed failed until their nodes restarted, and data that needed them stayed unreadable. Status did not say that a restart would help.
One reset of a disk controller or an enclosure can cause that.

## Options

| Option | Verdict |
|---|---|
| Status recommends a restart | Rejected. The data stays unreadable until an operator acts. |
| Retry the failed operation | Rejected. After a failed write or sync the content of the device is unknown, and a dead disk's rebuild would start later. |
| The node exits, and systemd restarts it | Rejected. It interrupts the other disks of the machine, at each attempt. |
| Only when the controller says that the data is needed | Not built. It needs a leader, which failed disks may prevent, since they hold the control state. |
| **A new `Disk` object that registers as after a restart** | Built. Loading a disk after a crash, the rollback check, the lane fences and the restart check all exist. |

The controller registered a disk once per start of its node. The heartbeat now has a count of reopenings, and a higher one is a new registration. The count is part of the disk's
start ID in the view, so gateways and the restart check treat it as a restart. A reply to a heartbeat from before the reopening is not applied, and a late heartbeat is ignored.

The node reads the superblock before each attempt, so a dead device costs one read per 5 s and uses no attempt.

## Cost

A dying disk whose errors come and go rejoins up to 5 times, and each time the rest of its rebuild is cancelled until it fails again. The memory of a failed `Disk` is not freed, because
requests and other threads may still refer to it. That is the other reason for the limit.

A disk whose first superblock read fails, at the node's start or in a reopening, has no known identity. It is [tried again by its path](../bugs/failed-disk-under-a-new-path-stopped-heartbeats.md).

## Tests

`DiskReopeningTest`, and `test_disks_that_work_again_are_used_again.py` on real processes. In the random seeds, half of the temporary disk failures leave time for a reopening.
