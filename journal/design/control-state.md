# How the leader writes to etcd

## Problem

Replies may show only committed state, a transaction that timed out may commit later, and etcd takes at most 128
operations per transaction, so writes must be batched. Each handler should still be short enough to check by reading.

## Options

Only the third was built. The others were rejected on paper.

1. **Commit, then apply to memory.** Reads never wait. But a handler suspends between its check and its update, so it needs
   a lock per object or a second copy of the pending state, and each has its own error path.
2. **etcd leases and its election API.** The lease does not order one leader's own delayed transactions, and the
   simulator would need a model of leases.
3. **Apply to memory, stage, and hold the reply until the commit.** A handler is a plain function. A failed write ends the
   term, whose memory is discarded, so nothing is ever undone. The cost is that a read waits behind staged writes.

Each transaction compares and rewrites the leader key. That one rule gives the election, fencing of a deposed leader,
the order of delayed transactions, and a way to learn an unknown outcome.

Requests whose answer a gateway acts on for good ("not applied", "not found", the volumes of a journal) also force a commit. A
deposed leader would otherwise answer them from old state without noticing. Heartbeats and views do not.

Renewals do not advance the control version. If they did, a rolled-back etcd would catch up by itself at 2.5 versions per second.
For the same reason a node's first heartbeat is compared with the version at the start of the term.

## Measurements

One run each, on a 32-core VM that other builds were using. Simulator figures are CPU time of the whole simulation, so they
include the clients and the etcd model, and exclude etcd's own cost.

| Case | Result |
|---|---|
| Leader crash to next leader, simulator, 100 crashes | 1.68 to 2.09 s, no disk suspect |
| SIGKILL of the leader to an answer of `strew status`, real etcd, 5 kills | 2.16 to 2.35 s |
| SIGSTOP of the leader to an answer of `strew status` | 5.05 s; the new term began sooner, and the client waited for the stopped process |
| SIGKILL of each of 3 etcd members in turn | The term did not change |
| 200,000 volumes: create, load by a new leader, list (26 MB) | 3.5 s, 0.70 s, 0.61 s |
| 1,000 x 12 disks: 10 s of heartbeats, both sides | 3.2 s |
| 1,000 x 12 disks: progress pages, with small counter values | 24 keys, 84 KB |
| 1,000 x 12 disks: status, disk list, opening a journal | 10 ms, 256 ms, 5 ms |

## What was wrong

- Checking the control version on heartbeats alone was not enough. The cluster simulation rolled etcd back, and the new leader
  attached a volume to a second gateway before any heartbeat came. A term now waits for 5 machines.
- The first journal waited for 12 machines to be up, so that its lanes would spread. A cluster that lost a machine before its
  first gateway started could then never serve. A unit test found it. It now waits for the first map.
