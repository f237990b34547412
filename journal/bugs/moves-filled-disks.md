# A drain or a rebuild filled disks, and stopped all writes

**Found by** an independent test of the operator's tools. A drain during a rebuild made a cluster of 15 machines read-only. With 6 racks, one drain did so at 70% used.

**Cause.** The check of a drain left out the data of failed disks and the rack limit, and counted silent machines as targets. The planner exceeded the rack limit only when the rack had no byte left.
With 6 racks every range has a disk in that rack.

**Fix.** The check covers all three. It counts a failed disk whole until its rebuild ends, so it may refuse a drain that would just fit. Rebuilds and rebalances within the rack limit leave a tenth of
each disk free, or half of the cluster's free share if that is less. Status reports the ranges over the limit.

**Regression.** At first drains kept that margin too, but their check did not, so an accepted drain exceeded the rack limit. An independent test of the fix found that. Now the check has the margin, and the drain may use it.

**Limit.** The rack's remaining disks are still the first to fill.

**Test:** `test_moves_fill_disks_and_stop_all_writes.py`.
