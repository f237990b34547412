# Deleting a snapshot took more space than it freed

**Found by** an independent test of snapshots. Beside 99 snapshots, a deletion that should free 27 MiB raised the used space from 1,584 to 1,821 MiB. On a full cluster with 30 snapshots,
every compaction filled the GC reserve and was discarded, so writes never resumed.

**Cause.** A compaction merged each affected snapshot's base, runs and moves into a private base, and wrote all of them before one commit. The saving was charged for one index.

**Fix.**

- Each distinct base and run is rewritten once, by itself, and every snapshot that shared it gets the result. A flatten or a loss still merges, because no hidden extent may then refer to a victim.
- Distinct bases can share segments. Each distinct segment is rewritten once too, within its own bounds. For the other bases the merge only counts its references.
- On a full cluster the roots are committed in steps, whenever the new indexes are as large as the copied data. The ordinary scan of the snapshots then deletes the old ones, so there is no new path that deletes.

**Wrong guess.** The first test of the steps passed without a step. It trimmed holes between its snapshots, and then rewrote the same 64 blocks, and neither makes a merge due. So all snapshots had one base.

**What an independent test of the fix found.**

- Deleting another snapshot between two steps ended the pass, and left both copies in the GC reserve. Two such deletions blocked all later passes. A pass that has committed a step now goes on with the new listing.
- A victim with an accepted loss failed every pass, while the rewrite of that loss waited for space. Damaged chunks are no longer victims.
- The first version gave each base its own copy of a shared segment, and skipped a pass whose copies would take over half of the garbage. With 40 such bases, a full cluster then stayed read-only.

With 24 snapshots, the simulator's test of the steps frees its space without them too, and only counts them. With 44 it needed weaker limits, and then met the open case, so it has 24 again.
`RandomFullClusterTest` twice measured more space after a deletion, 144 and 192 KiB. In the second run the deletion had made the cluster writable, so 8 blocks of earlier writes were flushed
from the journal, with an index run. The test now subtracts such a flush.

**Cost.** A compaction no longer merges a snapshot's runs. Each step scans all snapshots.

**Open.** A crash after the first commit leaves the moved blocks stored twice until one group of snapshots is deleted. The next owner would have to resume the pass from a stored list of its moves.
That gives new references to chunks of an earlier epoch, which sweep assumes never happens, so it was not built. `CrashInACompactionLeavesOneCopyOfEachBlock` is expected to fail.

**Tests:** `FullClusterTest`, `test_snapshot_deletion_increases_used_space.py`, `test_full_cluster_with_30_snapshots_never_frees_garbage.py`,
`test_shared_segments_keep_a_full_cluster_read_only.py`.
