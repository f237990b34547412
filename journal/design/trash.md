# The trash, and deletion with clones

## Problem

`strew volume delete precious` destroyed a detached volume and its snapshots in 120 ms, without a prompt, and nothing could undo it. The opposite case was refused:
a volume or snapshot with clones could not be deleted, although Cinder deletes in any order.

## Where a deleted volume lives

Only the last option was built. The others were rejected on paper.

| Option | Verdict |
|---|---|
| Move its root to a table of its own | That needs a release, which flushes, and a deletion must work on a full cluster and with 8 machines. Sweep, the loss list, the verifier and undecided journals would each need a second kind of volume. |
| Delay sweep, and bring the erased record back | The owner drops the volume's journal records, so its last writes would be lost. |
| **Keep the record, under a name that nothing resolves** | Takeovers, GC, sweep, repair, the loss audit and recovery do not know that it is deleted. The price is the owner's memory for its index, as for any idle volume. |

A deletion is a fence, so the existing `DeletionTable` and its confirmation apply. A restoration is one more fence, and a change of settings that the owner confirms.
The restored volume therefore has a new URI. Keeping the old one would let a client that was excluded by `--force`, or had timed out, reconnect to it.

Three gaps appeared because a deleted volume now has later owners:

| Gap | Rule |
|---|---|
| The export name after a fence can be guessed, and an owner answers from its own record in a control outage. An owner whose attach is in flight gets only the fence, not the record. | The fence itself says that it is a deletion: `deletion_fence_count`. Both counts only rise, so messages can arrive in any order. |
| A recoverer confirmed a deletion at once, because its adoption would fail. Now the adoption succeeds, and a write that waited for it would be acknowledged. | A gateway first waits for the requests of the fenced sessions, at any epoch. It does not wait for its journal, which needs a write quorum. |
| A snapshot's export read on until sweep took its chunks | It ends when it sees another `deletion_fence_count`. |

## The clock

| Option | Verdict |
|---|---|
| The wall clock | One wrong clock on a leader would empty the trash. After an outage of a day it would be purged before an operator could act. |
| A timer in each term | Frequent elections would keep entries for ever. |
| **The ticks of serving leaders, stored once a minute** | Every error prolongs the retention. An empty trash costs no write. |

## Space

Purging when a gateway reports a full cluster is the latest moment. Writes wait for up to 20 s, which is enough only if sweep is prompt, and it was not: a node
pulled deletions every 5 s, and paused for 100 times its last scan, up to 5 minutes. The leader would then have purged entry after entry for one shortage. So a
node with a nearly full disk pulls every second and never pauses, and the leader purges again only after usage has not fallen for 6 s.

An earlier threshold, such as 5% free, would spare GC work. It was rejected because an ordinary rebuild can cross it, and would then destroy entries although no
write is at risk. The first version purged once clients had used half of the write headroom, which a rebuild does not cross. On small disks GC does: random overwrites
at 74% of the usable space purged an entry within seconds. Now writes must have stopped. That version also purged a golden image whose clones kept all of its data.

## Deletion with clones

| Option | Verdict |
|---|---|
| Flatten the clones first | It copies the image for each clone, takes minutes, and fails on a full cluster. |
| Rename the snapshot | Each clone names it, and 10,000 clones do not fit one transaction. |
| **Mark it as deleted, and give a later snapshot of that name the next `generation`** | Stored clones have generation 0, so nothing is migrated. |

A record is erased before the snapshot that it needs, so each prefix of a cascade is a valid state, and a new leader completes it.

## Cloning a volume itself

Cinder's image cache clones one volume for every boot. With a snapshot, a clone and a deletion for each, the owner would scan one index for each clone, and the
roots would reach their 500 KiB. So a clone of a volume reuses the newest hidden snapshot while the volume is unchanged.

Comparing roots is enough only for a detached volume: each capture writes the index changes since the last checkpoint as a new run. So the owner reports a content version, which is its next write
token if no write is in progress. It is random in each attachment, so a takeover or a rollback costs one more hidden snapshot at most.

## Left open

- A purged volume with clones keeps its last content too, not only its cloned snapshots. Dropping it needs a release, or an owner that truncates a volume.
- A rollback still discards the replaced content.
