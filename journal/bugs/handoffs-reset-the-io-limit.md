# Handoffs reset the I/O limit

**Found by** an independent test of clients. Two clients on two gateways, with requests of 4 MiB at 1 MiB/s, got 76 MiB in 40 s.

**Cause.** A request that waits for the limit does not count as local use, so the owner seemed idle and handed the volume off. The next owner's limiter began without the backlog.

**Fix.** A forwarded request starts a handoff only if the backlog is at most 1/32 of the time since the last local use. That bounds the excess at about 3%.

**Rejected.** Counting a waiting request as use still loses the backlog of the forwarder's own request at each handoff. Requiring an empty backlog would never move a throttled volume.

**Test:** `LimitsTest.LimitHoldsForSingleLargeRequestsThroughTwoGateways`.
