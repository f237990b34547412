# Existing assertions that the fixes for 0.3.1 changed

Each was read by a model that did not write the change.

| Test | Change | Verdict |
|---|---|---|
| `LowRateBatchOnFullDisksTest.AcknowledgedWriteIsKeptWithThreeKnownSlices` | The read fails until the missing machines return. | **Weaker on availability**, and justified: [the served value could be lost](unprotected-batch-was-served-on-full-disks.md). No test frees the space instead. |
| `NbdOverloadTest.SimultaneousRequestsOfManyConnectionsWaitAndAllRun` | One volume starts 4 large writes instead of 2. | Weaker for one reviewer, justified for another: the 2 came from [an underflow](limited-volumes-held-shared-budgets.md). A new test has the old bound with 20 volumes. |
| Guests in `test_qemu_guest.py` | They used only the exclusive name. | Weaker. Both names are now tested. |
| `test_concurrent_receives.py` | A round and an assertion were dropped. | Weaker. Both are back. |
| `JitterTest`, the slow transfer | It is sent once instead of being refused. | Stricter, but only the link's rate now implies that it outlasts its lease. |
| `UndecidedRepeatTest` | Success instead of EIO, with the content checked | As strict |
| `TrashApiTest.ShortageSpares*` | A shortage needs a waiting write and an entry with data. | Justified |
| `test_tenants.py`, `test_cli.py`, `test_data_keys.py`, `test_image_files.py`, `test_backup.py`, `test_second_site.py`, `test_libvirt.py` | New messages, units and names | As strict or stricter |

## The second review

It covers the tests that changed since 3c65a8cc, and four earlier changes. The reviewer built and ran nothing.

| Test | Change | Verdict | Action |
|---|---|---|---|
| `ControlRecoveryTest.SnapshotWaitsForAnOwnerThatHasNotReportedSinceTheRecovery` | All machines lose power, instead of only the gateways crashing. It also checks a resize. | **Weaker.** The old test was not wrong. Its case, dead gateways with running nodes, now takes the new path `has_fenced_original`, and nothing checks `snapshot.taken_while_detached` there. | The old test is back, unchanged, as `SnapshotWaitsForADeadOwnerAfterARecoveryWithRunningNodes`. |
| `ClusterCopyTest::update_copies`, which all `ClusterCopyTest` and `ClonedMachineTest` cases use | It sets `node_hash` to 0 on every copy. | **Weaker in coverage.** It keeps the old race, but only for disks of 0.3.0. A current copy is observed for 6 s and reports `loading_uuid`, which can withhold the original's disk. No simulated clone does that, and the passing cluster test covers only a rehearsal. | Added `ClonesWithANodeHashDoNotReplaceRunningOriginals` and `StaleClonesWithANodeHashDoNotReplaceOriginalsThatReportLater`. **The reviewer's own case fails, and is not in the suite:** see below. |
| `ClusterCopyTest.NodeAndGatewayThatMissTheRecoveryGetTheirAddressesBack` | The other nodes restart too. | **Weaker.** The change is justified, since the empty address was the bug. But the old case moved to `RecoveryOfTheRunningOriginalKeeps*`, which discards the recovery's result, as does `CutOffGatewayGetsItsAddressBack*`. Their comment says that it waits for the gateway, but `run_recover_command` tests only `is_complete`. | Both tests assert that the recovery succeeds. |
| `SlowSendersTest.FurtherMachineCostsLessOnceMostRangesLackASurvivor` | Replaced by `EachFurtherMachineMustBeSlower`, at 1,000 machines | **Weaker.** Its second assertion encoded the wrong cost model. Its first still holds by calculation (0.742 against 0.75), and was the tightest bound for a small cluster. | Both bounds are in `SmallClusterDoesNotAvoidAModeratelySlowMachine`. |
| Removed script `import_refuses_an_overlay_of_an_unaligned_raw_file` | A test now asserts the refusal and its advice. | **Weaker: not fixed.** The intact overlay is still refused, and its row left the known issues. | None. The refusal is deliberate, and in the changelog. |
| Removed script `loss_list_reports_an_empty_address_after_a_recovery` | Only a resize is tested for the message. | **Weaker.** No test reaches the new check in `handle_loss_range_query`, and the known issues still quote the old message. | Added `ManyRangesTest.QueryNamesAGatewayThatHasNotReportedSinceTheRecovery`. |
| Removed script `write_tags_in_roots_fill_the_journal` | `RootOffloadTest` | **Weaker.** Its roots are small and have no write tags. Neither roots of 36 KiB nor tags that survive an offload are tested. | Added the simulator test `TaggedRootOffloadTest`: roots of at least 32 KiB are offloaded, and a repeat after a takeover finds its tag. The script's vhost-user workload has no cluster test. |
| Script `stale_clone_replaces_a_machine_that_restarts_in_a_recovery` | The other nodes restart too, and the clones get 8 s instead of 2. | The wait is justified. **Weaker** in that the former trigger counts as fixed without a test. | Added `ClonedMachineTest.RecoveryWithRunningNodesKeepsTheGracePeriodOfAClonedMachine`. |
| Scripts `recovery_stops_writes_to_cut_off_nodes` and `retired_cluster_key_*` | Narrowed to what is still open | Justified. The fixed parts have tests. | None |
| The other 15 removed scripts | Adoption (3), interleaved slices, carried roots, Cinder (2), moved disks (2), zstd, later loss lists, cut-off gateways (2), trash (2) | Each has a test. Of the blocked commands, only a resize is tested, and not a snapshot. | None |
| `test_retired_key_unwraps_nothing_on_the_disks` | No longer `long` or expected to fail. Disks of 64 MiB, and 120 s for the erasure instead of 30. | Stricter: it has a positive control, allows no polling after the logged erasure, and reads the data. No time is promised. | None |
| `test_intact_data_is_readable_after_the_loss_of_an_index_page`, `check_repeated_terminate`, `LateLeaderTest.RegistrationsFit*` | No longer expected to fail. The last uses etcd's real transaction size. | Stricter | None |
| `DeviceIdentityTest.DiskOfAnotherClusterInTheArguments*` | The disk has another node's hash, and the test passes. | Stricter. The old case remains, expected to fail. | None |
| `DiskDamageTest::damage_each_chunk` | It matches any undamaged chunk to each disk. | As strict: the same minimum, and one chunk per disk | None |
| `RpcTest.ServerShedsATlsHandshakeBeforeItsClientTimesOut` | Replaced by `ServerComputesNoKeysForAClientThatHasGivenUp` | Justified: shedding after 2 s was the bug. It still requires that no TLS handshake starts. | None |
| `RequestGateTest.LimitsOnlyAClassThatTheLeaderHasJustRefused` | `kClientRecord` instead of `kOwnership` | As strict: 1,000 requests would no longer reach the limit of `kOwnership`. That limit of 1,280 has no test. | None |
| `test_hung_flush.py` | Only a flush with a blocked thread hangs. | As strict, and less dependent on chance | None |
| `test_image_files.py`, `test_key_rotation.py`, `test_open_defects.py`, the window estimator tests, fixtures, `rare_paths.h`, `install_dependencies.sh` | New cases, moved helpers, new signatures | As strict or stricter. `Makefile` is unchanged, and `idle_priority_test.cc` is new and uses no real clock. | None |
| Earlier: `ScrubDamageTest`, `ASSERT_FALSE(verify_chunks(cluster))` | Moved into `flip_bits_on_first_disk` | As strict. It was not removed, and three tests run it. | None |
| Earlier: `LossTest.LostIndexRunOfASnapshotAffectsOnlyItsAddressesAfterARollback` (afb55afd, in `loss_test.cc`) | The rollback needs `force`, and one session replaces `read_value`. | Slightly stricter. It accepts any read error, but so did `read_value`, which also accepted a failed open. `DamagedSnapshotTest` checks the refusal's message. | None |
| Earlier: empty `--user` | "it is empty" instead of "neither a user name" | As strict. The other two values keep their message. | None |
| Earlier: `test_upgrade.py` | Messages with versions 1 to 2 and 3 | As strict, with exact numbers. An upgrade from the previous release is new. | None |
| Earlier: the size after an import, in `test_second_site.py` | The export equals the source, without padding to 4 KiB. | As strict: all bytes and the length are compared. | None |
| Timing: `test_retired_key_unwraps_nothing_on_the_disks` | New in the full CI | Low risk. All 12 disks must be erased within 120 s, in steps of at most 1 MiB at scrub priority, each followed by a pause as long as the step. Steps of about 0.9 s would fail it. | None |
| Timing: `test_hung_flush.py` | In the full CI | Low risk. Any thread in state D counts, so under load an unrelated one can hang a synchronous write's flush. That costs an attempt, or lets the test pass without its trigger. | None |
| Timing: `test_returning_disk_and_recovered_etcd_lose_the_retired_wrapping` | New, `long` | **May be flaky.** With 13 machines only 12 hold the control state, and the test assumes that `node0` is one. Otherwise `assert unwraps_data_key(cluster, retired_key)` fails. Stop a node whose disk has the wrapping. Disks of 256 MiB also get only 120 s. | It stops a node whose disk has the wrapping. Its disks have 64 MiB, with the same timeouts. |
| Timing: `test_intact_data_is_readable_after_the_loss_of_an_index_page` | `long`, and now strict | **May be flaky.** Each of 48 volumes gets 3 s with `read_timeout=2s`, so two slow reads count as hidden data. | Unchanged, since a longer timeout would loosen it. It passed one run on a busy host. |
| Timing: `test_deletion_on_a_full_cluster_restores_health_and_the_next_write_purges` | New, `long` | **May be flaky.** If GC frees a little space after the first ENOSPC, health never becomes `read_only`, or the write succeeds without a purge. The purge takes about 6 s of the write's 20 s. | It fills the cluster again until health is `read_only`. GC that frees space after that could still let the write succeed without a purge. |
| Timing: `test_lightly_loaded_gateway_keeps_little_memory_resident`, the Cinder case `refresh`, `test_later_volumes_are_complete` | New in CI | No race found. The first fails only if the gateway uses 3 s of processor time within 5 s, and its start takes about 0.4 s. | None |
| `HugePageHeapTest`, read by another model | It finds the reserved heap by either advice flag: "nh" until the process is busy, then "hg". | As strict for its subject, which threads take a segment: 2 must be in the heap, and 8 outside it. The test's process is not busy, so it cannot expect "hg". **Weaker** in that no test checks that a busy process gets huge pages. | None |

### A recent clone replaces an original that pauses

This case fails in the simulator with 4 of the seeds 1 to 5. It is not fixed, and has not been tried with real processes.

```cpp
TEST_F(ClonedMachineTest, ClonesWithANodeHashDoNotReplaceOriginals) {
  update_copies(true);
  create_volume();
  start_clones();
  restart_leader_without_heartbeats_of_originals();
  simulator.run_for(15s);
  expect_original_cluster();
}
```

The clones start at once after the copy, and the originals pause for 5 s during a change of leader. Between 1 and 12 clones then register, and their originals
stay refused after they resume. Without a `node_hash`, all 12 register. The data from before the copy stays readable. The likely cause is that `CopyFilter` waits
for the grace period only if a copy's generation is below the recorded one, and otherwise needs an answer from the original.
