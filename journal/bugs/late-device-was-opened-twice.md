# A device that appeared late was opened twice

**Found by** independent model-run tests, with two loop devices over one file.

**Symptom.** A device appeared over 1 s after its node's start. When its path later led to another port of the same disk, the node opened it again, and both `Disk` objects allocated
the same sectors. With 12 such machines, 48 of 118 acknowledged writes were lost.

**Cause.** The failed `open` set `has_device_error_`, and the successful one cleared only the message. So a reopening probed the path of the healthy disk for ever. Only the device's lock stopped it,
and that lock belongs to one device node.

**Fix.** The flag is cleared with the message, and a reopening asserts that its disk has failed. Clearing the flag alone would have left the reliance on the lock: a real reopening through a second path
did not wait for the failed disk's writes. So every `Disk` now [passes an admission](refused-device-was-already-written.md), waits until all earlier ones with its UUID have closed their devices, and reads the superblock again.

**Cost.** A disk with a write that hangs for ever on its old path stays failed, although the new path works. That write could otherwise land on a reused sector.

**Tests.** `DeviceIdentityTest.LateDeviceIsNotOpenedAgainWhenItsPathChanges` and `*WaitsForTheWritesOfTheFailedDisk`.
