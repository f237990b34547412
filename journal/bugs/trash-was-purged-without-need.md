# The trash was purged although nothing needed its space

**Found by** independent model-run tests of 0.3.0.

| Trigger | Cause | Fix |
|---|---|---|
| One tenant overwrites at 85% usage. | One gateway's prediction of a full cluster for 1 s was enough, with or without a waiting write, and however much garbage GC could free. | A purge needs a write that has waited for half of its timeout, or for 15% of it if the leader's figures show full disks and under 2% garbage. The growing tenant's entries go first. |
| A node pauses for 4 s while a rebuild waits for space. | The silent disk counted as a stripe's third lost fragment, for the purge and for taking the clients' headroom. | No silent disk counts for a purge, and no briefly silent one for the headroom. |
| A drain within 1% of its limit, or lower weights for some disks | The drain's check left a margin only with a rack limit, and a weight had no check, so the moves filled the other disks. | Both keep the write margin. A weight is judged by the share that each disk would get. |
| The purge frees nothing. | `snapshot_bytes` includes the blocks of cloned snapshots, which stay. Empty entries were purged too. | An entry with clones goes only if `snapshot_bytes` exceeds the whole size of its cloned snapshots. |
| All nodes are down, and the cluster has one controller. | The trash's clock ran in a term that could commit nothing. Only a leader with standbys resigns. | It stops without a quorum of holders. |

**Why half of the timeout, and not most of it.** After a purge, the nodes pull the deletion within 5 s, and a second step follows after 6 to 10 s. With 15 of 20 s, the write would fail although its space had been bought with an entry.

**Why a lower bound for cloned entries.** The exact figure needs a new report from the owner. The bound may keep an entry whose purge would help, so that writes fail until an operator purges it, which is the recoverable mistake.
A review showed that an ordinary template has that shape: an old snapshot with 89 MiB of its own, and a newer, cloned one that equals the last content. [The owner now reports the figure](purge-for-space-took-too-much-or-too-little.md). Purging once a write has failed would bring back the purge that frees nothing.

**A wrong guess.** The first version failed `WritesGetTheSpaceOfOneEntryAtATimeOldestFirst`: the simulated gateways time out after 8 s, and the controller assumed 20. A hypervisor can have its own
`strew.toml` too, so a write that has failed on a full cluster counts as well.

The first test of the pause also lasted 20 s, which is beyond the simulator's grace period of 12 s, so the disk failed and the purge was right. It passed only until another change moved the trace.
Reading that log showed that a fragment which repair had begun to replace counted as lost although its disk was only silent.

**A regression** that a review found: with the first purge 3 s later, three doublings from 1% no longer fitted into the timeout, and 24 queued writes of 1 MiB failed on a cluster of 448 MiB. Gateways now report the bytes that wait, and the first step covers them.

**Two checks of the same kind,** found with these: a drain that itself ended the rack limit skipped the check of that limit, and `machine maintain` and `rack maintain` skipped the stop check
when they were repeated. A repetition is now exempt only once the machines have stopped.

**Tests.** `TrashApiTest.Shortage*`, `TrashSpaceTest`, `test_stop_and_drain_checks.py`, `test_trash_expires_in_an_outage_with_one_controller.py`.
