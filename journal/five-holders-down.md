# Open: five holders down stop the next leader

**Found by** a review of changed tests, and reproduced by an independent test of the control plane.

**Symptom.** With 5 of the 12 holders down, a new leader changes and repairs nothing, in a cluster of any size. Starting one of
them, or `recover --force`, ends that.

**Cause.** A change is acknowledged by 5 holders. The other 7 and etcd look the same whether etcd is current or has lost a change
that only those 5 have; `SevenHoldersThatAreAsOldAsEtcdProveNothing` builds the second case.

**Rejected and remaining.** No rule for the new leader can tell the two apart. Larger quorums or more holders would move the
limit, and need a migration of the stored logs. That was not built.

**Tests.** `defects/test_five_holders_down_stop_the_next_leader.py`, expected to fail.
