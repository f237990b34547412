# What the first full test run found after encryption, the trash and NVMe/TCP

Each part had passed its own tests. Together, at 15bd6ac1, five tests failed. Two were bugs of the product that a changed trace reached.

| Failure | Cause | Change |
|---|---|---|
| Seed 51: no controller led after `strew recover` had succeeded | etcd lost a key without a write. The leader reloaded and saw it, but a standby took over before the next poll. Its copy was intact, so it answered that the recovery was complete. The next full load found the damage again. | A leader that started from a standby's copy reads etcd again before it answers a recovery request. An independent reading found that standbys with a large state would then take turns for ever, so such a controller makes no new copy for 2 minutes. `StandbyTest.RecoveryCompletesAlthoughStandbysHaveCopiesOfALargeState` fails without that delay. |
| `OverloadOfOneGatewayTest.SmallRequestsKeepTheirThroughput/Disks`, seed 2: a read failed | Its fragment was absent, and the reconstruction waited in the queues of several disks for 28 s before four calls timed out. The read's 25 s were over, so it was never retried. | A read whose first attempt takes over 22 s is retried for 22 s more. Why four calls got no answer within 5 s from disks that made progress was not examined. |
| The model's `kept_batches`: `is_fence_blocked` | The progress property had become "3 answers of 6 suffice" in a scaled code whose released fence needs 4. | The answers must also deny the lease, as before that change. For 8+4 both statements are the same. |
| `MachineSetsTest.ReplacementMachineTakesTheVacantSlots` under AddressSanitizer | The test's model did not count a machine that `add_disk` introduced. | It does. |
| `test_entry_expires_and_frees_its_space[2s]` | The volume was written and deleted within 0.4 s. No heartbeat had reported its chunks, so the wait for free disks ended at once. | It first waits until they are reported. |

## Open: adoptions stall

The long test `test_takeover_of_24_journals_stays_within_the_gateway_memory[with_write_quorum]` then timed out after 400 s, in its only run, and its case without a quorum needed 370 s. The gateway decided all 24 journals of
120 MiB within 70 s. It finished 9 takeovers in the first seconds, and 9 more exactly 5 minutes later, which is `gateway.idle_timeout`. So an adoption probably waits for memory or journal space that only the flush of an
idle volume frees. The cause is not confirmed, and neither is whether a client's write waits as long. The case is marked as a known defect, with its workload and limits unchanged.
[The cause was found later](side-effects-of-faster-takeovers.md).
