# Takeover, lanes and forwarding

## How a recovered volume gets a new owner

| Option | Needs chunk space | Work per cold volume | Read-only takeover |
|---|---|---|---|
| Flush every volume, store its root in etcd | yes, so it fails on a full cluster | a short chunk and a checkpoint: 24 fragments | a separate path |
| Carry the volume into the recoverer's journal, then swap its owner (chosen) | no | a few records in a shared batch | the same path, stopped early |

Carrying forward also rewrites every kept batch at full width, so there is no separate step for batches with 8 or 9 slices.

## Undecided journals

With 3 or 4 machines down and a crash in mid-write, a batch can have 6 or 7 visible slices and fewer than 3 "absent" answers.
Serving the decodable prefix looked safe, but is not: a batch with exactly 8 slices that was never acknowledged may be dropped by
the next recoverer, after a reader has seen it. Recording a lower bound in etcd would fix that at the cost of another state. The
built rule needs no state: while undecided, replay only what a commit watermark covers, and block the addresses of the rest.

## Opening lanes

An explicit "open" from the controller to 12 disks adds latency to every new journal, and needs retries for disks that are down.
Its purpose is to stop a former owner from recreating a lane that a disk has forgotten. Two monotone facts do the same: a disk's
incarnation, which a rollback advances, and a durable floor below which unknown lanes are retired.

A fixed count of three lanes can deadlock: if all three have been used and none has 10 live disks, nothing can be written, so
nothing can be truncated, so no lane can be replaced. Adding and retiring are therefore separate steps, up to 8 lanes.

## Delayed forwarded writes

A timeout alone cannot stop a dead forwarder's write from landing after its client has reconnected and written again, unless each
reconnect waits for that timeout. Deduplication by (session, sequence) does not help either, because the resend is a new session.
The first rule: a forwarded write carries a token that every new session on the volume invalidates, and a deadline on the owner's
own clock. A live forwarder just fetches the new token. A write with an unknown outcome is never repeated; its connection closes.

The token is fetched before every forwarded write, which costs a second round trip. In return the forwarder keeps no clock
estimate, and a write is never sent to an owner that is already dead, which would have closed a healthy client's connection.
Forwarding lasts about a second before the handoff, so the cost is small.

## Sweep records

Storing each volume's live set in etcd would be about 300 KB per TiB, rewritten often. A sweep record, once true, stays true,
so it needs no durability and no fencing. The leader keeps the records in memory, and owners publish them again to a new leader.

That rule left a client unprotected that continues on a connection that was already open (`bugs.md`). The options:

| Option | Outcome |
|---|---|
| Document the limit | Rejected: multipath would lose acknowledged writes. |
| Invalidate the tokens when the forwarder's connection closes | Not built: a partition or a power loss closes nothing. |
| A write waits for the overlapping forwarded writes that have arrived | Built first. It misses a write that is still in the network. |
| A write revokes all overlapping tokens at once | Not built: a large forwarded write would starve under small local ones. |
| A token names its blocks, and overlapping writes wait for it for up to 500 ms, then revoke it (built) | A dead forwarder fetched its token before it died, so every later write is ordered after it. Writes that do not overlap never wait. |
