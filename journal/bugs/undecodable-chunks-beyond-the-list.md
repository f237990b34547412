# Only 64 undecodable chunks of a range reached their owners

**Found by** a review of [the fix that passes them on](undecodable-chunk-at-health-ok.md).

**Symptom.** In the simulator, a lost chunk behind a full list of garbage was not reported, and health returned to `ok`.

**Cause.** A task's reply listed the first 64, and a range that was not held was then finished.

**Fix.** A reply lists up to 1,024, and says whether there are more. Further tasks continue the list. Until the last, nothing is committed and the range tolerates no failure.
A volume's list of suspects has a limit too. The audit of all chunks that follows a full list now also finds those that are readable but undecodable.

Auditing every volume with an unlisted chunk was rejected: a returned disk with much garbage would cause a read of all data.

**Cost.** One more task per 1,024 undecodable chunks of a range.

**Test.** `OrphanFragmentTest.LostChunkBehindAFullListOfGarbageIsReported`.
