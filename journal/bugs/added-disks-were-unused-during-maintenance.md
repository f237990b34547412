# Added disks left a cluster full while a machine was down

**Found by** an independent test of full clusters.

**Symptom.** One of 14 machines was stopped for maintenance, and the cluster filled. After a disk was added to each of the others, writes still failed with ENOSPC at 35% used.

**Cause.** Only a rebalance puts new disks into ranges, and none ran while a disk was silent.

**Fix.** If one disk is full and another is silent, one partial round runs after each change of membership. It moves only ranges whose disks all answer. The disks stay unsettled, so the complete round follows the machine's return.

**Cost.** Some fragments may move twice.

**A second machine.** An independent test of this fix stopped a second machine for 10 s just after the disks were added. Writes still failed 40 s after its return.
The partial round had found no reachable range and was not repeated. Now the return of a silent disk permits another one. The test is `test_partial_rebalance_is_not_repeated_after_a_machine_returns.py`.

**What remains.** If every range has a fragment on a silent machine, as with exactly 12 machines, nothing moves.

**Test.** `test_added_disks_leave_a_cluster_full_during_maintenance.py`. It passed 8 of 8 runs, as did a variant that stops the machine after the fill.
