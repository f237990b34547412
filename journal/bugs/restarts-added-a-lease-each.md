# Each restart during a takeover added 3 s

**Found by** an independent history checker: after 10 restarts a volume returned in 32 s instead of 5.

**Cause.** Each start opens a journal that recovers the previous one. The chain is recovered from its end, and each link waited for a lease.

**Fix.** A journal without volumes needs no such wait, because its gateway's [reads need a confirmation](suspended-gateway-served-a-stale-read.md), which the fence denies.
A heartbeat follows each decision at once, and fetches the next link. Reassigning the whole chain was rejected: a replaced recoverer that is not fenced could still serve reads.

**Cost.** None. **Tests:** `RestartsDuringATakeoverDoNotAddUp`, `test_repeated_gateway_restarts_delay_the_takeover.py`.
