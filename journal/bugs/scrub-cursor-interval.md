# A new leader could repeat most of a short scrub pass

**Found by** running the simulation tests with other seeds.

**Symptom.** With a scrub period of 100 s, corruption was still there 25 s after a leader change, for 3 of 12 seeds.

**Cause.** The cursor was stored every 60 s whatever the period, so a new leader could start 60% of a pass behind.

**Fix.** It is stored at least 8 times per period. All 12 seeds pass.

**Cost.** None with the default period.

**Tests.** `ScrubDamageTest.FailedScrubsAreRepeatedByTheNextLeaderBeforeTheNextPass`.
