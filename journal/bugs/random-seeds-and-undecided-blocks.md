# Random seeds rarely find the bugs of undecided blocks

Four fixed bugs were put back together: [the undone overwrite](takeover-undid-an-overwrite-of-an-undecided-block.md), [the ignored rewrite](resolved-write-was-ignored-as-a-rewrite.md),
[the copied root](snapshot-copied-undecided-blocks.md) and [the released journal](tentative-trim-deleted-a-needed-journal.md). `scripts/plant_bugs.py` has each of them.

Every third seed now stops two groups of nodes in turn, so that the batches of each round are undecided in the next. Of 52 seeds, 50 of them such, 32 had undecided takeovers, 466 in all.

| Fault mix | Seeds that fail with the four bugs |
|---|---|
| The alternating outages | 1 of 40, with a stale read |
| Also a scan without writes after each series, and snapshots of detached volumes (not kept) | 1 of 40, with a read that is not linearizable |

Both seeds pass without the bugs. Both also pass with the first, the second or the fourth bug alone, although the first two change their traces. The third was not run alone.
So it is **not shown** that the seeds of `strew_simulate` find each bug.

## A smaller scenario

The 47 directed simulations of takeovers also passed with the first, the second or the fourth bug. Only `UndecidedHistoryTest`, which has no cluster, found them.
Each bug needs 3 to 5 particular steps on one block, and a workload that keeps overwriting its blocks hides the result.

`OutageHistoryTest` therefore runs a whole simulated cluster with 4 blocks, and with 3 of 13 nodes down in every takeover. `RandomOutageHistoryTest` draws 8 rounds of
the same steps. Each bug was put back alone:

| Bug | Directed simulation that fails | Failing seeds, of 20 with the mix of steps that favors it |
|---|---|---|
| The undone overwrite | `FlushedOverwriteOfAnUndecidedBlockSurvivesATakeover` | 4 |
| The ignored rewrite | `ResolvedCarryForwardSurvivesATakeover` | 0 |
| The released journal | `DiscardedTrimLeavesTheJournalOfAnUndecidedBlock` | 3 |
| The copied root | `DetachedVolumeGetsNoSnapshotBeforeTheDecision` | The scenario has no snapshots. |

With one mix of steps for all seeds, 30 seeds found none of the bugs. Without the bugs, 100 seeds pass, and CI runs 9.
