# What a restarted disk may have lost

## The problem

A disk's generation shows a rollback only if it spans several seconds. A copy taken just before a few large writes came back as
whole. Its chunks stayed at 11 fragments with health `ok` until the scrub, up to 14 days later. `strew verify` found them and told nobody.

## Options

The costs are estimates for 2,400 disks with 4,800 ranges and 16 million fragments each.

| Option | Verdict |
|---|---|
| Treat each restart as a rollback | One node's restart runs 57,600 tasks that list 2.3 billion fragments over the network. After a power loss every range counts 12 lost fragments, which also cancels the grace period of silent disks. |
| Reconcile only recent chunks | Nobody knows which are recent. While controllers are down, a copy of any age passes. |
| Writers remember what they sent to each disk | They die in the same power loss. |
| Compare a digest of chunk IDs per range | Chosen. About 25 bytes per range and member cross the network, and an intact range gets no task. It needs no clock, so the copy's age is irrelevant. |

The digest is computed by a scan of the catalog in memory, so a restarted disk costs 12 catalogs' worth of scanning, spread over the cluster.
Keeping digests incrementally would avoid that, but nodes do not know the ranges' bounds.

A difference can be garbage or a write in flight. Counting each as a lost fragment would make one leftover fragment look like 11
losses after a power loss. So it only requests a check, unless 8 members hold more bytes than the restarted one.

A chunk can be acknowledged by the disk before its rollback, and reach the other disks after the comparison. A second pass after
30 s covers that. A gateway that is paused for longer in the middle of one chunk still leaves it to the scrub.

## Scrubs that were skipped

A failed scrub task dropped its range until the next pass. The same happened in four more ways: the range had a repair item, a
rebalance took it, a disk was silent during the task, or the leader changed after the cursor was stored. Retrying in the repair
queue would fix only the first, and tasks that always fail would hold all scrub slots. The scheduler instead keeps each range
pending until a task has verified it, and stores that set with the cursor.
