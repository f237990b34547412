# Status ignored dead machines after a stall of the leader

**Found by** simulator seed 273, whose trace the new RPC frames had changed. The rule is that of 0.3.0.

**Symptom.** 4 machines lost power, and the leader's clock jumped 0.7 s later. For 3.8 s status tolerated 2 further failures, while stripes were on 8 or 9 machines.

**Cause.** After an interruption the leader marks no machine silent for a while, so that the others can reconnect. The bound on redundancy counted only those unmarked machines that had never answered in this term.

**Fix.** It counts each unmarked machine without a recent answer. Counting all that have not answered since the interruption would have reported 0 failures after every stall of the leader.

**The first fix was incomplete.** It measured the answer's age in observed time, which stands still during an interruption. An independent model-run test stopped the leader for 0.6 or 1.1 s at a time, with 0.1 s between: with 4 dead machines the count stayed 4 for all 25 s, in 3 of 3 runs and on 0.3.0. The age is now measured on the runtime's clock, and that test passes. The cost: after a stall of more than `suspect_timeout`, the count is unknown and health is `degraded` until the next heartbeats.

**Tests.** `StatusTest.DeadMachinesCountWhileTheLeaderIsInterruptedRepeatedly`, which gets 4 instead of 0 without the second fix. The single stall has only seed 273, which fails without the fix until its trace changes. A scripted test with 4 crashes and a paused leader also passed without the fix, for a reason that was not traced, and was dropped.
