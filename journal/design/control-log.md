# The control state on the nodes

## Problem

etcd held the only copy of the placement map and of the volumes' roots. Three experiments on 0.1.0 broke the promise that data with 8 fragments is never lost.

| Experiment | Result |
|---|---|
| Erase etcd, or restore a backup | No volume opened again. |
| Start controllers on an empty or an old etcd under load | Both gateways logged `journal_fenced`. The leader answered "no such journal" to their heartbeats, which were exempt from the wait for 5 machines. |
| Delete one volume's key, and restart the controllers | Used space fell from over 48 MiB to 768 KiB within 12 s. An absent key meant a deleted volume. |

Reading the code found two more: a leader on an empty etcd sent gateways its own disk table, and gave its new cluster ID to any erased machine, which the real cluster would then refuse.

## Decisions

Only the chosen options were built. [The format page](../../docs/formats/control-state.md) has the rules.

| Question | Chosen | Rejected |
|---|---|---|
| Where does the copy live? | Segments from the data area of 12 disks | A volume of its own needs the map to be found. A fixed area cannot be added to formatted disks, and the state ranges from kilobytes to gigabytes. The node's root file system is not one of "the disks". |
| Keep etcd? | Yes | The holders are nearly a consensus group, but they cannot elect a leader before they are chosen, and every existing cluster has its state in etcd. |
| How is a lost key told from a delete? | One digest of all keys, in the leader key | A list of deleted volume IDs fixes volumes only. A lost journal key retires its lanes, and a lost disk key reuses an ID. |
| What is sent? | The current values of the changed keys, one append in flight per holder | A log entry per version makes a slow holder replay every version. Here a holder that is behind pays one append. |
| How does a new leader catch up a holder? | etcd keeps the changed keys of the last 128 versions | A whole checkpoint after each failover in mid-commit. etcd's revisions do not show deletes. |
| Who compacts? | The leader sends a checkpoint in pages within the same appends, to two holders at a time | Compaction on the node needs the state in every holder's memory. Instead the leader keeps one serialized copy. |
| How many holders must a new leader hear? | 8 | 5, as before. Seven holders that were down since a backup would then confirm that backup. The cost is that a failover with 5 holders down waits for them, or for `recover --force`. |
| How do holders change? | Both quorums, for one version | Swapping one member at a time is unsafe, because the quorums overlap in exactly one holder. |
| Where is the epoch? | In the leading digits of terms and versions | A field in every message, cursor and superblock. |
| Recover automatically? | No | An empty etcd may be a wrong endpoint, beside a working cluster that the recovery would fence. |
| Exit on an outdated etcd? | No | Only the controllers' addresses are configured, so only they can find the nodes. |

## The model

`tests/model/control_log.pml` scales 12, 5 and 8 down to 4, 2 and 3. Its five configurations have 0.6 to 6.5 million states. Each of seven weakened rules has a counterexample.
It leaves out the check of 5 machines' versions, which applies only without a quorum of copies, and `--force`.

The first search failed. That model let an erased holder take appends again, so it forgot its fence and could complete an old leader's quorum. A really erased disk has a new UUID,
but one that is rolled back, or deletes a damaged log, does behave like that. So "8 answers" is not the whole rule: each such disk costs one more answer. Recovery already waited for every running holder.
A new leader did not, and now waits up to 200 ms for the rest.

## Measurements

On a 32-core VM with a load average of 55 to 85 from other builds, with disks and etcd on tmpfs. Times are rough; the new binary has other changes too.

| Case | 0.1.0 | New |
|---|---|---|
| Creating a volume, median of 200, three runs | 8.5, 8.0, 4.4 ms | 8.9, 6.7, 8.6 ms |
| The fastest of those 200 | 4.2, 5.1, 2.9 ms | 5.9, 4.6, 5.3 ms |
| Rebuild of one of 28 disks with 256 MiB of data, a holder in the new code | 0.22, 0.18, 0.14 s | 0.32, 0.57, 0.15 s |
| From that failure's detection to 12 copies again | | 12, 15, 58 ms |
| 4,096 volume records of 35 KiB: restart of the controllers to the first answer | 4.0 to 7.4 s | 3.7 to 5.2 s |
| Growth of etcd's peak memory during that load | 624, 813 MiB | 64, 69 MiB |
| The leader's peak memory | 403 to 413 MiB | 325 to 339 MiB |
| First start after the upgrade, to health `ok` with 12 copies | | 10.9, 11.7 s |
| `strew recover` into an empty etcd | | 23, 30 s |
| Space on each holder | | 456 MiB |

etcd limits a page only by its count. A count that is safe for values of 1 MiB would need thousands of requests, so the count follows the largest recent value, and an oversized response is abandoned.

## Wrong guesses

- A state whose holders had all lost their copy was refused, because they might all have been replaced. An existing test replaces one disk of every machine, and stopped for ever. The nodes' versions decide that case.
- `strew recover` first trusted a leader that was serving. Such a leader has not read etcd since its election, so the command now makes it read again.
- The log's space was first part of `used_bytes` in the API, which scripts compare with the data that they wrote.
- A leader without a quorum resigned after 10 s. With a state that takes longer than that to copy, each successor would have started again. Appends now count as progress.

## A key that was lost before the upgrade

Format 1 has no digest, so the first leader of format 2 computed one over whatever etcd held, and a missing volume key was a deletion again.

| Option | Verdict |
|---|---|
| Keep the chunks of every ID that has no record | The volume's root and recent writes are in a journal, which is deleted once no record names it. The chunks would be useless. |
| Ask the nodes whether the ID has fragments | A volume can be in a journal only, and a deleted one has fragments until the next sweep. |
| **Count** | 0.1.0 stored the request IDs of its last 256 deletions. With more absent volumes than those, the leader changes nothing until the key is back or `recover --force` accepts the state. A cluster with over 256 deletions needs that command once. |

## A recovery that is paused before its fence

The election check and the fence are two steps. A controller that was paused between them stored a new epoch on the holders of the next leader, which
then refused its current etcd. No check before the fence can close that, so the fence names the writer that the first pass saw, and a holder with another
one refuses it. A holder that the next leader has not reached yet still accepts it, and `strew recover` must then be repeated.
