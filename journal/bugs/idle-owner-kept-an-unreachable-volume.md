# An idle owner kept a volume that its client's gateway could not reach

**Found by** an independent test of clients. After a migration, a partition between only the two gateways failed every request of the volume.

**Cause.** Only a forwarded request started a handoff, and the controller saw a healthy owner.

**Fix.** The gateway's next lookup names the owner that did not answer, and the leader asks that owner for a handoff, as it does before a rollback. The owner declines while it has requests of its own clients.

**Limit.** Two clients that use one volume at the same time, through gateways that cannot reach each other, are not both served: a volume has one owner.

**Test:** `test_idle_owner_cut_off_from_gateways_keeps_its_volume.py`. It was an expected failure before.
