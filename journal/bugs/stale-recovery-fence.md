# A paused recovery fenced a holder of the next leader

**Found by** the simulator, in seed 33767655. A conditional fence has narrowed it since.

**Symptom.** A controller pauses in `recover` after its election check, and the next leader has not reached one holder when it
resumes. That leader then changes nothing until `recover` is repeated. No data is lost.

**Cause.** The holder's writer is unchanged, so it accepts the fence. The leader cannot tell that from a recovery that has
completed on another etcd.

**Fix.** A holder that has only a recovery's fence, and no later position or version, counts as unreachable, which the protocol always had to allow. The leader records
the fence in etcd and ends its term. The next term thus begins after the recovery's first pass. Once a read quorum has accepted it, the conditional fence fails on all
of those, so the recovery can reach no quorum, and the leader removes the fence. The fence carries the highest term that it replaced, and the leader's term is above that.
Fences that leave no read quorum still mark etcd as outdated.

**Rejected.** Recording the fence in etcd before placing it fails when etcd is restored meanwhile, as in the test. Removing the fence within the same term is unsafe:
a recovery that is still running could count that holder and 7 more, while the leader counts it and the other 4.

**Cost.** One more election. The spin model does not have the removal.

**Tests.** `NextLeaderRemovesTheFenceOfAPausedRecoveryFromAHolderThatItHadNotReached`, and `LeaderOfAnEarlierEpochWithItsOwnEtcdChangesNothing` for the other direction.
