# Forwarded writes failed under overload

**Found by** an independent test of client histories. On a healthy cluster with slow disks, writes through a second gateway got ENOSPC after 20 s in the owner's queue. Local ones waited and succeeded.

**Cause.** Only a local write postponed its deadline while its queue advanced.

**Wrong guess.** A first analysis left this open, because a forwarder that loses its connection seemed to need the fixed deadline to know when the write can no longer take effect.
The tokens already give that order: each later overlapping write waits for a write that has arrived, and revokes the token of one that has not. Writes without a timeout have always relied on this alone.

**Fix.** Every write postpones its deadline, so the flag for it is gone. A forwarded one also does so for its time before the arrival and behind overlapping writes, as long as other forwarded writes
of the volume succeed. The forwarder's call has no timeout of its own: the owner answers at its deadline, and a silent owner ends the connection.

**Test:** `test_forwarded_writes_fail_under_overload.py`. It was an expected failure before.
