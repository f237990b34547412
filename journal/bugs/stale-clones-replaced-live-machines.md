# Stale clones replaced running machines at a change of leader

**Found by** independent model-run tests. Clones of the 12 storage machines ran and were refused. After a restart of the leader, 9 to 11 of them had registered, the originals were
refused as the copies, and reads returned EIO. By reading, they also found that a holder's log could go to a refused clone and count as a copy.

**Cause.** An original was known to run only by a heartbeat in the current term, so the first heartbeat won. The log went to whichever address had last reported the disk's UUID.

**Fix.** `CopyFilter` judges each heartbeat before anything in it counts.

- If the original has not answered in this term, its recorded address is probed first. A reply counts like a heartbeat.
- A probe does not help while the original restarts. So a disk with an earlier generation, at another address or on another machine, waits for the original's grace period. A disk reports its generation while it loads.
- The replicator learns addresses only from heartbeats that have passed, and moves its session when the address changes.

Letting the original take its place back later was dropped: the clone has a new incarnation and new writes by then, so the original would be rolled back too.
Waiting until the original's disks have failed was dropped as well. In a mass silence they never do, and a cluster could not be restored on other machines.

**Cost.** A machine that is restored from a snapshot at another address waits for the grace period, 5 minutes by default. A node with a new address waits up to 0.7 s for the probe.

**Tests:** `ClonedMachineTest`.
