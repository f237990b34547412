# Lanes and ranges stayed over the rack limit at health `ok`

**Found by** an independent test of the control plane (lanes). For ranges it was a known issue.

**Symptom.** After 3 of 6 racks had been down for 15 s, a journal's lane had 5 disks in one rack for good. The loss of that rack and the gateway made 200
acknowledged blocks unreadable.

**Cause.** Lanes and rebuilds rightly exceed the limit when no other disk works. Nothing noticed that afterwards.

**Fix.** The controller names such lanes in its heartbeat replies. The gateway ranks them below others, replaces them and flushes their batches. A lane
exceeds the limit by as little as possible. The repair scanner counts such ranges, and that starts a rebalance. Health is `degraded` for both, provided that the
disks that are neither failed nor draining can meet the limit.

An independent test of this fix found that the rebalance repeated every 5 s when a rack was full: its copies failed, and repair moved them over the limit again. The plan now leaves out
disks without space (`RebalancePlannerTest.FullDiskIsNoTarget`).

**Cost.** Adding rack labels to a cluster makes health `degraded` until its data has moved, and for good if a rack lacks the space for that.

**Tests.** `test_lanes_exceed_rack_limit_after_outage.py`, `RackRedundancyTest`.
