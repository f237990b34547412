# A failed fence made a readable volume impossible to open

**Found by** an independent test of clients. With 3 machines down and one write unacknowledged, `volume fence` failed as documented, and every later open failed too.

**Cause.** An open waited until the fenced writes were acknowledged, which needs 10 machines.

**Fix.** It does not wait for a journal that lacks a write quorum. The new session's writes follow the fenced ones in that journal. The fence itself still waits, so its promise is unchanged.

**Test:** `test_failed_fence_ends_reads.py`.
