# A large write outlasted `gateway.write_timeout`

**Found by** an independent test of the operator's procedures. With 2 of 12 machines dropping large packets and a third stopped, a write of 4 MiB failed after 68 s instead of 20.

**Cause.** So that overload fails no write, the chunk write had no deadline at all, and ended only with the timeouts of its own attempts.

**Failed attempt.** It got the rule of the journal's queue: wait beyond the deadline only while other large writes of the gateway succeed. The test passed, and so did the overload tests.
But with another simulator seed, 87 writes of `OverloadTest.LargeWritesKeepTheirThroughput/Disks` failed: under overload a gateway can complete no chunk for 20 s. That is worse than
a late error, so the change was undone.

**Fix.** The chunk write has the deadline, and postpones it by the time for which its own fragments advance: a node answers one, or reports that its queue has moved.
The RPC layer already restarted a call's timeout on such a report, and now tells the caller. A write that starts just before its deadline still gets 2 s.

**Rejected.** Counting each failed attempt against the timeout needs no such report. But an attempt that has queued for 25 s and is then refused by a newer range version would fail its write.

**Test:** `test_large_write_exceeds_write_timeout.py`. It was an expected failure before.
