# A test of freed space took its baseline from a delayed counter

**Found by** a run of CI, in which `test_deleted_volume_frees_its_space_and_leaves_others_intact` waited 120 s for a deleted volume's space.

**Cause.** The test was wrong. Each node reports `used_bytes` with its own heartbeat, every 0.5 s. The test sampled the sum as soon as it exceeded 2.9 volume sizes,
and then required 1.4 less. Two volumes take 3.09 sizes and one takes 1.55, so any sample below 2.95 gave a target that no cluster can reach.
That happened in 1 of 90 traced runs, with a sample of 2.904.

**Wrong guess.** A deletion just after the fill leaks nothing. All 90 runs, including the failed one, fell below 1.57 within about 6 s of the deletion. Two of them waited 45 s before it, and ended at the same 1.55.

**Fix.** Both limits are absolute: over 3 sizes before the deletion, and under 1.65 after it. The former limit was 1.69 with a current sample.

**Search for the same mistake.** The 241 cluster tests in the files that read disk counters passed on a build whose nodes delay those counters by up to 1.5 s more.
Reading the cluster tests found these races. None of them was seen to fail.

| Test | Race | Now |
|---|---|---|
| `test_volume_whose_key_is_missing_from_etcd_keeps_its_data` | It read `used_bytes` once, just after a recovery. | It waits up to 10 s for the reports. |
| `test_interrupted_recovery_in_mid_rebuild_*`, `test_drain_that_does_not_fit_beside_a_rebuild_is_refused` | They took any repair write, or any `degraded`, for the disk's failure. | They also wait for the state `failed`. |
| `test_memory_of_unread_replies_is_bounded_and_returned` | It read the log once, although another thread writes it. | It waits up to 10 s for the line. |
| `test_writes_resume_after_disks_are_added`, `test_writes_resume_after_a_second_machine_returns` | `machine maintain` in the set-up is refused at any transient problem. | They repeat it. |
| `test_disk_works_after_the_gateway_exits_in_a_reconnect_handshake` | A gateway that was paused before it had bound its vhost-user socket would let the strict expected failure pass. | It waits for the socket, and for QEMU's connection. |
| `test_late_report_does_not_list_a_disconnected_client` | The defect could already show in an assertion of the set-up. | That assertion counts as the defect. |

`test_deleting_middle_snapshot_during_rebuild_*` also samples its baseline once, but is unchanged. In 8 runs, a sample 3 s later was between 61 MiB lower and 4 MiB higher.
Against that later sample, at least 269 MiB were freed, where the test requires 171, and usage grew by at most 18 MiB, where it allows 72.

**Cost.** None.
