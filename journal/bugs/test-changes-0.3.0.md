# The tests that changed for 0.3.0

A fault test may only be replaced by one that is as strict, and someone other than its author checks that. This is that check for the assertions, limits, timings, workloads and seeds
in `tests/` and the `Makefile` that changed or were removed since f58c9f2. It is **model-reviewed**: a language model that wrote none of the changes read the diffs, and no person has.
The verdicts come from reading. No old bug was planted to see a replacement fail. Renames, includes and new tests are left out.

## Weaker without an accepted reason

| Change | Why it was weaker | Outcome |
|---|---|---|
| `test_tolerated_failure_count_is_too_high.py` and `test_failed_disks_that_return_lose_acknowledged_writes.py` were not edited, but their 64 KiB writes could now be coded 3+9 | Their faults leave 6 and 7 slices, which then decode, so the bugs that they guard against could have passed | Restored with `WITHOUT_LOW_RATE`. Three tests of lost writes have it too, because they relied on a 64 KiB write happening to be coded 8+4. |
| `run_rebuild` in `slow_machine_test.cc` only printed that a rebuild had not ended after 280 s | A rebuild that never ends could be outvoted, and [one seed of 7](simulated-limits-depend-on-the-trace.md) had one | Restored: each seed requires that the failed disk is no longer needed. |
| "No disk is marked slow" joined the vote | It is no measured limit. Only the mark of a busy link is a known issue. | Restored: it must hold for each seed in `NoMachineIsSlow`, and in the overload of disks. |

## Weaker by an accepted price

| Change | Price |
|---|---|
| Limits on throughput, latency, shares and rebuild time are judged by a vote of seeds | Every number is unchanged, and a seed must meet all of them. A limit that most seeds miss fails more surely than before, and one that a minority miss less surely. The README names that minority. Errors, violations, suspect disks, written bytes and balance must hold for each seed. |
| The sanitized build judges no such limit | The release build judges the same scenarios. |
| `check_client_records` allows a flag that outlives its client, and two tests of client records fence or force before their rollback | The flag in the root stays until a fence. The rule allows it only if a connect overlapped a control fault and nothing but the flag is listed. Both conditions have a test. |
| `test_client_in_a_control_outage_is_admitted_only_when_its_record_is_stored` is gone, and `cut_power_during_write` connects before the nodes stop | A new client needs a controller or 10 machines. Tests with 9 machines assert the refusal. |
| `DiskRemovalTest` expects a takeover that waits, not one that is undecided | A takeover needs 8 fenced or removed members. The test still requires the decision after the removals, and now the remedy in status too. |
| The spin model lets the owner's clock run when an operator removes a disk that is only cut off | Removed disks count as fenced. With such a removal, a suspended owner can serve a stale read. The model leaves that combination out, and `AllowsNoStaleReadAtASuspendedOwner` is expected to fail. |
| A hung disk is expected to fail after 30 s, not 60 | The grace period changed. Both bounds are still asserted, and a new test requires that pauses of 20 s never fail a disk. |

## As strict or stricter

| Change | Verdict |
|---|---|
| Ten files on client records became `test_client_records.py` | Each fault is kept: restarts of 0, 4 and 12 nodes; renamed, reinstalled and stateless gateways; 800 clients; 110,000 connections; the delayed report; the forwarder; the successor's name. Stricter: most old tests only read the data, and these also require both commands to be refused. |
| Two tests of relayed reports in `command_test.cc`, two in `fence_test.cc`, the counting of node restarts, and the case `is_rolled_back_first` are gone | They asserted the deleted relay. A rollback that used to succeed once the gateway was removed must now be refused. |
| PATCH expects `kBusy` in `standby_test.cc` and `volume_catalog_test.cc` | The scripted owner confirms nothing. The tests still require that the change is committed and the owner is told. |
| `test_partitioned_owner_keeps_an_outdated_record.py` and `test_local_etcd_needs_no_credentials.py` moved | Their expected failures became assertions, and a limit must apply at once instead of within 10 s. The etcd test covers the default and TLS. Its case of explicit TCP, an expected failure, is gone. |
| 11 system tests have `WITHOUT_LOW_RATE`, `JOURNAL_WRITE_SIZES` adds 128 KiB, and scripted simulations code no batch 3+9 | This keeps their 8+4 batches. See the gap below. |
| `ClockJumpDoesNotShortenTheWaitForTheLease` is gone | The one remaining wait has `RemovedDiskCountsAsFencedAfterALeaseThatNoClockJumpShortens`. `RestartsDuringATakeoverDoNotAddUp` allows 2 s instead of 5. |
| `crash_before_adoption` slows the disks before the gateway starts | The same window, without the lease wait. |
| `FourFencedDisksInOneLaneAreTooFew` | Replaced by all counts of fenced and removed members, for both quorums. |
| The durability monitor takes 12 machines in place of a marker | Only within one lane, and for a batch that 3 slices decode. It states these numbers itself. |
| The spin model has no timed lease | Stricter, apart from the wrong removals above: in each state after a recoverer serves, no lane may be able to confirm a read, even if the owner's clock stands still. Each deleted weakened rule has a successor, and the released quorums are still checked. |
| The loss run destroys up to 11 slices of a 3+9 batch | Without that, it could lose none. |
| The rack test stops the three racks with the fewest holders, and `VolumeThatIsDeletedDuringItsTakeoverIsForgotten` idles for a further second | Both establish a precondition that the seed used to supply. The assertions are unchanged. |
| The test of an isolated owner's previous name has no timeout | Stricter: a timeout counted as a refusal. |
| A repeated deletion gets its first reply instead of an error | Stricter: the test now also requires that the successor exists. |
| `snapshot_bytes` is exact instead of 0, and the format versions are 3 and 5 | New expected values. |
| `FALSE_STATUS_SEEDS` and three marks of known defects are gone | Stricter. In `test_silent_disk_hides_a_proven_loss.py` only the case that was expected to fail may count unavailable bytes. `list_losses` leaves out volumes that have nothing else, so its callers mean what they did. |
| `test_backup.py` runs the manual's blocks without `-euo pipefail` | Stricter: each block must stop by itself. |
| `tests/system/conftest.py` replaces `defects/conftest.py` | The same tests are `slow` and end with SIGKILL. |
| Simulated nodes have 1 to 3 latency threads, half of the temporary disk faults delay the restart, and the snapshot workload has a further volume | More states. Each recorded seed has another trace, as after any change of a message. |
| The idle connection test waits for `idle_timeout`, and the test of merged repair reads uses the default link | The same assertions, with the new defaults. |

## Gaps

- On real processes, the scrub, completion and rack limit of journal batches are tested only with 8+4, although 3+9 is the default for those sizes. The random simulations cover both,
  and the tests of completion and of a disk copy passed once with 3+9 enabled.
- `test_two_slow_takeovers_lose_an_acknowledged_write.py` does not assert that it reaches an undecided block. In one run each, no gateway logged one, with f58c9f2 as with this release.
