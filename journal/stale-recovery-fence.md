# Open: a paused recovery fences a holder of the next leader

**Found by** the simulator, in seed 33767655. A conditional fence has narrowed it since.

**Symptom.** A controller pauses in `recover` after its election check, and the next leader has not reached one holder when it
resumes. That leader then changes nothing until `recover` is repeated. No data is lost.

**Cause.** The holder's writer is unchanged, so it accepts the fence. The leader cannot tell that from a recovery that has
completed on another etcd.

**Rejected and remaining.** Ignoring a fence without a later position would let an old leader run beside a forced recovery. A
fence that can be withdrawn needs a change of the protocol and its model, which was not built.

**Tests.** `PausedRecoveryFencesAHolderThatTheNextLeaderHasNotReached` expects the failure, and checks the remedy.
