# Status omitted a batch whose replies were lost

**Found by** `build/bin/strew_simulate --seed 700258` at fad23a57 (14 CPU seconds, trace hash 1e63569976108975). The rule predates 0.3.0.

**Symptom.** Batch 3577 was on 10 machines for 1.7 s, while status was `degraded`, said that its gateway could not write, and tolerated 4 failures instead of 2.

**Cause.** A partition cut the gateway off from all nodes, but not from the controllers, about 3 ms after it had sent the batch. 10 nodes stored their slices, and 1 reply arrived.
`Journal::count_max_missing_slices` counts only batches whose quorum the gateway has seen, so each heartbeat reported 0. The controller assumes 10 slices only without a current
report. The [earlier fix](status-before-a-first-answer.md) covered a batch that waits for its marker, but not one that waits for its replies.

**Effect.** No client had a reply for the batch, so the count was right for all acknowledged data. But the takeover kept the batch, and [the API](../../docs/api.md#status) promises
the count for every batch. The error lasts until the replies arrive, or until the gateway stops reporting or is replaced.

**Fix.** A batch that was sent, and has fewer than 10 replies after 1 s, counts as 10 slices less those on disks that are down, or as the slices with replies if those are more. Without that second bound,
a gateway that waits for a tenth machine would lower the count to 0. The heartbeat has it in a field of its own, because it is an assumption, which status lists in `unknown_fields`. An older leader ignores the field.

**Cost.** Health is `degraded` while any batch has waited for over 1 s, also if it is only slow.

**Tests.** `StatusTest.BatchWithTenSlicesCountsWhileItsRepliesAreLost`, and the seed. Later changes give that seed another trace, so only the scripted test is sure to reach the case.
