# A takeover gave up disks that had only failed

**Found by** an independent review of the paths that delete data. Five disks gave errors for 75 s during a takeover and returned intact. All 256
acknowledged blocks gave EIO for good.

**Cause.** A disk whose node had denied having it for 60 s counted as destroyed. A node that starts before its device gives the same answer.

**Fix.** Only a removed disk is destroyed, as for chunks. Another disk at the same path is no proof either, since device names change between boots.

**Cost.** Beyond the fault bound, blocks stay undecided until the operator runs `disk remove --force`, which status says. Tests that erased disks and
waited out the 60 s now remove them. **Test:** `FailedDisksThatReturnLoseNoWrite`.
