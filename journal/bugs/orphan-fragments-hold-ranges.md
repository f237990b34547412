# Fragments that deletes had missed kept later rebuilds from ending

**Found by** an independent test of the core.

**Symptom.** After drains under load, each disk failure left held ranges. After the third, health stayed `degraded`, and the first disk could not be removed.

**Cause.** A delete can miss the new target of a move. A rebuild cannot tell that fragment from lost data, so it holds the range, and the next sweep record was due only after 2 hours.

**Fix.** Repair now [passes such a chunk to its owner](undecodable-chunk-at-health-ok.md). After that audit the owner publishes an urgent sweep record, which deletes the garbage.

Counting every delete during a move as missed was rejected: all nodes would scan their fragments throughout each rebuild.

**Cost.** One scan of the volume's index and of the nodes' fragments per audit.

**Failed attempt.** The first fix asked the owner only with at most 2 disks unreachable, so with 3 the range stayed held until the routine sweep. The owner is now always asked.

**Tests.** `test_orphan_fragments_keep_a_rebuilt_cluster_degraded.py`, `OrphanFragmentTest`. The latter fails if the owner is not asked. It passes without the rule for
the sweep record, because a record also follows an audit that the publisher happens to observe.
