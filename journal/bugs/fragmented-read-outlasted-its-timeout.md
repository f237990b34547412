# A read of fragmented blocks outlasted its timeout

**Found by** an independent test of the core. With 5 of 12 nodes paused, a read of 1 MiB in which every second block had been overwritten had no reply after 75 s. An unfragmented one failed after 26 s.

**Cause.** After the covering read of a group failed, each of its extents was read alone, one after another, each with its own timeouts, although the first failure had decided the result.

**Fix.** After a part has failed, no further part or group starts. **Cost.** None. **Test:** `test_fragmented_read_exceeds_read_timeout.py`.
