# A recovery rehearsal replaced production's control state

**Found by** independent model-run tests, in two forms. Both ended with health `ok` and production's volumes deleted.

| Trigger | What happened |
|---|---|
| A rehearsal on copied disks, with the same key, could reach production, and one copy was not running. | Its leader wrote its log to the original of that copy. Production's leader stopped and demanded `strew recover`, which took that one holder's state. |
| A disk of an earlier rehearsal was given to `strew disk add`. | Its control version stopped the leader before the disk was refused as a copy. `strew recover` then took its state. |

**Cause.** A later epoch was taken as a descendant of every earlier state. A copy's recovery starts a later epoch too, while the original continues.

**Fix.** Each step of the two chains is closed by itself.

| Step | Rule |
|---|---|
| The copy contacts the original | A recovery lists the machines and journals that did not report from their recorded addresses. The next leader clears those until their next heartbeat. |
| A holder accepts the copy's leader | It refuses a writer of another history while its own leader appends. |
| A copied disk stops the leader | Nodes report a version for each disk, and `CopyFilter` runs before the version check. An added device with a later version is refused even if its UUID is unknown. |
| `recover` prefers the copy | The state has a lineage. `check_single_history` refuses, also with `--force`, and names both histories. |

The first rule matters beyond the log. By reading, the copy's gateway would also have fenced lanes and deleted fragments on the original node, and forwarded its clients' writes to the original gateway.

## Options that were dropped

| Option | Why |
|---|---|
| Only the holder's rule | The copy's leader retries every 100 ms, and wins at production's next change of leader. |
| Refuse whenever one copy has not led to the newest | A holder that was down in a real recovery may have a later version that was never acknowledged. It would block the next recovery. |
| Require a read quorum of copies that have led to the newest | It passes if production was stopped since the copy was made: the rehearsal then lacks nothing, and has deletions of its own. The fences tell, since a real recovery has fenced a read quorum. |
| Clear the addresses in the recovered records | A forced recovery from etcd must stay one transaction, or a crash destroys the only state. |
| `recover --new-cluster-id` | It protects only an operator who knows of it, and needs nodes that change their ID and data keys that are wrapped again. A new `cluster.key` already separates the two completely, and the manual uses that. |

The lineage needs no cluster version. An older leader keeps the key and sends no lineage, and an unknown ancestry counts as before. The rule about fences needs none.

**Cost.**

- A node that is cut off from the controllers during a recovery is not used by gateways until its next heartbeat.
- A holder's answer has the versions of its own disk and of the node's registered disks, and no longer those of disks that still await their registration. The heartbeat has all of them.
- Each record of the control log grows by about 40 bytes for each of the last 16 recoveries.
- A rehearsal's disk that a node starts with, and whose original is not present, still stops the leader: that is exactly how an old etcd looks. `recover` then names both histories.

The rules of the quorums are unchanged, and the new ones only refuse. So `tests/model/control_log.pml` is unchanged; it has no copies of disks.

**Tests:** `ClusterCopyTest`, `WriterOfAnotherHistoryIsRefusedWhileTheLeaderAppends`, and `test_rehearsal_as_in_the_manual_opens_the_copied_data_and_leaves_production_alone`.
