# Status ignored dead machines after a stall of the leader

**Found by** simulator seed 273, whose trace the new RPC frames had changed. The rule is that of 0.3.0.

**Symptom.** 4 machines lost power, and the leader's clock jumped 0.7 s later. For 3.8 s status tolerated 2 further failures, while stripes were on 8 or 9 machines.

**Cause.** After an interruption the leader marks no machine silent for a while, so that the others can reconnect. The bound on redundancy counted only those unmarked machines that had never answered in this term.

**Fix.** It counts each unmarked machine without a recent answer. Counting all that have not answered since the interruption would have reported 0 failures after every stall of the leader.

**Test.** Only seed 273, which fails without the fix until its trace changes. A scripted test with 4 crashes and a paused leader also passed without the fix, for a reason that was not traced, and was dropped.
