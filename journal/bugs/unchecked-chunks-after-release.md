# Health was `ok` with 10 fragments after a gateway stopped

**Found by** an independent test of repair.

**Symptom.** A gateway that was cut off from 2 nodes wrote 16 MiB and got SIGTERM. Health was `ok` for seconds while those chunks had 10
fragments, and killing 4 other machines made them unreadable.

**Cause.** Only the stopped gateway knew of the missing fragments. The volume's record had `has_unchecked_chunks`, but health ignored it
until the next owner requested the checks.

**Fix.** The catalog lists a volume as unchecked from such a release, or from an adoption, until a heartbeat of its new owner covers it.
Health is `degraded` meanwhile, and `tolerated_failure_count` is 2 lower.

At first an adoption was listed only in the leader's memory, so a new leader could trust a heartbeat that was made before it. A review found that, and the adoption now stores the flag.

The same mistake dropped a gateway's damage reports beyond 65,536 chunks. They are now merged into intervals of the ring.

**Cost.** After such a stop, health stays `degraded` until a gateway attaches the volume, which takes 10 s without a client.

**Tests.** `test_health_is_ok_with_10_fragments_after_gateway_stop.py`, `RedundancyTest.ReleasedVolumeIsDegradedUntilItsLastChunksAreComplete`, `ReportLimitTest`,
`JournalTableTest.AdoptedVolumeStaysUncheckedUnderANewLeaderUntilAHeartbeatCoversIt`.
