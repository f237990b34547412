# A holder did not pass on the base of a vhost-user queue

**Found by** a review of the fix for [paused guests](paused-guest-fails-to-migrate.md). It was reproduced with a scripted client, not with QEMU.

**Symptom.** A gateway restarted during a migration, which was then cancelled. The next migration closed the connection although no request had completed since the reconnect.
If one had, and the used index had wrapped to 0, the necessary close was left out.

**Cause.** The gateway compares the used index with that of `SET_VRING_BASE`, which was 0 after a handover.

**Fix.** The holder saves the base and passes it on.

**Cost.** None. Whether the guest has run since its reconnect is still not passed on, which can only cause a needless close.

**Test.** `test_vhost_handover_loses_the_base_index.py`.
