# Five holders down stopped the next leader

**Found by** a review of changed tests, and reproduced by an independent test of the control plane.

**Symptom.** With 5 of the 12 holders down, a new leader changed and repaired nothing, in a cluster of any size.

**Cause.** A change was acknowledged by 5 holders. The other 7 and etcd look the same whether etcd is current or has lost a change
that only those 5 have; `SevenHoldersThatAreAsOldAsEtcdProveNothing` builds the second case. So with a write quorum of W, no rule lets a new leader tolerate W missing holders.

**Fix.** A cluster of 17 or more machines, which can still rebuild onto 12 after losing 5, has 15 holders. The read quorum stays 8, and the write quorum is the number of holders
less 7. Running and new leaders then both tolerate 7 missing holders. The quorum follows from the stored set, so the existing joint change of holders is the whole migration.

**Rejected.** Quorums of 6 and 7 among 12 would stop a running leader at 7 missing holders, which it tolerates today. Holders are already replaced after 5 s of silence,
which does not help when they fail together with the leader.

**Cost.** 3 more copies, and a change waits for the 8th of 15 holders instead of the 5th of 12.

**Limit.** Smaller clusters keep the bound of 4, like a stripe.

**Tests.** `control/test_five_holders_down_stop_the_next_leader.py`, `LargeControlRecoveryTest`.

## A drain below 15 machines never ended

An independent test of that fix drained 3 of 17 machines. A draining disk stayed the 15th holder, so its drain did not end. The number of holders is now limited to the
candidate machines that do not drain, with a minimum of 12 (`membership/test_drain_below_15_machines_never_ends.py`).
