# Holders on added devices deadlocked a restart

**Found by** an independent test of the operator's tools.

**Symptom.** With 4 holders on disks from `disk add`, a cluster did not restart while one other machine was down.

**Cause.** A node learns of its added devices from the reply to its registration, which waits for 8 holders. Such a holder also answered that it had no copy, which is false.

**Fix.** The leader's request to a holder names the added device. A node that has had no reply yet opens it, if its superblock has that holder's UUID. The leader is not verified
at that point, so nothing is formatted on its word.

**Rejected.** Sending the whole list of added devices early would let an outdated etcd format a device that was withdrawn.

**Cost.** None. An empty etcd knows no paths, so for `recover` after a restart they must be among the nodes' arguments, as the manual advises.

**Test.** `control/test_holders_on_added_disks_deadlock_a_restart.py`.
