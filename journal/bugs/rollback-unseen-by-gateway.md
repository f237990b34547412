# A rollback that a gateway did not see left 11 fragments at health `ok`

**Found by** an independent test of storage. The second case was suspected in [restart-check.md](../design/restart-check.md).

**Symptom.** A disk returned as a recent copy while the gateway could not reach its node, or was paused in a flush. Health was `ok`, and 4 failures made an acknowledged write unreadable.

| Stripe | Cause | Fix |
|---|---|---|
| Journal batch | The gateway learned of a restart only from that node's lease reply. | The cluster view has each disk's start ID. Heartbeats state the ID under which a disk got its needed slices, and the controller counts a mismatch as a lost slice. |
| Chunk | The restart check assumed that a write ends within 30 s. A flush may take 60 s, and a paused one any time. | The check starts 1 s after the restart. A write that takes longer requests its own check, unless a fresh view shows no restart of its disks. |

The simulation test still saw a moment of `ok`: the gateway carried the batch forward into one with 11 slices, which was too young to count. Such batches now count at once.

**Cost.** Health is `degraded` for 1 s more after a node's restart.

**Tests.** `test_disk_copy_behind_a_partition_leaves_11_slices_at_health_ok.py`, `test_paused_flush_leaves_11_fragments_at_health_ok.py`, `RedundancyTest.*Rollback*`.
