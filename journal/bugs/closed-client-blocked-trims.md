# A closed client's waiting write blocked trims on a full cluster

**Found by** an independent test of the fixes of closes and fences. With `--wait-without-limit`, the write of a client that had gone waited for space, and the next client's trim waited for that write.

**Causes.** After `DISC`, [a fix](close-dropped-throttled-writes.md) had removed the only bound on the requests. A forwarded write had never had one: the owner does not learn that its session has ended.

**Fix.** A connection whose client has closed its socket ends after 30 s without a completed request, unless it is throttled. On a full cluster, a trim cancels an overlapping forwarded write that is over 30 s old.

**Cost.** If that write's client is still there, it loses its connection and repeats the write.

**Test:** `test_disconnected_write_blocks_trims_on_a_full_cluster.py`.
