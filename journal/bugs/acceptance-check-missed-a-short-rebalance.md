# The acceptance check missed a short rebalance

**Found by** a run of CI, in which `test_promises_hold_under_the_short_schedule` reported that no data had been copied to added disks. It had passed the three runs before.

**Cause.** The check was wrong. The leader's log shows a rebalance of 82 MB in 0.25 s. The next sample had the state `idle`, but disk counters from before the rebalance,
because those arrive with heartbeats. The check counted only intervals that begin with a state other than `idle`.

**Fix.** It also counts the following 2 s, which the repair rules allow for counters too. It still requires at least 1 MiB on added disks, while all disks are up. The schedule is unchanged.

**Test.** The record of that run fails the former check and passes the new one.

**First attempt.** It counted one further interval. An independent review found that practically as strict, but still too short for a late heartbeat, and proposed the 2 s.
