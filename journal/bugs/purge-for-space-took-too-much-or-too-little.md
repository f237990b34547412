# The purge for space took too much, too little, or came too late

**Found by** independent model-run tests of the change that made it a last resort.

| How it showed | Cause | Fix |
|---|---|---|
| 20 of 20 entries were purged where 13 sufficed. | The second step doubled a first one that the waiting bytes had sized. | Each step is the larger of the doubling 1% and a multiple of what waits now. |
| Once, 3 of 424 writes got ENOSPC. Other runs had waits of 17 to 19 s of 20. | The gateway that first learns of the freed space fills it, and the other's writes go on waiting. The next step came only after 6 to 10 s, which are meant for a slow sweep. | Once clients have written three quarters of the purged data, the next step may follow after 2 s. The multiple doubles, from 2 to at most 16, while a write has waited through the previous step. |
| Writes failed although a template's old snapshot held a fifth of the cluster. | The leader knew only `snapshot_bytes`, and had to assume that the cloned snapshot held all of it. | The owner reports the snapshot-only blocks in chunks that no cloned snapshot refers to. |

**A wrong guess.** Faster steps with a constant multiple did not help: with 2 clients at depth 12, the longest wait of 4 runs was 11 to 16 s, against 7 to 17 s before, because a write lost two steps in a row.
With the doubling multiple it was 6 to 12 s in 9 runs, on a shared and overloaded host. No run had an ENOSPC, before or after.

**The count carries its `snapshot_revision`.** A snapshot of a detached volume can be cloned after the last count, and the purge would then free nothing. With another revision, or from an owner of an earlier release,
the leader uses the former lower bound. Both fields are harmless to a peer that ignores them. An exact count could justify the loss of a template for one block, so it must reach one chunk.

**Left open.** Gateways share no queue for freed space, so a write can lose several steps in a row. A template whose snapshots or clones changed while it was detached has only the lower bound, until a gateway attaches it.

**Tests.** `TrashApiTest.SecondPurgeStep*`, `PurgeStepDoubles*`, `NextPurgeStep*` and `ShortageIgnoresSnapshotBytes*`, and `ClonedEntryTest`.
