# A corrupt slice behind a partition stayed at health `ok`

**Found by** an independent test of the [lane scrub](journal-slices-were-never-scrubbed.md).

**Symptom.** A node dropped a corrupt slice while its gateway could not reach it. Status tolerated 4 failures, and 4 failures lost the write.

**Cause.** Only lease replies told of the drop.

**Fix.** Heartbeats count a disk's dropped slices. The controller stores the count and adds it to the disk's start ID, so a drop takes the path of an [unseen rollback](rollback-unseen-by-gateway.md).

**Cost.** A corrupt slice also starts the restart check of the disk's ranges.

**Tests.** `test_corrupt_slice_behind_a_partition_stays_at_health_ok.py`, `RedundancyTest.CorruptSliceOnANodeThatTheGatewayCannotReachDegradesItsBatch`.
