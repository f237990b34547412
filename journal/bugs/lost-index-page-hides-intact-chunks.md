# A lost index page hid intact chunks

**Open.** The copies that this entry describes were [reverted](#reverted).

**Found by** the project's own list of limits. Beyond the fault bound, a page of the index base was lost as often as a data block is, and its up to 512 extents returned EIO although most of their chunks were intact.

**Cause.** Runs, directories and segment lists had a copy in each data fragment. The pages had none.

**Fix.** The pages of a base's first 16,777,216 extents have the copies too, and so survive the loss of any 7 fragments. That is every page of a volume of up to 64 GiB, of a TiB in extents of 64 KiB, and
of 16 TiB in extents of 1 MiB. The format is unchanged, since 0.3.0 reads any number of replicated chunks. A segment of an earlier release gets its copies when a merge rewrites it.

After 5 of 16 machines were destroyed, 7 of 48 volumes could not read an intact chunk without the copies, and none with them (one run each, on real processes).

**Cost.** Pages take about 61 bytes per extent instead of 7.6, which is 1.5% of a wholly fragmented volume. The table is from `bench.large_volume`: random 4 KiB writes to such a volume under GC, one run each on a shared host.

| One copy, 8 copies | 2 GiB | 32 GiB |
|---|---|---|
| Index bytes per byte of data chunks | 2.3%, 6.7% | 3.3%, 13.1% |
| Bytes written per client byte, counting 1 for the journal, before coding | 2.76, 2.84 | 3.15, 3.35 |
| Gateway CPU per write, us | 30.9, 30.5 | 32.2, 34.4 |

By calculation, the copies add the most to a base of 16 to 96 million extents: 0.21 bytes per byte that clients write, beside the 2 or more that the journal, the flush and GC write. For a fragmented TiB they add 0.08.
A gateway whose overlays exceed half of `gateway.index_memory` merges sooner, and then pays more.

**What stays open.** The pages beyond that limit have one copy.

| Option | Why not |
|---|---|
| Copies of all pages | A merge of a large base rewrites 96 extents per change. By calculation it would write 1.4 times the clients' bytes for a fragmented TiB, and 4 times at 16 TiB. |
| Copies whenever a merge has enough changes to pay for them | The idle merge of a small overlay would remove them again, so no size would have a guarantee. |
| A 3+5 code across the data fragments, not built | It writes 2.7 times the bytes to survive one more failure than the data, and needs a new format. |
| Each block's address in its fragment, from which a tool rebuilds a page | It cannot tell whether a later trim or a write to a lost chunk has replaced the block, so it could return old data. |

No number of copies removes the case: with all 8 data fragments gone, a page is still lost.

**Tests:** `SegmentedIndexTest.PagesSurviveWithAnyOneDataFragment`, and `test_intact_data_is_readable_after_the_loss_of_an_index_page`.

## A regression

An independent model-run test upgraded a cluster with 90 snapshots of 0.3.0, filled it to 96%, and deleted 12. The usage rose from 553 to 608 MiB, and the cluster stayed read-only, where 0.3.0 fell to 517 MiB.
The compaction rewrote the base of every snapshot with 8 copies, which took 80 MiB to free 35, and used up the reserve first. It now adds no copies to a base that has none, so the snapshots of 0.3.0 never get them.
`SegmentedIndexTest.CompactionSettingsKeepWhetherPagesAreReplicated` covers the choice. No test in the project covers the full cluster, since that script takes 7 minutes. Its rerun ended at 519 MiB, after 30 s of `read_only`.
**Open,** from a review by reading: the first segment decides for the whole base. In a base that an incremental merge has converted only in part, the other segments can lose or gain their copies.

## Reverted

With the copies, `test_garbage_is_freed_after_deletions_between_compaction_steps` failed in 4 of 6 runs, and without them in none of 7. In the first failure, a full cluster with 50 distinct bases made 13 steps for 8,950 blocks, one compaction failed, and 154 MiB of garbage stayed.
A step's new indexes come from the same reserve as its copied blocks, and the copies make them up to 8 times as large. That mechanism was only read in the code.
A cluster that stays full without any fault is worse than a loss beyond 4 faults, so both changes were reverted. They are commits 27dfd2a7 and 13f66b45. A further attempt must first size the reserve, or the steps, by the indexes.
