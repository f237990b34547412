# A rebuild that cannot fit

## Problem

One of 7 racks was lost at 87% usage. After the grace period, repair filled the other 12 machines down to its own reserve, which is below that of clients. Every write then
failed, although the manual promises that a rack's loss stops none. The rebuild could not complete, so the worst stripe tolerated no more failures than before.

The node already let repair wait for GC, but only for stripes with one lost fragment, and only while deletes arrived. With no garbage, it gave up after 3 s by design.

## Options

| Option | Verdict |
|---|---|
| Raise the reserve of the repair classes on the node | Rejected on paper: a full cluster could no longer replace a corrupt fragment in place, or complete a write that a node had missed. Neither needs a target, and both need the reserve. |
| Do not start a rebuild that cannot fit | Rejected on paper: each repaired stripe lowers the risk, and GC often frees the rest, as in `SpaceTest` |
| **The planner leaves the clients' headroom** | Chosen. Moves get targets only above it, and are planned again as space is freed. |

The first version had only one exception, for stripes with 3 lost fragments. That was wrong for large clusters: 1% of 2,400 disks is the data of 24, so the reserve of a completely full
cluster holds the whole rebuild of a dead disk, and that version would have left it degraded to protect writes that were refused anyway. So the reserve is also used when clients
have filled half of the headroom and the whole rebuild fits. Without "fits", a moment of garbage would have let an endless rebuild take the headroom for good.

## The first version was not enough

It left a fixed headroom of free bytes. With 14 machines of 192 MiB, 0 of 491 small overwrites failed in one run, at 95% used. Two failures remained.

**Sustained overwrites.** Each new plan took what GC had freed, so garbage turned into rebuilt fragments until GC had nothing to collect. With one client writing 128 KiB at 80% usage,
one run got ENOSPC after 458 writes, and another fell to about 11 writes/s. At 82%, ENOSPC came after 815. With the rack down but not rebuilt, 5,000 and 2,700 writes had no error.

**Small overwrites, under load only.** With the whole cluster on one core, that test failed in 4 of 6 runs. A log of each plan's inputs showed three steps:

1. A plan was made after moves were committed and before the targets had reported their usage, so it assigned the same space again. One disk received 16,351 KiB of a budget of 12,632,
   and in another run 9 of 12 disks exceeded theirs, by up to 2.7 MiB. The headroom is 3.2 MiB.
2. Journals and garbage took another 1 MiB.
3. The cluster then looked full, and a later batch of 804 KiB "fitted", so the exception opened the reserve of repair as well.

The guess had been the timed pass of `wait_for_collection`. It only lets through what a plan has assigned, and is unchanged.

## The budget by slack

| Change | Why |
|---|---|
| A plan leaves **slack**, which is free space plus garbage: 5% of a disk beside the headroom | Overwrites and GC do not change it, so GC no longer feeds the rebuild. GC collects no chunk with less than 5% of garbage. |
| Of less slack, a rebuild takes a third. The stored bytes of the current rebuild give the slack at its start. | A fixed 5% would leave a dead disk of a 93% full cluster unrepaired, although it needs 0.04% of 2,400 disks. |
| The commits of the last 3 s count as used | Step 1. A disk without a report for 2 s is no target. |
| The exception needs a cluster that live data had filled before the rebuild | Step 3. Deleting it was rejected for the reason above: it protects no write. |

Gateways report each volume's garbage. `stored_bytes - live_bytes` does not give it, because a clone's live bytes include its parent's blocks. With garbage taken as 0,
a rebuild would have stopped at half of the free space that GC keeps, however much garbage there was.

Together, on the same core, the test with small overwrites passed in 4 of 4 runs, and that with 3,000 large ones in 3 of 3, in about 50 s with its set-up.
The changes were not measured one by one on real processes. `RebuildThatCannotFitLeavesSlackForOverwrites` has a case for each of the first two, with late reports.

## Limits

- A rebuild that would fit only by leaving less slack now waits, with 1 or 2 fragments lost. The manual therefore asks for 12% of spare space instead of 5%.
- Clients that add data while a plan runs can still fill a target, and repair then continues into its reserve.
- One fraction of garbage is assumed for all disks. A clone's overwrites of an inherited chunk count as garbage until it has left that chunk or is scanned again.
- The notice compares sums. It ignores that a stripe needs 12 distinct machines, so it can miss a shortage among machines of unequal size.
