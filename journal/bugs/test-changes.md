# Changed tests

A test that is replaced must be as strict as before. A model that wrote none of the changes compared every existing test and protocol model
with its state at commit de04b3f.

## Weakened, and restored

| Test | What was lost | Now |
|---|---|---|
| `CodecTest.Rebuilds*AfterEveryLoss*` | Only every seventh loss pattern was tried for Clay chunks of format 1, the released format. The compared fragments came from the plan, so a plan that omitted a target passed. Parity was no longer rebuilt after 2 or 3 losses. | All 793 patterns, also for whole fragments with parity, against the requested targets |
| `journal.pml`, the exception that `truncation_with_rollbacks` needed | It is right that a stripe below K slices is outside the promises. But the exception switched off both read properties for **all** blocks, as did the older one for a reported loss. | Both cover only the blocks of the discarded batches. |
| The model's `kept_batches` configuration | It was deleted with the rule that it checked, but was the only small one in which an acknowledged batch has two surplus slices. | Restored |
| `RpcTest.PeerOfAnotherVersionIsRefusedByBothEnds` | It tried an older version instead of a newer one. | Both |
| `RepairWritesThatWaitForGcDoNotBlockGcReads` | Its two small writes no longer reached any limit, so nothing could block the read. | The writes exceed the node's request memory. A client read replaces the deleted `BackgroundRequestsLeaveHalfOfTheAdmissionsToClients`. |

## Changed with the intended behavior

| Test | Verdict |
|---|---|
| `UnacknowledgedBatchWithoutRedundancyIsDropped`, and the model's `keep_every_decodable_batch` | They asserted the rule by which 4 old disks discarded a write. The replacements cover every split of a lane, and `spare_slices` checks the redundancy of a kept batch. On full disks such a batch gets no spare slices, and nothing promises it more than its 8. |
| The model's `undecided_replays_decodable` | Replaying is now right once the bounds are recorded. `undecided_bounds_are_not_recorded` has the same counterexample. |
| `OpenNeedsEightUpMachines` | Its assertions are unchanged, but its new leader now gets 10 of 14 machines instead of 8. See below. |
| `RolledBackMetadataStoreStopsEveryController`, `test_etcd_restored_from_old_directories_*` | Stricter. Instead of an exit they require refused requests and, in the unit test, that no key is written. The random runs no longer allow a controller to exit. |
| The acceptance and independent drivers fence before a rollback or a deletion | Needed, and only done when a client is listed. They would not notice a record that stays without a fault, or a late write that only the fence stops. `test_snapshots.py` and the simulator's snapshot workload roll back without a fence, and cover those. |
| `DeviceTest.IsOpenedForSynchronousWrites` | `DeviceSyncTest` is stricter: it sees each submitted write and sync. |
| `BusySurvivorIsAskedAgainInsteadOfDecodingFromEight` | Deleted with the disks' refusals: a read now waits for credit. A node without memory can still refuse one, and no test checks what repair then reads. |
| `NodeThatStaysDeadCountsAsMissed` | It waits 25 h instead of 20 s, because deletes are now retried for a day. |
| `RepairPacerTest` | Deleted with the pacer. |

## As strict as before

| Test | Change |
|---|---|
| `CommittedBatchWithSevenSlices*`, `UnavailableCommittedBatch*` | Two nodes miss the write by a partition instead of a restart, which now makes the gateway rewrite the batch. Both still require the failed read, so they cannot pass without the damage. |
| `RangesThatLostMoreStartFirst` | The last task may now be any that starts in the last millisecond. The check of every pair, which is the property, is unchanged and already allowed 10 ms. |
| `NoRebuildReadsMoreThanEightFragments*` | Format 1 may read a ninth, which is its check. Format 2 keeps the bound. |
| `HungDiskRefusesRenewalsAndBoundsItsQueue`, `RequestsWithoutCredit*`, the random runs' lowered limits | The same assertions, with limits in bytes instead of requests |
| `PausedPeerBoundsTheUnsentBytes` | It uses an unpaced call. `CallThatEndsBeforeItsFirstGrantSendsNoPayload` covers paced ones. |
| `test_monitoring.py`, `TransientFailureTest`, `RepairCluster`, the P1 monitor, the fault schedule | Other plumbing, and more assertions |

The fault schedule has new kinds of fault, so a seed in `failed_seeds.txt` no longer repeats the run that failed. Only the scripted tests pin those bugs.

## A new leader needs 8 of 12 holders

This breaks no promise. Holders are on 12 machines, spread evenly over racks, and replaced while a leader runs, so a leader is blocked only by 5
losses that overlap. Five losses can also leave a stripe unreadable. It costs availability only, and P4 states it.

It is still a regression in one case: with 5 holders down and every stripe readable, release 0.1.0 could elect a leader and repair. Now that takes
a fifth holder's return or `strew recover --force`.

## Changed in a review

A second model has read these. The first is a real relaxation, and records a defect that remains: status can report a possible loss within the
fault bound. The second is stricter. The third still fails on any unreadable block that is not listed.

| Test | Change |
|---|---|
| The random runs' health check | After 4 disks were rolled back, it clears a report of a possible loss, which no takeover can avoid there ([loss containment](../design/loss-containment.md#the-last-batch)). A lost batch, a recorded loss or a stale block still fails the run. |
| `BlocksRollbackAndDeletionAcrossRestartsUntilItDisconnects` | Its client now writes after the reconnect. Without a write, the rollback must stay refused. |
| The exact listing in runs beyond the fault bound | Seed 14173029 at commit eb8c975 listed blocks that a surviving gateway still served from its cached index. If every unreadable block is listed, such a gateway is restarted once, and the listing must then be exact. |

## The overload tests

| Test | Change |
|---|---|
| `OverloadTest` | Restored: the p99 instead of the median, 100 times the depth for large writes, and small reads and fair shares on links. Merges stay off, and the neighbors' links stay at 125 MiB/s: both fail otherwise ([overload](../design/overload.md#open)). Disks have 2 GiB instead of 1, so that no journal starts to flush between two phases. The neighbor reads before it writes. |
| `OverloadOfOneGatewayTest`, new | After failures it got a small journal, a warm-up and longer phases, so that every phase has flushes. |
| `OverloadOfManyGatewaysTest`, new | After failures it went from 128 gateways and 64 KiB, which took 100 CPU seconds, to 32 and 32 KiB. It still failed until the system was fixed. The first shape was not run again. |
| The new check that no disk is marked slow | It applies only with disks as the limit, because large reads on links fail it. |
| `test_exit_status_of_stored_history` | It passes a fault log, which replaces `--permit`. |

## After df37df9

A model that wrote none of these changes made this review. It covers df37df9 to 1279468, by reading only. Pure additions and removed expected-failure marks are omitted. "New" means added after df37df9 and changed later.

| Test | Change | Verdict |
|---|---|---|
| `DeletionFreesSpaceIfTheIndexesOfAllSnapshotsExceedTheReserve` (new) | With two changes of workload, the required drop of `used_bytes` went from 16 MiB to 8 MiB to 1 byte. That of `stored_bytes`, which omits indexes, went from 14 to 12 MiB | Weaker, and partly restored as `DeletionFreesSpaceByReplacingDistinctIndexesInSteps`: 24 snapshots, 8 MiB of `used_bytes` and 14 MiB of `stored_bytes`. The cases with 50 and 44 snapshots no longer run |
| `LostFlushAndRelocationRecordsLoseNothing` | It selects batches by the product's `is_self_contained()`, so a corrupted marker alone satisfies it | Weaker; the selection is restored. These batches now survive 5 corrupt slices, so it requires that `recovery.batch_lost` is 0, and `LostBatchKeepsItsFlushAndRelocationRecords` covers a lost batch |
| `UndecidedBlocksTest` | It uses an acknowledged write with rollbacks, as intended. But every case now reverts any possible loss, and waits 60 s before it reads | Weaker, and restored |
| `StatusMonitor`, batches (new) | It exempts released volumes, as intended. But it also drops a violation if the volume's lookup fails | Weaker, and restored |
| `TrimsAndDeletionsLetWritesResume` (new) | A deletion may add 384 KiB to `used_bytes`, for its log records, instead of none. The added check of `stored_bytes` omits indexes | Weaker, and restored |
| 10 tests in 9 files of `tests/system/defects` (new) | Marked `long` in cc9932f, with the same assertions, so CI no longer runs them | Weaker in CI; `make test-long` runs them |
| `group_commit_test.cc` | Latency limits rise by one interval, and at depth 4 by one round trip: the recorded cost of markers | changed with intended behavior |
| `WriteOnADegradedLaneGivesAnErrorAfterThreeRollbacks` | The read still fails, as a possible loss instead of `kDataLoss` | changed with intended behavior |
| `RemedyInStatus*`, `UndecidedBatchBlocksNoOther*` | They use an acknowledged write. New tests cover the partial batch, which is now decided | changed with intended behavior |
| `*WithSevenSlicesGivesAnError*`, `PossibleLossTest`, `LostLastWriteOfAnIdleJournal*` | They remove the erased disks, since only a removed disk counts as destroyed | changed with intended behavior |
| `RecoveryDecisionTest`, `TentativeRewriteBlocks*` | The fixture pins format 2, and 5 new tests cover format 3. No slice with 5 to 7 silent disks needs proofs. A revert keeps the batch's other records | changed with intended behavior |
| `LostIndexBase*`, `BaseWithOneLost*`, 4 catalog tests of `disk_test.cc` and `device_fault_test.cc` | Replicas, a mirror and parity need more damage for the same result, and one more sector | changed with intended behavior |
| `VolumeThatIsDeletedDuringItsTakeover*`, `standby_test.cc` | A forced deletion commits and answers `kBusy` while its gateway is silent | changed with intended behavior |
| `journal_table_test.cc`, `api_server_test.cc`, `vhost_test.cc`, `volume_index_test.cc` | Health waits for a heartbeat, a change takes a binding call, a resize does not drain, and a base has 2 chunks and an end | changed with intended behavior |
| `test_guest_keeps_its_data_when_it_reconnects*`, `test_snapshot_of_detached_volume*` (new) | The set-up write is repeated, and the rollback is forced. The data checks are the same | changed with intended behavior |
| `test_released_formats.py`, image df37df9 (new) | It first deletes the snapshot and clone with undecided blocks. That image does not open whole, which an expected failure shows. The checks of 0.1.0 are the same | changed with intended behavior; open defect |
| `test_large_write_exceeds_write_timeout.py` (new) | Expected to fail again, since its fix was undone | as strict; open defect |
| `journal.pml`, `plant_bugs.py` | All earlier configurations and planted bugs remain. Format 3 has no exemption for rollbacks. Unproven batches are now a prefix, as in the code | as strict |
| Random runs, `DurabilityMonitor` | Stricter: markers are checked, a fault kind is added, and 4 rollbacks no longer excuse a possible loss | as strict |
| `StatusMonitor`, racks (new) | It requires 10 fragments outside each rack instead of at most 2 inside, which is the same for 12 | as strict |
| `make_small_gateway_settings` | Single blocks stay coded, as before. Scripted tests with these settings therefore miss the default inline path, which random runs with 2 gateways take | as strict |
| `test_lost_key_of_release_0_1_0*`, `test_fragmented_read*`, `test_recovery_with_one_surviving*`, `redundancy_test.cc`, `FragmentOnASilentDisk*`, `DetachedVolumeGetsNoSnapshot*` (new) | Corrected set-up or measurement, such as counting distinct fragments | as strict |
| `test_qemu_guest.py`, `control_recovery_test.cc`, `volume_catalog_test.cc`, `volume_state_test.cc`, `rare_paths.h`, other fixtures | Moved code, 8 KiB more guest memory, a paged list, the next format number and a renamed event | as strict |

Two cluster tests failed now and then, and were changed later:

| Test | Cause | Change |
|---|---|---|
| `test_libvirt_guest_is_resumed_*` | Its partition could begin while the guest still read its file system. Now that every read is confirmed, that gives EIO, after which no guest is resumed. | It waits until the guest writes files, as the test beside it does. |
| `test_single_node_repairs_*` | Both variants pin their node to the first core, and ran at once. One failure was a handshake's timeout of 3 s, and one an incomplete repair, which was not traced. With six such nodes, 5 of 6 runs failed by that timeout. | They run one at a time, and in the full suite after the other load. |

## The review of the changes after 6748abb

An independent review read every changed test. These were weaker, and were corrected:

- The test of a deleted volume's successor skipped its assertion once nodes relayed client records. It now restarts the nodes and requires the deletion.
- `RandomFullClusterTest` subtracted a flush that had written nothing.
- The test of P7 on unequal machines compared with the optimum only, so the promise itself had no expected failure.

These remain:

- `SmallWritesDoNotWaitBehind*` bounds its slowest write at 20 ms, where one former case implied 10 ms.
- One disconnect excuses a volume from `check_client_records` for the rest of a run. The soak checks each node's memory, but no longer their sum. `OrphanFragmentTest` has 15 machines instead of 14.

A second review, by a model that wrote none of them, read the changes from e2c214e to 50fea61, which include those three corrections. It ran no test.

| Test | Change | Verdict |
|---|---|---|
| `test_source_does_not_repeat_the_write[running]` | It passed in 1 of 5 runs, and its expected failure became non-strict. The assertion is the same, but a set-up that no longer reaches the defect now goes unnoticed. No cause of that pass is recorded. | **weaker**; open defect |
| `qemu_guest.py` | Guests run with `tcg,thread=single`, since [the emulator locks up](emulated-guest-locked-up.md) without a disk too. No limit or assertion changed, but the two CPUs of a vhost-user guest no longer submit requests in parallel. | **weaker** in that concurrency; the harness was wrong |
| `RandomFullClusterTest` | A flush that writes nothing is no longer subtracted, and the overhead of 24 blocks counts once. The allowance now includes up to 7 blocks of padding, and that overhead also if the flush is not an idle one. | stricter without written blocks; otherwise **weaker** by at most 31 blocks before coding |
| `test_unreported_client_does_not_open_the_successor_*` | The connection and the deletion are required, so the assertion always runs. | stricter |
| `test_no_disk_takes_over_twice_its_share_*` | Restored with the workload, bound and mark of 6748abb | as strict |
| `test_drain_below_15_machines_*`, `test_holder_restores_*`, `test_relayed_report_overtakes_*` | Expected failures must now pass, and one case is added. | stricter |
| `test_waiting_tcp_write_blocks_trims.py` | Two expected failures must now pass. Of two new cases, `third_probe` is a strict expected failure. | stricter; open defect |
| `takeover_test.cc` | A renamed type | as strict |

`test_deleting_middle_snapshot_during_rebuild…` failed once at its check that the rebuild outlasts the deletion. Its throttle makes a fragment take 2 s, so disks count as hung at times.
Sampling showed `read_only` at that point in 1 of 3 runs of 6748abb and in none of 3 newer ones. It now checks that the failed disk is still needed, and accepts `read_only` unless the cluster is full.
A review rejected a first version, which waited for `degraded`.
CTest's limit on wall time rose from 30 to 70 minutes for the groups that run at low priority: four sanitized simulations had had under 7 minutes of CPU time after 15 minutes.

## The review of the changes from 6c112ca to e4ec8e7

This is a review by a model that wrote none of them. It includes 6c112ca itself, and ran no test.

| Test | Change | Verdict |
|---|---|---|
| `test_deleting_middle_snapshot_during_rebuild*` | `is_needed` proves that the rebuild still runs, which `degraded` did not. But `read_only` now passes for any cause except a full cluster, not only for hung disks. | stricter on the rebuild; **weaker** on health |
| `rpc_fuzzer.cc` | The second client repeats a call after `kBusy` while a handler runs, whether or not the request memory is full. It must still succeed, so a leak still fails. | **weaker** for those 63 ms; [the test was wrong](rpc-fuzzer-expected-an-idle-server.md) |
| `OversizedRootTest` | The same assertions, but with production merge thresholds and no merging of short chunks | as strict in its assertions; less background work |
| `plant_bugs.py` | Three bugs must fail `OutageHistoryTest` instead of `UndecidedHistoryTest`, which no planted bug now checks. One bug is added. | as strict; stricter by that bug |
| `test_source_does_not_repeat_the_write` | It must pass, for each owner, and the destination must complete the write without a reset. The control that killed the source is gone. This ends the weakness above. | stricter |
| `test_destination_loads_the_paused_guest` | It must pass, requires the write before the migration, and has a further case. | stricter |
| `test_qemu_that_no_controller_knew_*`, `test_unreported_client_does_not_open_the_successor_*` | They run `gateway remove` first, since the rollback or deletion is now refused otherwise. The assertions are the same. | as strict |
| `test_upgrade_allows_deletion_*` | A fence ends the protection instead of a connection, and the test that a connection does not end it must pass. | stricter |
| `test_deletion_is_refused_after_many_connections_*` | Other source addresses, and a case with 2,000 distinct ones | stricter |
| `test_added_disks_leave_*`, `test_clone_of_a_snapshot_with_lost_writes_*`, `test_drain_hides_a_hung_disk_*`, `test_hung_disk_hides_*`, `test_revoked_credentials_*`, `test_rollback_under_a_client_*` | Expected failures must now pass. The first has a new one for 12 machines. | stricter; open defect |
| `VolumeThatIsDeletedDuringItsTakeoverIsForgotten` | The takeover must end. | stricter |
| `UndecidedRepeatTest`, `check_single_effect`, `redundancy_test.cc`, `repair_test.cc`, `StripeCorruptor`, `ScriptedNode`, `loss_run.cc` | Moved code, a comment, and options that leave the existing cases unchanged | as strict |
| `Makefile`, `.ci/run` | Failures are repeated at the end, and `pipefail` keeps the exit status. | as strict |

That review also found a race in the test of a deleted volume's successor. d02943d removes it and changes two other tests. A model that wrote none of the three changes read them, and ran no test.
`test_unreported_client_does_not_open_the_successor_*` is **as strict**: its gateway stays paused until `gateway remove` has succeeded, but runs, still partitioned, during the deletion, and the assertion is the same.
`test_stripes_that_lose_more_*` is **a valid expected failure of an [open defect](../measurements/churn.md)** (1 of 3 runs). Its bounds are the same, and the mark covers only the order of chunks that lack 2 fragments:
the order of those that lack 3 and the written bytes are asserted first and must pass. The mark is non-strict, so an order that is always wrong for 2 fragments would go unnoticed.
`test_volumes_of_8_dead_gateways_*` keeps its assertions and its expected failure, but the `long` mark makes **CI weaker**: its set-up and its assertion that no read returns wrong data,
which the expected failure does not cover, now run in `make test-long` and not in CI. That change neither replaces a wrong test nor marks an open defect.

The `long` mark was therefore removed, and that test runs in CI again.
