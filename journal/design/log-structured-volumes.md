# Log-structured against in-place volumes

## Problem

The load is 75% writes, most of them under 16 KiB, on a code whose stripe is 4 MiB wide. A write must be durable on 10 of
12 machines, and p99 must stay under 10 ms while a disk is slow or being rebuilt.

## Options

The costs are counted, not measured, for one 4 KiB write. The peers' figures were measured before this project began, with
16 storage processes on 14 cores.

| Option | Serial round trips | Disk reads | Disk writes | On one slow disk |
|---|---|---|---|---|
| In place, parity delta | 2, plus a commit phase against the write hole | 1 to 5 | 5, twice | stalls: the old data and all 4 parities are needed |
| In place, read and re-encode the stripe unit | 2, plus a commit phase | 7 | 5 to 12, twice | stalls |
| Replicated journal, coded later | 1 | 0 | 5 full copies for the same tolerance, then 1.5 | fine |
| Coded journal, coded chunks (chosen) | 1 | 0 | 12 slices shared by the whole batch, then 1.5 | fine: 10 of 12 |

Ceph 16.2 and Vitastor 3.2 update in place. They reached 1,800 and 10,157 random 4 KiB writes per second, and stalled clients
for 20 s and 12.5 s when one process paused for 20 s. An in-place write also touches only 5 disks, so "10 of 12 durable" would
have to be argued from versions of untouched fragments.

The log's price is an index and GC. Its second gain decided the matter: chunks never change, so repair needs no lock against
writers, and a code with sub-chunks becomes possible.

## Ordering: no per-write sequence numbers

The first design gave every write a sequence number that flush, carry-forward and GC preserve, with the highest winning. That
costs 8 bytes per extent, makes replay read the index before each update, and needs a rule for dropping old numbers.

What was built instead relies on the journal being a prefix log. Every record is an unconditional assignment. An internal
rewrite decides, at the moment that it submits its record, which blocks are still its to move: those that have not changed in the
applied state, and that no pending record changes. If its record survives a crash, so does every record that it gave way to.
Replay is then a plain loop.

One record type was not enough. GC's record must not remove a newer block from the memtable, and flush's record must. Having GC
skip memtable blocks would have let one hot block keep a victim alive for ever, so there are two types.

The same prefix rule makes 512-byte writes lock-free: a partial write merges with the latest *submitted* content of its block.

Applying records at submission, and making reads wait for the acknowledgement, would have removed the pending list. It was
rejected because with 3 machines down a stuck write would then block reads of its address.

## When to flush

Flushing whenever a memtable reaches 4 MiB is simple, but it writes hot blocks again and again. The journal's length already
bounds memory, so blocks stay until they reach its tail, and a flush takes the *oldest* blocks. A block that is overwritten gets
a new position and never leaves the memtable.
