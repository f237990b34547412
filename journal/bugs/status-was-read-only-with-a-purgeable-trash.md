# Status stayed `read_only` after a deletion on a full cluster

**Found by** one failure of `test_added_disk_finishes_rebuild_that_is_short_of_space` in CI. Health stayed `read_only` for 120 s with 141 MiB in the trash, and advised to delete volumes.

**Cause.** Since the early purge became a last resort, only a waiting write starts it. Status still took "no free space" for "writes fail", and an idle cluster never left that state.
A write would have succeeded: on a cluster that was filled just before the deletion, which shows the state every time, the first write took 3.6 s of a 5 s timeout, and 5.7 to 6.2 s of 20 s.
The test deletes after a rebuild onto an added disk, which leaves the 12 small disks at the limit, with 6.2 to 7.1 MiB free each. So a fraction of a MiB decides whether some range has room: the cluster was full in 2 of 6 runs.

**Fix.** If the bytes that a purge is known to free cover the fullest disk's deficit and its write headroom, the cluster does not count as full. Status gives 0 free bytes and a notice. With less in the trash, it
stays `read_only`. Every advice for a lack of space now names `trash purge` and `--permanent`: a rebuild or a rack's reserve never gained from a plain deletion either.
The time for which a shortage must last is at most 5% of the write timeout, because 1 s of 5 s left little for the purge.

| Option | Verdict |
|---|---|
| Purge at a deletion on a full cluster | An operator under pressure is the most likely to delete the wrong volume, and no write may need the space. |
| `degraded` | It would block maintenance and upgrades of an idle, fully redundant cluster. With one free chunk more, the same cluster is `ok`, and its writes wait just as long. |

**A second bug,** which 1 of the first 6 runs of the new cluster test showed: a gateway reports a failed write for 5 s, and that started a purge also if the write was to the volume that had just been deleted.
So the volume that had filled the cluster could be purged a second after its deletion, with no write left to serve. The reports of deleted volumes no longer count.

**Cost.** Health can be `ok` while a snapshot of unflushed writes is refused for lack of space. The notice gives the remedy.

**Tests.** `TrashApiTest.FullClusterIsReadOnlyUnlessTheTrashCanMakeRoom`, `FailedWriteOfADeletedVolumePurgesNothing`, `TrashSpaceTest.DeletionOnAFullClusterMakesItWritableAndOnlyAWritePurges`,
`test_deletion_on_a_full_cluster_restores_health_and_the_next_write_purges`. The test that failed is unchanged.
