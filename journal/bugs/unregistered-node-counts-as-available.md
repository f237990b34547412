# An unregistered node counted as available

**Found by** the simulator's comparison of status with the disks, in seeds 209 and 202701709 at f58c9f2, and then on real processes.

**Symptom.** Status tolerated one failure too many for each machine that had restarted and reached the other nodes but no controller. With 3 such machines whose disks were
copies from before a write, it tolerated 4 failures while the data had 9 fragments. A read after that many failures returned EIO. The state lasted as long as the partition.

**Cause.** A node's reply to a probe listed every open disk, and the leader took a relayed probe with that list as proof that the disks were up. But an unregistered disk refuses lease
renewals, and nothing has checked it for a rollback.

| What a reply lists | Outcome |
|---|---|
| The disks that take writes | Fixes a reboot. A node that only restarts [resumes its registration](attached-volumes-in-a-control-outage.md), also from a copy of its disk that is newer than that registration, and was still counted. |
| The same, and the leader subtracts machines with an unknown start ID | Not built. The disks would stay up, so their missing fragments would never be rebuilt. |
| The registered disks (built) | Both cases tolerate 3 failures, and the read succeeds after them. |

The leader may also register a disk whose node never gets the reply. The [restart check](../design/restart-check.md) counts such a disk as lost until it has compared the disk with its peers, but an unregistered disk
answered that request. It now refuses.

**Cost.** A node that restarts while only it is cut off from the controllers is silent, and is rebuilt after the grace period. Before, it stayed up with a resumed registration.
An outage of the controllers is not affected, since no leader observes it.

**Tests.** `UnregisteredDiskTest`, `ResumedDiskTest` and `RegistrationCacheTest.ResumedDiskGivesTheLeaderNoProofUntilItRegisters`.
