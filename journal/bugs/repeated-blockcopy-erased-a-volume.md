# The manual's live move erased a volume when it was repeated

**Found by** independent model-run tests of 0.3.0. The page had a warning in place of a check.

**Symptom.** Repeating the `virsh blockcopy` line of from-ceph.md zeroed the running VM's volume, with exit status 0. A guest that the block had moved got EIO in a gateway's restart.

**Cause.** QEMU's mirror zeroes its target first, which after the switch is also its source. The switch keeps the disk's error policy, which on Ceph is usually the default, and libvirt 9.0 cannot give NBD a `reconnect-delay`.

**Fix.** The block asks libvirt for the running disk, before it creates the volume and again on the line of the copy. It goes on only if the disk is not on NBD and pauses on errors. The line alone, in a shell without the check's function, fails.
The gateway cannot refuse the copy itself: it sees a second connection that writes zeros, like the destination of a migration.

**Cost.** A guest without `error_policy='stop'` needs one restart before it can move live.

The nightly block of backup.md had a related flaw: it discarded the output of `qemu-io`, which is where read errors are printed. It now prints them.

**Test.** `tests/system/test_move_from_ceph.py`.
