# A failed disk under a new path stopped all heartbeats

**Found by** independent model-run tests. The second case was a known limit of [reopening](../design/reopening-failed-disks.md).

**Symptom.** After `disk add` of a failed disk's new path, the leader refused every heartbeat of the node until its restart. And a disk whose first read failed was never tried again.

**Cause.** A new disk's UUID was compared only with those of working and retired disks, so the heartbeat had it twice. A reopening needed a UUID, which a disk that was never read does not have.

**Fix.** The new `Disk` replaces the failed one, and registers with the next reopen count. An older copy is refused, because the original may still return. A `Disk` without an identity reads its device again every 5 s.
It does so in place, so the attempts cost no memory and have no limit. It never formats then, because an operator may be in the middle of erasing the device.

**Cost.** None. **Tests.** `DeviceIdentityTest.FailedDiskIs*`, `DiskWhoseFirstReadFailsIsTriedAgain` and `FailedDeviceThatIsBeingErasedIsNotFormatted`.
